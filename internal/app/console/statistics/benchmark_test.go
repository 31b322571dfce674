package statistics_test

import (
	"encoding/json"
	"fmt"
	"io"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/testbed/testutil"
)

// BenchmarkHour measures the work of one server, and the report of all, after an hour. Each region has three servers and up to 100 sites.
func BenchmarkHour(b *testing.B) {
	for _, size := range []struct{ serverCount, personCount int }{{1, 10}, {18, 40_000}, {30, 100_000}} {
		b.Run(fmt.Sprint(size.personCount), func(b *testing.B) { measureHour(b, size.serverCount, size.personCount) })
	}
}

func measureHour(b *testing.B, serverCount, personCount int) {
	createAudience := func(serverIndex int) (attendees []cell.Attendee) {
		for index := range personCount / serverCount {
			attendees = append(attendees, cell.Attendee{Subject: fmt.Sprintf("person-%d-%d@example.com", serverIndex, index), Name: "First Last", Site: fmt.Sprint("office ", index%100)})
		}
		return attendees
	}
	server, attendees := newRun("europe-1", startSecond), createAudience(0)
	server.addSeconds(3600, attendees...)
	var parts []*statistics.Part
	for index := range serverCount {
		part := server.GetPart(statistics.Projection{})
		part.Region, part.Regions = fmt.Sprint("region-", index/3), nil
		for position, attendee := range createAudience(index) {
			part.Attendees[position].Subject = attendee.Subject
		}
		parts = append(parts, part)
	}
	b.Run("sample", func(b *testing.B) {
		recorder := newRun("europe-1", startSecond)
		for second := int64(startSecond); b.Loop(); second++ {
			recorder.AddSample(statistics.Sample{Second: second, Tick: second, Cells: []cell.Statistics{server.counters}, Attendees: attendees, IsLive: true})
		}
	})
	b.Run("save", func(b *testing.B) {
		store := statistics.OpenStore(b.TempDir(), discardLogger)
		for sequence := uint64(1); b.Loop(); sequence++ {
			part := server.GetPart(statistics.Projection{})
			part.Sequence = sequence
			testutil.CheckNoError(b, store.SavePart(part))
		}
	})
	b.Run("decode", func(b *testing.B) {
		encoded, err := json.Marshal(parts[0])
		testutil.CheckNoError(b, err)
		for b.Loop() {
			testutil.CheckNoError(b, json.Unmarshal(encoded, &statistics.Part{}))
		}
		b.ReportMetric(float64(len(encoded)), "bytes")
	})
	b.Run("report", func(b *testing.B) {
		for b.Loop() {
			statistics.BuildReport(period, parts, 0.25)
		}
	})
	b.Run("csv", func(b *testing.B) {
		report := statistics.BuildReport(period, parts, 0.25)
		for b.Loop() {
			testutil.CheckNoError(b, statistics.GetCSVWriters()["attendees.csv"](report, io.Discard))
		}
	})
	b.Run("count", func(b *testing.B) {
		var people statistics.People
		for index := range serverCount {
			recorder := newRun("europe-1", startSecond)
			recorder.addSeconds(1, createAudience(index)...)
			windows := recorder.GetWindows()
			people = append(people, windows.GetPeople()...)
		}
		for b.Loop() {
			people.CountBySharing()
		}
		b.ReportMetric(float64(len(people)), "bytes")
	})
}
