package csvtable

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// totalLabel matches the first cell of a totals row, such as "Total:", "Total users: 3" or "(3 rows)".
var totalLabel = regexp.MustCompile(
	`(?i)^(?:(?:grand |sub-?)?totals?(?:[\pL ]*:.*|[\d,. ]*| \d.*)|count:.*|\(?[\d,.]+ (?:rows?|records?|results?|users?)[\pL ]*\)?)$`)

// Column describes a column that the caller uses.
type Column struct {
	// Names lists the accepted headings, the documented one first. Letter case, spaces and
	// punctuation are ignored. If a file has several, the earliest in Names is used.
	Names      []string
	IsRequired bool
	// IsValue, which may be nil, recognizes a value of the key column where it could be a title or a comment.
	IsValue func(cell string) bool
}

func (column *Column) recognizesValue(cell string) bool {
	return column.IsValue != nil && column.IsValue(cell)
}

// Row is a data row.
type Row struct {
	Line int
	// Cells has the trimmed value of each Column, in order. It is empty for an absent column.
	Cells []string
	// Record has all cells in the order of Table.Headings, without the trailing empty ones.
	Record []string
	// HasSplitCell is set if the row is wider than the header and an unquoted separator is followed by a
	// space, as in "Lee, Ann". The later cells are then probably under the wrong headings.
	HasSplitCell bool
	// Err is set if the row is malformed. Its cells are then empty.
	Err error
}

// IsTotal reports whether row starts with the label of a totals row.
func (row Row) IsTotal() bool {
	index := slices.IndexFunc(row.Record, func(cell string) bool { return cell != "" })
	return index >= 0 && totalLabel.MatchString(row.Record[index])
}

// Table is the contents of a file.
type Table struct {
	Name     string
	Headings []string
	// Positions has the index in Headings of each Column, or -1.
	Positions []int
	Rows      []Row
	// TitleLines has the numbers of the skipped lines above the header that contain a value of the key column.
	TitleLines []int
}

// GetHeading returns the heading of the Column with the index column, or "" if the file has none.
func (table *Table) GetHeading(column int) string {
	if table.Positions[column] < 0 {
		return ""
	}
	return table.Headings[table.Positions[column]]
}

// GetUnusedPositions returns the indices of the headings that match no Column.
func (table *Table) GetUnusedPositions() (positions []int) {
	for position, heading := range table.Headings {
		if heading != "" && !slices.Contains(table.Positions, position) {
			positions = append(positions, position)
		}
	}
	return positions
}

// GetValues returns the cells under the heading with the index position, without the empty ones.
func (table *Table) GetValues(position int) (values []string) {
	for _, row := range table.Rows {
		if position >= 0 && position < len(row.Record) && row.Record[position] != "" {
			values = append(values, row.Record[position])
		}
	}
	return values
}

// VisitRows calls visit for each well-formed row. Its error has one line, with the file name and the line
// number, for each row that is malformed or that visit refused.
func (table *Table) VisitRows(visit func(Row) error) error {
	var errs []error
	for _, row := range table.Rows {
		err := row.Err
		if err == nil {
			err = visit(row)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s:%d: %w", table.Name, row.Line, err))
		}
	}
	return errors.Join(errs...)
}

// hasSplitCell reports whether text, the source of record, has a space after an unquoted separator.
func hasSplitCell(text string, record []string, separator rune) bool {
	spaced := string(separator) + " "
	return strings.Count(strings.TrimSpace(text), spaced) > strings.Count(strings.Join(record, "\n"), spaced)
}
