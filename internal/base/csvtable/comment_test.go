package csvtable_test

import (
	"strings"
	"testing"
)

func TestSpreadsheetErrorIsNoComment(t *testing.T) {
	for _, value := range []string{"#N/A", "#REF!", "#NAME?", "#DIV/0!", "#VALUE!", "#SPILL!", "#ERROR!", "#NV", "#BEZUG!", "#¡REF!", "#¿NOMBRE?", "#Н/Д", "#GETTING_DATA", "#SAKNAS", "#NENÍ_K_DISPOZICI"} {
		for _, text := range []string{"email,display name\na@x,Ann\n" + value + ",Bo\n", "email\na@x\n" + value + "\n", "display name,email\nAnn,a@x\n" + value + "\n"} {
			if cells, err := readCells(text); err == nil || !strings.Contains(err.Error(), "people.csv:3: first cell is the spreadsheet error") {
				t.Errorf("%q has the cells %s and the error %v, expected an error for line 3", text, cells, err)
			}
		}
	}
	if cells, err := readCells("email,display name\n########,Bo\n"); err == nil {
		t.Errorf("a row with an overflowed cell gives the cells %s, expected an error", cells)
	}
	for _, comment := range []string{"# N/A", "#EMEA", "#EMEA,,", "#b@x,Bo", "# left, in May", "#Ask Ann!", "####"} {
		if cells, err := readCells("email,display name\na@x,Ann\n" + comment + "\n"); err != nil || cells != `[["a@x" "Ann"]]` {
			t.Errorf("with the comment %q the cells are %s and the error is %v, expected one row", comment, cells, err)
		}
	}
}
