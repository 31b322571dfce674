package csvtable

import (
	"fmt"
	"regexp"
)

// errorValuePattern matches the error values of spreadsheets in any language, such as #N/A, #REF!, #NAME?, #¡VALOR! and #Н/Д.
// The alternatives at its end are those without punctuation.
var errorValuePattern = regexp.MustCompile(`^#(?:[¡¿]?\p{Lu}[\p{Lu}\d_/. ]*[!?]|\p{Lu}/\p{Lu}|\p{Lu}+(?:_\p{Lu}+)+|NV|YOK|HIÁNYZIK|SAKNAS)$`)

// CheckErrorValue returns an error if cell is what a spreadsheet saves for a failed formula. Such a cell starts with #, and is no comment.
func CheckErrorValue(cell string) error {
	if !errorValuePattern.MatchString(cell) {
		return nil
	}
	return fmt.Errorf("first cell is the spreadsheet error %.40q, expected a value; correct its formula, or delete the row", cell)
}
