package systemtest_test

import (
	"bytes"
	"encoding/binary"
	"encoding/csv"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// commandMargin is the time around a command in which a frame may be on either side of it.
const commandMargin = 300 * time.Millisecond

var frameMarker = []byte("frame#")

// numberAudioPacket returns an Opus packet of one frame with the index in its padding (RFC 6716, section 3.2.5).
func numberAudioPacket(packet []byte, index int) []byte {
	const paddedFrameCount = 0x41
	padding := binary.BigEndian.AppendUint32(slices.Clone(frameMarker), uint32(index))
	return slices.Concat([]byte{packet[0] | 3, paddedFrameCount, byte(len(padding))}, packet[1:], padding)
}

// listPacketIndexes returns the indexes of the results of numberAudioPacket in data.
func listPacketIndexes(data []byte) (indexes []int) {
	for _, part := range bytes.Split(data, frameMarker)[1:] {
		indexes = append(indexes, int(binary.BigEndian.Uint32(part)))
	}
	return indexes
}

// commandPeriod is the time from one command to the next. It is certain in the recording from start on, and on all servers from completeTime on.
type commandPeriod struct {
	isOnAir                  bool
	start, completeTime, end clock.Instant
}

// eventRecord has what the clients of a meeting sent and got confirmed. It is the attendee's media.Player.
type eventRecord struct {
	mutex sync.Mutex
	// captureTimes is indexed by the number of an audio packet.
	captureTimes  []clock.Instant
	periods       []commandPeriod
	playedIndexes []int
	// questions and captions were confirmed. choices has the last confirmed vote of each person.
	questions, captions []string
	choices             map[string]int
	// closedCounts has the final totals of the polls that followed that of choices.
	closedCounts []int
}

func (record *eventRecord) updateRecord(update func()) {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	update()
}

func (record *eventRecord) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	if frame.Stream.Kind == media.Audio {
		record.updateRecord(func() { record.playedIndexes = append(record.playedIndexes, listPacketIndexes(frame.Payloads[0])...) })
	}
}
func (*eventRecord) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}
func (*eventRecord) SetReducedQuality(clock.Instant, bool)                  {}

// findPeriod returns the period that certainly has the audio packet with index.
func (record *eventRecord) findPeriod(index int) (period commandPeriod, isFound bool) {
	for _, period := range record.periods {
		if captureTime := record.captureTimes[index]; captureTime > period.start.Add(commandMargin) && captureTime < period.end.Add(-commandMargin) {
			return period, true
		}
	}
	return commandPeriod{}, false
}

// listPlayoutViolations checks the order, and that nothing plays that was captured after a complete command took the speaker off air.
func (record *eventRecord) listPlayoutViolations() (violations []string) {
	for position, index := range record.playedIndexes {
		if period, isFound := record.findPeriod(index); isFound && !period.isOnAir && record.captureTimes[index] > period.completeTime {
			violations = append(violations, fmt.Sprintf("off-air packet %d was played", index))
		} else if position > 0 && index <= record.playedIndexes[position-1] {
			violations = append(violations, fmt.Sprintf("packet %d was played after %d", index, record.playedIndexes[position-1]))
		}
	}
	if len(record.playedIndexes) == 0 {
		violations = append(violations, "no packet was played")
	}
	return violations
}

// eventExport has the contents of an export that an eventRecord can check.
type eventExport struct {
	packetIndexes       []int
	questions, captions []string
	voteCounts          []int
}

func readColumn(t *testing.T, path, name string) (cells []string) {
	t.Helper()
	data, err := os.ReadFile(path)
	testutil.CheckNoError(t, err)
	rows, err := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff")))).ReadAll()
	testutil.CheckNoError(t, err)
	column := slices.Index(rows[0], name)
	if column < 0 {
		t.Fatalf("%s has the columns %q, expected %q", path, rows[0], name)
	}
	for _, row := range rows[1:] {
		cells = append(cells, row[column])
	}
	return cells
}

func readEventExport(t *testing.T, directory string) eventExport {
	t.Helper()
	programme, err := os.ReadFile(filepath.Join(directory, "programme.mkv"))
	testutil.CheckNoError(t, err)
	captions, err := os.ReadFile(filepath.Join(directory, "captions.en.vtt"))
	testutil.CheckNoError(t, err)
	exported := eventExport{
		packetIndexes: listPacketIndexes(programme), questions: readColumn(t, filepath.Join(directory, "questions.csv"), "question"),
		captions: slices.DeleteFunc(strings.Fields(string(captions)), func(word string) bool { return !strings.HasPrefix(word, "caption-") }),
	}
	for _, cell := range readColumn(t, filepath.Join(directory, "polls.csv"), "votes") {
		count, err := strconv.Atoi(cell)
		testutil.CheckNoError(t, err)
		exported.voteCounts = append(exported.voteCounts, count)
	}
	return exported
}

// listExportViolations checks that exported has each on-air packet and confirmed text once, and no off-air packet.
func (record *eventRecord) listExportViolations(exported eventExport) (violations []string) {
	copyCounts, voteCounts := make([]int, len(record.captureTimes)), make([]int, 2)
	for _, index := range exported.packetIndexes {
		copyCounts[index]++
	}
	for index, count := range copyCounts {
		if period, isFound := record.findPeriod(index); count > 1 || isFound && period.isOnAir != (count == 1) {
			violations = append(violations, fmt.Sprintf("packet %d (on air: %t) is exported %d times", index, period.isOnAir, count))
		}
	}
	for choice := range maps.Values(record.choices) {
		voteCounts[choice]++
	}
	if voteCounts = slices.Concat(voteCounts, record.closedCounts); !slices.Equal(exported.voteCounts, voteCounts) {
		violations = append(violations, fmt.Sprintf("the poll has %v, expected %v", exported.voteCounts, voteCounts))
	}
	surplusCounts := map[string]int{}
	for _, text := range slices.Concat(exported.questions, exported.captions) {
		surplusCounts[text]++
	}
	for _, text := range slices.Concat(record.questions, record.captions) {
		surplusCounts[text]--
	}
	if maps.DeleteFunc(surplusCounts, func(_ string, count int) bool { return count == 0 }); len(surplusCounts) > 0 {
		violations = append(violations, fmt.Sprintf("the exported copies minus the confirmed ones are %v", surplusCounts))
	}
	return violations
}

// checkCorruptionsAreDetected expects a violation for each single change of exported, which has none.
func (record *eventRecord) checkCorruptionsAreDetected(t *testing.T, exported eventExport) {
	t.Helper()
	findPacket := func(isOnAir bool) int {
		for index := range record.captureTimes {
			if period, isFound := record.findPeriod(index); isFound && period.isOnAir == isOnAir {
				return index
			}
		}
		t.Fatalf("no packet is certainly on air (%t), expected some", isOnAir)
		return 0
	}
	for name, corruptExport := range map[string]func(changed *eventExport){
		"lost packet": func(changed *eventExport) {
			lostIndex := findPacket(true)
			changed.packetIndexes = slices.DeleteFunc(slices.Clone(changed.packetIndexes), func(index int) bool { return index == lostIndex })
		},
		"off-air packet": func(changed *eventExport) {
			changed.packetIndexes = append([]int{findPacket(false)}, changed.packetIndexes...)
		},
		"repeated question": func(changed *eventExport) {
			changed.questions = append([]string{changed.questions[0]}, changed.questions...)
		},
		"lost caption": func(changed *eventExport) { changed.captions = changed.captions[1:] },
		"lost vote": func(changed *eventExport) {
			changed.voteCounts = append([]int{changed.voteCounts[0] - 1}, changed.voteCounts[1:]...)
		},
	} {
		changed := exported
		if corruptExport(&changed); len(record.listExportViolations(changed)) == 0 {
			t.Errorf("a %s is no violation, expected one", name)
		}
	}
}
