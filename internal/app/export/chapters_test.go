package export_test

import (
	"testing"

	"example.com/meshrelay/internal/app/export"
)

func TestSpeakersWithOneNameHaveTheirOwnChapters(t *testing.T) {
	t.Parallel()
	_, summary := writeTurns(t, "111112222211111", "Alex", "Alex").exportFiles(export.Options{})
	if len(summary.Chapters) != 3 {
		t.Errorf("chapters are %+v, expected one for each of 3 turns", summary.Chapters)
	}
}
