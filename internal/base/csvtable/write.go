package csvtable

import (
	"bufio"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"
)

// ByteOrderMark goes before the first cell, and makes Excel read a file as UTF-8.
const ByteOrderMark = "\ufeff"

// isFormula reports whether a spreadsheet could evaluate text, after any leading apostrophes.
func isFormula(text string) bool {
	text = strings.TrimLeftFunc(text, func(character rune) bool { return character == '\'' || unicode.IsSpace(character) })
	first, _ := utf8.DecodeRuneInString(text)
	return strings.ContainsRune("=+-@＝＋－＠", first)
}

// EscapeCell prefixes text with an apostrophe if a spreadsheet would evaluate it. Read reverses it.
func EscapeCell(text string) string {
	if isFormula(text) {
		return "'" + text
	}
	return text
}

func unescapeCell(text string) string {
	if isFormula(text) {
		return strings.TrimPrefix(text, "'")
	}
	return text
}

// Write writes records with commas, after EscapeCell. Unlike encoding/csv it also quotes a cell that
// contains another separator, at which a spreadsheet of another locale would start a new cell.
func Write(output io.Writer, records [][]string) error {
	writer := bufio.NewWriter(output) // Flush returns the first error of any write.
	for _, record := range records {
		cells := make([]string, len(record))
		for index, text := range record {
			if cells[index] = EscapeCell(text); strings.ContainsAny(text, separators+"\"\r\n") {
				cells[index] = `"` + strings.ReplaceAll(cells[index], `"`, `""`) + `"`
			}
		}
		_, _ = writer.WriteString(strings.Join(cells, ",") + "\n")
	}
	return writer.Flush()
}
