package simulator

import (
	"fmt"
	"io"
	"runtime/metrics"
	"time"
)

// progressInterval is the least real time between two lines.
const progressInterval = 5 * time.Second

// ProgressPrinter writes a run's progress and cost as lines of text.
type ProgressPrinter struct {
	writer          io.Writer
	start, lastTime time.Time
	last            Progress
	peakBytes       uint64
}

// NewProgressPrinter returns a printer for a run that starts now.
func NewProgressPrinter(writer io.Writer) *ProgressPrinter {
	now := time.Now()
	return &ProgressPrinter{writer: writer, start: now, lastTime: now}
}

// PrintProgress writes a line if progressInterval has passed since the last one.
func (printer *ProgressPrinter) PrintProgress(progress Progress) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	printer.peakBytes = max(printer.peakBytes, samples[1].Value.Uint64()-samples[2].Value.Uint64())
	elapsed := time.Since(printer.lastTime)
	if elapsed < progressInterval {
		return
	}
	remaining := time.Duration(float64(progress.End-progress.Now) / float64(max(progress.Now-printer.last.Now, 1)) * float64(elapsed))
	_, _ = fmt.Fprintf(printer.writer, "simulated %v of %v: %.1f million packets/s, live heap %d MiB, about %v left\n",
		progress.Now.Truncate(time.Second), progress.End, float64(progress.PacketCount-printer.last.PacketCount)/1e6/elapsed.Seconds(),
		samples[0].Value.Uint64()>>20, remaining.Round(time.Second))
	printer.last, printer.lastTime = progress, time.Now()
}

// PrintCost writes the totals of a finished run.
func (printer *ProgressPrinter) PrintCost(cost Progress) {
	packetCount := float64(max(cost.PacketCount, 1))
	_, _ = fmt.Fprintf(printer.writer, "simulated %v in %v: %.1f million packets, %.1f events and %.2f µs each, %d shards (busiest %v of %v), peak memory %d MiB\n",
		cost.End, time.Since(printer.start).Round(100*time.Millisecond), packetCount/1e6, float64(cost.EventCount)/packetCount,
		float64(cost.BusyTime.Microseconds())/packetCount, cost.ShardCount, cost.MaxShardTime.Round(100*time.Millisecond), cost.BusyTime.Round(100*time.Millisecond), printer.peakBytes>>20)
}
