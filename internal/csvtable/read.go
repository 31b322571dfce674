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

// Column describes a column that the caller uses.
type Column struct {
	// Names lists the accepted headings, the documented one first. Letter case, spaces and
	// punctuation are ignored. If a file has several, the earliest in Names is used.
	Names      []string
	IsRequired bool
}

// Row is a data row.
type Row struct {
	Line int
	// Cells has the trimmed value of each Column, in order. It is empty for an absent column.
	Cells []string
}

// Table is the contents of a file.
type Table struct {
	Name string
	Rows []Row
	// IgnoredHeadings lists the file's columns that were not used.
	IgnoredHeadings []string
}

// WrapError prefixes err with the file name and the line of row.
func (table *Table) WrapError(row Row, err error) error {
	return fmt.Errorf("%s:%d: %w", table.Name, row.Line, err)
}

// Load calls Read on the file at path.
func Load(path string, columns []Column) (*Table, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return Read(path, file, columns)
}

// Read parses UTF-8 text, or UTF-16 with a byte order mark. It skips the lines above the header, empty
// rows, repeated headers and comments, which start with #. columns[0] is the key, whose values never
// start with #. name appears in errors.
func Read(name string, input io.Reader, columns []Column) (*Table, error) {
	text, err := readText(name, input)
	if err != nil {
		return nil, err
	}
	found, body, err := findHeader(text, columns)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	table := &Table{Name: name, IgnoredHeadings: found.getIgnoredHeadings()}
	reader := newReader(body, found.separator)
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return table, nil
		}
		if parseError, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			return nil, fmt.Errorf("%s:%d: %w; enclose the cell in quotes and double each quote inside it", name, found.line+parseError.StartLine, parseError.Err)
		}
		line, _ := reader.FieldPos(0)
		row := Row{Line: found.line + line}
		if record = trimRecord(record); len(record) == 0 || slices.Equal(record, found.headings) {
			continue
		}
		if strings.HasPrefix(record[0], "#") {
			if len(record) == 1 || found.positions[0] == 0 {
				continue
			}
			return nil, table.WrapError(row, fmt.Errorf("first cell is %q, which could be a comment or a value; delete the row, or make %q the first column", record[0], columns[0].Names[0]))
		}
		if len(record) > len(found.headings) {
			return nil, table.WrapError(row, fmt.Errorf("row has %d cells, expected at most the header's %d; enclose a cell that contains %q in quotes", len(record), len(found.headings), found.separator))
		}
		row.Cells = make([]string, len(columns))
		for column, position := range found.positions {
			if position >= 0 && position < len(record) {
				row.Cells[column] = unescapeCell(record[position])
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
