// Package csvtable reads CSV files with named columns as spreadsheets and people save them, and
// writes cells that a spreadsheet does not evaluate.
package csvtable

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes is the size limit of a file: 200,000 rows of 600 bytes.
const MaxFileBytes = 128 << 20

// LoadText returns the text of the file at path, as Read decodes it.
func LoadText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return readText(path, file)
}

// Read calls Parse on UTF-8 text, or UTF-16 with a byte order mark.
func Read(name string, input io.Reader, columns []Column) (*Table, error) {
	text, err := readText(name, input)
	if err != nil {
		return nil, err
	}
	return Parse(name, text, columns)
}

// Parse skips the lines above the header, empty rows, repeated headers and comments, which start with # and pass CheckErrorValue.
// columns[0] is the key, whose values start with # only if its IsValue says so. name appears in errors. A malformed row is not
// an error of Parse: Table.VisitRows reports it together with the rows that the caller refuses.
func Parse(name, text string, columns []Column) (*Table, error) {
	found, body, err := findHeader(text, columns)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	table := &Table{Name: name, Headings: found.headings, Positions: found.positions}
	table.Rows = found.findEarlierRows(text, columns)
	table.TitleLines = found.findTitleLines(text, &columns[0], table.Rows)
	isHeader := newHeaderTest(columns)
	reader := newReader(body, found.separator)
	for {
		offset := reader.InputOffset()
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return table, nil
		}
		row := Row{Cells: make([]string, len(columns))}
		if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			row.Line = found.line + parseError.StartLine
			row.Err = fmt.Errorf("%w; enclose the cell in quotes and double each quote inside it", parseError.Err)
			table.Rows = append(table.Rows, row)
			continue
		}
		line, _ := reader.FieldPos(0)
		row.Line = found.line + line
		row.HasSplitCell = len(record) > found.cellCount && !found.hasSpaces &&
			hasSplitCell(body[offset:reader.InputOffset()], record, found.separator)
		record = trimRecord(record)
		if len(record) == 0 || slices.EqualFunc(record, found.headings, strings.EqualFold) {
			continue
		}
		isComment := strings.HasPrefix(record[0], "#") && (found.positions[0] != 0 || !columns[0].recognizesValue(record[0]))
		switch row.Err = CheckErrorValue(record[0]); {
		case row.Err != nil:
		case len(record) > 1 && strings.HasPrefix(record[0], "###") && strings.Trim(record[0], "#") == "":
			row.Err = fmt.Errorf("first cell is %.20q, as a spreadsheet shows a value that it cannot display; expected the value", record[0])
		case isComment && (len(record) == 1 || found.positions[0] == 0):
			continue
		case isComment:
			row.Err = fmt.Errorf("first cell is %q, which could be a comment or a value; delete the row, or make %q the first column",
				record[0], found.headings[found.positions[0]])
		case isHeader(record):
			row.Err = fmt.Errorf("row is another header than that of line %d; give joined lists the same columns", found.line)
		case len(record) > len(found.headings):
			row.Err = fmt.Errorf("row has %d cells, expected at most the header's %d; enclose a cell that contains %q in quotes",
				len(record), len(found.headings), found.separator)
		default:
			row.Record = record
			for column, position := range found.positions {
				if position >= 0 && position < len(record) {
					row.Cells[column] = unescapeCell(record[position])
				}
			}
		}
		table.Rows = append(table.Rows, row)
	}
}

// readText returns the decoded input with LF line ends.
func readText(name string, input io.Reader) (string, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(input, textunicode.BOMOverride(transform.Nop)), MaxFileBytes+1))
	if err != nil {
		return "", fmt.Errorf("read %s: %w", name, err)
	}
	if len(data) > MaxFileBytes {
		return "", fmt.Errorf("%s: size is above the limit of %d MiB", name, MaxFileBytes>>20)
	}
	text := strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n").Replace(string(data))
	if offset := strings.IndexFunc(text, func(character rune) bool { return character == utf8.RuneError || character == 0 }); offset >= 0 {
		return "", fmt.Errorf("%s:%d: text is not UTF-8; save the file as \"CSV UTF-8\"", name, 1+strings.Count(text[:offset], "\n"))
	}
	return text, nil
}

func newReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// trimRecord removes white space and invisible characters around each cell, then trailing empty cells.
func trimRecord(record []string) []string {
	for index, cell := range record {
		record[index] = strings.TrimFunc(cell, func(character rune) bool {
			return unicode.IsSpace(character) || unicode.IsControl(character) || unicode.Is(unicode.Cf, character)
		})
	}
	for len(record) > 0 && record[len(record)-1] == "" {
		record = record[:len(record)-1]
	}
	return record
}
