package roster

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"example.com/meshrelay/internal/base/csvtable"
	"example.com/meshrelay/internal/protocol/auth"
)

// listItem matches the first of a line's addresses, with or without a display name. net/mail refuses
// the form that Outlook copies: `Lee, Ann <ann@example.com>; Bo <bo@example.com>`.
var listItem = regexp.MustCompile(`^(?:"?([^\s<>,;|"]+@[^\s<>,;|"]+)"?\s*(?:[,;|\t]|$)|([^<>;\t]*<[^<>]+@[^<>]+>)"?)[\s,;|]*`)

// parseAddressList reads text without a header as a table with one row per address. It returns nil if
// no line consists of addresses.
func parseAddressList(name, text string) *csvtable.Table {
	table := &csvtable.Table{Name: name, Headings: []string{"email"}, Positions: slices.Repeat([]int{-1}, len(personColumns))}
	table.Positions[subjectColumn] = 0
	hasAddress := false
	for index, line := range strings.Split(text, "\n") {
		line = strings.Trim(strings.TrimSpace(line), ",;| \t")
		if err := csvtable.CheckErrorValue(line); err != nil {
			table.Rows = append(table.Rows, csvtable.Row{Line: index + 1, Cells: make([]string, len(personColumns)), Err: err})
			continue
		}
		if line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		items, isList := splitAddresses(line)
		if !isList && auth.IsAddress(line) {
			err := fmt.Errorf("line is %.100q, expected only email addresses, or a header row with the column \"email\"", line)
			table.Rows = append(table.Rows, csvtable.Row{Line: index + 1, Cells: make([]string, len(personColumns)), Err: err})
			continue
		}
		if !isList {
			items = []string{line} // A totals row is skipped, and other text is refused as a subject.
		}
		hasAddress = hasAddress || isList
		for _, item := range items {
			row := csvtable.Row{Line: index + 1, Cells: make([]string, len(personColumns)), Record: []string{item}}
			row.Cells[subjectColumn] = item
			table.Rows = append(table.Rows, row)
		}
	}
	if !hasAddress {
		return nil
	}
	return table
}

func splitAddresses(line string) (items []string, isList bool) {
	for line != "" {
		groups := listItem.FindStringSubmatch(line)
		if groups == nil {
			return nil, false
		}
		items, line = append(items, groups[1]+groups[2]), line[len(groups[0]):]
	}
	return items, true
}

// getDisplayName returns the name in `Name <address>`, or "".
func getDisplayName(text string) string {
	name, _, hasBracket := strings.Cut(text, "<")
	if !hasBracket || auth.IsAddress(name) {
		return ""
	}
	return strings.Trim(name, `"' `)
}
