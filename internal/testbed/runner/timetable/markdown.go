package timetable

import (
	"fmt"
	"strings"

	"example.com/meshrelay/internal/testbed/checker"
)

// FormatMarkdown returns the table as a document.
func (table *Table) FormatMarkdown() string {
	var text strings.Builder
	text.WriteString("# Where the time goes\n\nTimes are ms. A machine has finished a phase when 99% of its requests have.\n\n")
	writeHeader(&text, "Phase", "Limit", "Half of the machines", "90%", "Last", "Long tail", "Typical request", "Slowest 1%")
	for _, phase := range table.Phases {
		fmt.Fprintf(&text, "| %s |", phase.Name)
		for _, figure := range []checker.Figure{phase.Limit, phase.HalfFinished, phase.MostFinished, phase.LastFinished, phase.LastFinished - phase.MostFinished, phase.Typical, phase.Slowest} {
			fmt.Fprintf(&text, " %.0f |", figure)
		}
		text.WriteString("\n")
	}
	text.WriteString("\n## The limits\n\n")
	for _, phase := range table.Phases {
		fmt.Fprintf(&text, "- %s: %s.\n", phase.Name, phase.LimitReason)
	}
	text.WriteString("\n## Why the last were last\n\n")
	writeHeader(&text, "Phase", "Worker", "Finished", "Reason, against the median machine")
	for _, phase := range table.Phases {
		for _, last := range phase.LastMachines {
			fmt.Fprintf(&text, "| %s | %d | %.0f | %s |\n", phase.Name, last.Worker, last.Finished, last.Reason)
		}
	}
	text.WriteString("\n## The mean machine\n\nTimes are percent of all processors. The kernel's is mostly sending and receiving, and idle ones wait for packets or timers.\n\n")
	writeUsages(&text, table.Periods)
	text.WriteString("\n## Each machine\n\n")
	writeUsages(&text, table.Machines)
	return text.String()
}

func writeHeader(text *strings.Builder, headings ...string) {
	fmt.Fprintf(text, "| %s |\n|%s\n", strings.Join(headings, " | "), strings.Repeat(" --- |", len(headings)))
}

func writeUsages(text *strings.Builder, usages []Usage) {
	writeHeader(text, "Machines", "Seconds", "Computing", "Kernel", "Waiting for the disk", "Waiting for the host", "Idle", "Worker's cores", "Servers' cores", "Sent, Mbit/s", "Late stages", "Audio on time")
	for _, usage := range usages {
		audio := ""
		if !usage.AudioOnTime.IsMissing() {
			audio = fmt.Sprintf("%.2f%%", 100*usage.AudioOnTime)
		}
		fmt.Fprintf(text, "| %s | %d to %d | %.0f | %.0f | %.1f | %.0f | %.0f | %.2f | %.2f | %.0f | %.2f%% | %s |\n", usage.Machines, usage.StartSecond, usage.EndSecond,
			100*usage.Computing, 100*usage.Kernel, 100*usage.Disk, 100*usage.Steal, 100*usage.Idle, usage.WorkerCores, usage.ServerCores, usage.SentMbps, 100*usage.LateShare, audio)
	}
}
