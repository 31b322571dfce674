package simulator

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"time"

	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/recording/archive"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/provision"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

// checkRecording passes the checker what an export from the running servers would hold. A region with
// several servers down is exported after their restart, since only one crash is promised.
func (simulation *Simulation) checkRecording(ctx context.Context) error {
	run := simulation.options.Plan
	downCounts := make([]int, len(run.Scenario.Regions))
	for host, server := range run.Servers {
		if err := cmp.Or(simulation.releaseError, simulation.nodes[host].disk.GetReleaseError()); err != nil {
			return fmt.Errorf("segment retention is %v: %w", simulation.options.SegmentRetention, err)
		}
		if !simulation.nodes[host].IsRunning() {
			downCounts[server.Region]++
		}
	}
	var directories []fs.FS
	for host, server := range run.Servers {
		if target := &simulation.nodes[host]; target.IsRunning() || downCounts[server.Region] > 1 {
			directories = append(directories, target.disk.TakeSnapshot().GetFS())
		}
	}
	return simulation.noteRecordedChunks(ctx, directories)
}

func (simulation *Simulation) noteRecordedChunks(ctx context.Context, directories []fs.FS) error {
	err := archive.ReadDirectories(ctx, provision.MeetingName, directories, func(chunk media.Chunk) error {
		simulation.shards[0].checker.NoteRecordedChunk(chunk)
		return nil
	})
	if err != nil {
		return fmt.Errorf("read simulated recording: %w", err)
	}
	return nil
}

// scheduleSegmentRelease implements Options.SegmentRetention.
func (simulation *Simulation) scheduleSegmentRelease(ctx context.Context) {
	retention := simulation.options.SegmentRetention
	previous := make([]disk.Snapshot, len(simulation.options.Plan.Servers))
	var releaseSegments func(now time.Duration)
	releaseSegments = func(now time.Duration) {
		for host := range previous {
			target := simulation.nodes[host].disk
			current := target.TakeSnapshot()
			unchanged := maps.Clone(current)
			maps.DeleteFunc(unchanged, func(name string, data []byte) bool {
				parsed, _ := segment.ParseFileName(name)
				return parsed.Type != segment.SegmentFile || len(previous[host][name]) != len(data) || len(data) == 0
			})
			simulation.releaseError = cmp.Or(simulation.releaseError, simulation.noteRecordedChunks(ctx, []fs.FS{unchanged.GetFS()}))
			for name := range unchanged {
				target.ReleaseFile(name)
				delete(current, name)
			}
			previous[host] = current
		}
		simulation.engine.ScheduleAction(now+retention, releaseSegments)
	}
	if retention > 0 {
		simulation.engine.ScheduleAction(retention, releaseSegments)
	}
}
