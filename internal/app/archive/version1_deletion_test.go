package archive

import (
	"testing"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

func TestOnlyEpochsFromBeforeTheUpgradeCountAsDeletedByVersion1(t *testing.T) {
	const upgradeTime, bindingTime = 200, 300
	oldBinding := control.Entry{Action: control.Action{Kind: control.NameSpeaker, Speaker: 1}, IsVersion1: true}
	newBinding := control.Entry{Action: control.Action{Kind: control.NameSpeaker, Speaker: 1, Subject: "ann", Epoch: media.NewEpoch(bindingTime, 1)}}
	for name, test := range map[string]struct {
		entries                       []control.Entry
		generation, historyGeneration uint32
		expected                      bool
	}{
		"before the upgrade":              {[]control.Entry{oldBinding, newBinding}, 100, upgradeTime, true},
		"unannounced after the upgrade":   {[]control.Entry{oldBinding, newBinding}, 250, upgradeTime, false},
		"offline":                         {[]control.Entry{oldBinding, newBinding}, 0, upgradeTime, false},
		"with the history of version 1":   {[]control.Entry{oldBinding, newBinding}, 100, 50, false},
		"bound, with a lost history":      {[]control.Entry{oldBinding, newBinding}, bindingTime, 400, false},
		"of a meeting without an upgrade": {[]control.Entry{newBinding}, 100, upgradeTime, false},
		"without a later binding":         {[]control.Entry{oldBinding}, 100, upgradeTime, false},
	} {
		stream := media.StreamID{Speaker: 1, Epoch: media.NewEpoch(test.generation, 1)}
		var chunks ranges.Set
		chunks.AddCounter(media.StreamID{Epoch: media.NewEpoch(test.historyGeneration, 1)}, 0)
		chunks.AddCounter(stream, 7)
		if actual := selectVersion1Epochs(test.entries, chunks).HasCounter(stream, 0); actual != test.expected {
			t.Errorf("an epoch %s counts as deleted: %t, expected %t", name, actual, test.expected)
		}
	}
}
