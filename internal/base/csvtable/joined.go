package csvtable

import (
	"fmt"
	"slices"
	"strings"
)

// findEarlierRows returns a malformed row for each line above the header that is data and no title: it has a key under an
// earlier header, or a cell that the key column recognizes and that follows no label.
func (found *header) findEarlierRows(text string, columns []Column) (rows []Row) {
	var earlier, partial header // partial lacks a required column.
	for index, lineText := range found.splitEarlierLines(text) {
		candidate, _, err := findHeader(lineText, columns)
		if err == nil {
			earlier = candidate
			continue
		}
		separator, position := found.separator, 0
		if earlier.matchCount > 0 {
			separator, position = earlier.separator, earlier.positions[0]
		}
		if earlier.matchCount == 0 && partial.matchCount > 0 && strings.ContainsRune(lineText, partial.separator) {
			separator = partial.separator
		}
		if offset := strings.IndexAny(lineText, ",;|\t"); offset >= 0 && !strings.ContainsRune(lineText, separator) {
			separator = rune(lineText[offset])
		}
		if candidate.matchCount > 0 {
			partial = candidate
		}
		record, err := newReader(lineText, separator).Read()
		row := Row{Line: index + 1, Cells: make([]string, len(columns)), Record: trimRecord(record)}
		valueIndex := slices.IndexFunc(row.Record, columns[0].recognizesValue)
		if valueIndex > 0 && !isLabel(row.Record[0]) {
			position = valueIndex
		}
		if err != nil || position < 0 || position >= len(row.Record) || row.IsTotal() {
			continue
		}
		key := row.Record[position]
		containsValue := !isLabel(key) && slices.ContainsFunc(strings.Fields(key), columns[0].recognizesValue)
		isNamedAddress := containsValue && strings.HasSuffix(key, ">")
		if columns[0].recognizesValue(key) || isNamedAddress || earlier.matchCount > 0 && (containsValue || key != "" && !strings.ContainsAny(key, " #")) {
			row.Record, row.Err = nil, fmt.Errorf("row of %.40q is above the header in line %d; give joined lists one header, or start a title with #", key, found.line)
			rows = append(rows, row)
		}
	}
	return rows
}

// findTitleLines returns the numbers of the lines above the header that contain a value of key, and are not in rows, the result of findEarlierRows.
func (found *header) findTitleLines(text string, key *Column, rows []Row) (lines []int) {
	for index, lineText := range found.splitEarlierLines(text) {
		if len(rows) > 0 && rows[0].Line == index+1 {
			rows = rows[1:]
		} else if slices.ContainsFunc(strings.FieldsFunc(lineText, isWordSeparator), key.recognizesValue) {
			lines = append(lines, index+1)
		}
	}
	return lines
}

func (found *header) splitEarlierLines(text string) []string {
	return strings.SplitN(text, "\n", found.line+1)[:max(found.line-1, 0)]
}

func isWordSeparator(character rune) bool { return strings.ContainsRune(" \t\r,;|\"<>()", character) }

// isLabel reports whether cell starts a comment, or names a property of the file, as "Owner:" and "Run by" do.
func isLabel(cell string) bool {
	return strings.HasPrefix(cell, "#") || strings.HasSuffix(cell, ":") || strings.Contains(cell+" ", " by ")
}

// newHeaderTest returns a function that reports whether a record is a header of columns: it has the heading of the key and,
// unless that is its only cell, of another column.
func newHeaderTest(columns []Column) func(record []string) bool {
	isKeyByKeyword := map[string]bool{}
	for index, column := range columns {
		for _, name := range column.Names {
			keyword := NormalizeKeyword(name)
			isKeyByKeyword[keyword] = isKeyByKeyword[keyword] || index == 0
		}
	}
	return func(record []string) bool {
		hasKey, hasOther := false, len(record) == 1
		for _, cell := range record {
			if isKey, isHeading := isKeyByKeyword[NormalizeKeyword(cell)]; isHeading {
				hasKey, hasOther = hasKey || isKey, hasOther || !isKey
			}
		}
		return hasKey && hasOther
	}
}
