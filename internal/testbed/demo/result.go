package demo

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/audit"
)

// Traffic tells where attendees' bytes came from.
type Traffic struct{ PeerBytes, ServerBytes uint64 }

func sumTraffic(agents ...*daemon.AttendeeAgent) Traffic {
	var traffic Traffic
	for _, agent := range agents {
		state := agent.GetState()
		traffic.PeerBytes += state.PeerBytes
		traffic.ServerBytes += state.ServerBytes
	}
	return traffic
}

func (traffic Traffic) getPeerPercent() float64 {
	return 100 * float64(traffic.PeerBytes) / float64(max(traffic.PeerBytes+traffic.ServerBytes, 1))
}

// Result is the outcome of a demo.
type Result struct {
	audit.Report
	// Total covers all attendees, and Viewer the one behind Links.WatchWithAgent.
	Total, Viewer Traffic
	// EndedServers names those that were stopped or killed before the end.
	EndedServers []string
}

func (meeting *Meeting) finishMeeting(ctx context.Context) (*Result, error) {
	result := &Result{Total: sumTraffic(slices.Concat(meeting.attendees...)...), Viewer: sumTraffic(meeting.viewer), EndedServers: meeting.endedServers}
	meeting.Close()
	if err := meeting.audit.CheckRecording(ctx, meeting.cluster.Deployment.Meeting, meeting.cluster.GetDataDirectories()); err != nil {
		return nil, err
	}
	for source := range regionNames {
		for destination := range regionNames {
			meeting.audit.CheckBackbone(source, meeting.cluster.Backbone.GetWireBytes(source, destination), time.Since(meeting.startTime))
		}
	}
	result.Report = meeting.audit.GetReport()
	return result, nil
}

// WriteSummary describes the result for a terminal.
func (result *Result) WriteSummary(writer io.Writer) {
	played := result.PlayedFrameCounts
	fmt.Fprintf(writer, "Played:   %d audio, %d main and %d thumbnail frames; %d audio frames skipped\n",
		played[media.Audio], played[media.MainVideo], played[media.ThumbnailVideo], result.SkippedAudioCount)
	fmt.Fprintf(writer, "Audio:    played at most %d ms after capture\n", result.MaxAudioDelay.Milliseconds())
	fmt.Fprintf(writer, "Mesh:     %.0f%% of all attendees' bytes and %.0f%% of the viewer's came from other attendees\n",
		result.Total.getPeerPercent(), result.Viewer.getPeerPercent())
	fmt.Fprintf(writer, "Recorded: %d of %d chunks saved\n", result.SavedChunkCount, result.SentChunkCount)
	if len(result.EndedServers) > 0 {
		fmt.Fprintf(writer, "Stopped:  %s\n", strings.Join(result.EndedServers, ", "))
	}
}

// GetError returns nil if no promise was broken.
func (result *Result) GetError() error {
	if len(result.Violations) == 0 {
		return nil
	}
	return fmt.Errorf("promises were broken: %v\n%s", result.Violations, strings.Join(result.Examples, "\n"))
}
