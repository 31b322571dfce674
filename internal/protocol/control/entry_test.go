package control_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/control"
)

func TestStoredLogTellsABlockFromARemoval(t *testing.T) {
	for _, isBlock := range []bool{false, true} {
		action := control.Action{Kind: control.RevokeSubject, Text: "E1", IsBlock: isBlock}
		file, err := control.ParseFile(control.EncodeFile(control.File{Entries: []control.Entry{{Action: action.Normalize()}}}))
		if err != nil || len(file.Entries) != 1 || file.Entries[0].Action != action {
			t.Errorf("the entries are %+v with error %v, expected only %+v", file.Entries, err, action)
		}
	}
}
