package history_test

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/testbed/testutil"
)

// addVersion1Anchors adds an anchor for each second in which server saw firstStream or, at an 'x', only another speaker.
// At a 'p' it resumes from a pause, and notes the first second of that pause. All clocks start at 0.
func addVersion1Anchors(t *testing.T, collector *history.Collector, server media.Epoch, region byte, states string) {
	t.Helper()
	const noteVersion, anchorNote = 1, 4
	for second, state := range states {
		if state == 'o' || state == 'b' || state == 'x' || state == 'p' {
			stream, captureSecond := firstStream, second
			if state == 'p' {
				captureSecond = len(strings.TrimRight(states[:second], "."))
			}
			if state == 'x' {
				stream.Speaker++
			}
			now := uint64(time.Duration(second) * time.Second)
			body := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{noteVersion, anchorNote, region}, now), now)
			body = binary.BigEndian.AppendUint32(media.AppendStreamID(body, stream), uint32(captureSecond)*timestampsPerSecond)
			body = binary.AppendVarint(body, int64(time.Duration(second-captureSecond)*time.Second))
			testutil.CheckNoError(t, collector.AddNote(media.Chunk{Stream: media.StreamID{Epoch: server}, Body: body}))
		}
	}
}

func TestVersion1RemovalAppliesToASpeakerWhomARunningServerMissed(t *testing.T) {
	const aired = "oooooooooooooooo"
	testCases := []struct {
		name string
		// near is a server of region 0, and far has the starts of one of region 1. Spaces precede a start.
		near     string
		far      []string
		expected string
	}{
		{"another person was removed", aired, []string{aired}, aired},
		{"the speaker left soon after", "ooooooooobbbbbbb", []string{"ooooooooo"}, "ooooooooobbbbbbb"},
		{"partition", aired, []string{"ooooxxxxxxxxxxxx"}, "oooo????????????"},
		{"partition that ended with the speaker", aired, []string{"oooo...........o"}, "oooo????????????"},
		{"partition that the speaker outlasted", aired, []string{"oooo........oooo"}, aired},
		{"restart that the speaker outlasted", aired, []string{"oooo", "            oooo"}, aired},
		{"restart in a partition", aired, []string{"oo", "   o...........x"}, "oooo????????????"},
		{"partition from the start", aired, []string{"...............x"}, "oooo????????????"},
		{"resent frames", "ooo", []string{"ooo"}, aired},
		{"frames resent in a partition", "ooo...........oo", []string{"ooo................x"}, "oooo????????????"},
		{"crash before the removal", aired, []string{"oooo"}, aired},
		{"crash soon after the removal", aired, []string{"ooooooooo"}, aired},
		{"crash of one of two siblings", aired, []string{aired, "oo"}, aired},
		{"crash while the speaker was offline", "ooo...........oo", []string{"oooxxxxxxxxxx"}, aired},
		{"restart after the speaker left", aired, []string{"oooo", "                  xx"}, aired},
		{"pause until after the speaker left", aired, []string{"o.................p"}, aired},
		{"pause that ended with the speaker", aired, []string{"o.............po"}, aired},
		{"partition after a pause", aired, []string{"o.....pxxxxxxxxx"}, "oooo????????????"},
		{"partition before a pause", aired, []string{"ooooxxxxxxxx......p"}, "oooo????????????"},
		// A partition leaves the same files as this pause, so the frames are withheld.
		{"pause directly after a note", aired, []string{"o..............o"}, "oooo????????????"},
		{"second crash before the removal", aired, []string{"oo", "   o"}, aired},
		{"region that never ran", aired, nil, aired},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			if actual := judgeVersion1Removal(t, testCase.near, testCase.far); actual != testCase.expected {
				t.Errorf("verdicts are %q, expected %q", actual, testCase.expected)
			}
		})
	}
}

// judgeVersion1Removal returns the verdict on each second of a meeting with a removal at 6 s.
func judgeVersion1Removal(t *testing.T, near string, far []string) string {
	t.Helper()
	var collector history.Collector
	for index, states := range append([]string{near}, far...) {
		server := media.NewEpoch(uint32(strings.Count(states, " ")), uint32(index+1))
		addVersion1Notes(t, &collector, server, states)
		addVersion1Anchors(t, &collector, server, byte(min(index, 1)), states)
	}
	removal := control.Entry{Action: control.Action{Kind: control.RevokeSubject, Text: "ann"}, ID: 1, IsVersion1: true, Time: time.Unix(6, 0)}
	rule := collector.NewRule(history.ControlLog{Entries: []control.Entry{removal}, IsRead: [][]bool{{true}, {true}}}).ApplyToSource(history.GetSource(firstStream))
	var actual []byte
	for second := range uint32(16) {
		verdict := rule.JudgeFrame(firstStream.Kind, second*timestampsPerSecond+timestampsPerSecond/2, 0)
		actual = append(actual, map[history.Verdict]byte{history.OnAir: 'o', history.Uncertain: '?', history.OffAir: 'b'}[verdict])
	}
	return string(actual)
}
