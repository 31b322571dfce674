package simulator

import (
	"math/rand/v2"
	"time"

	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/simulator/disk"
)

// openRewindDisk returns the server's directory of rewind segments for the program that owner starts, or nil without the setting rewind.enabled.
// It has its own queue, as on a real server.
func (target *Node) openRewindDisk(owner *machine) node.Disk {
	if !target.simulation.options.Settings.Rewind.Enabled {
		return nil
	}
	if target.rewindDisk == nil {
		target.rewindDisk = target.simulation.newDisk(rand.New(rand.NewPCG(target.simulation.options.Plan.Scenario.Seed, ^uint64(target.index))))
	}
	return &diskQueue{disk: target.rewindDisk, machine: owner}
}

// GetRewindDisk returns a server's directory of rewind segments. It is nil before its first start, and without the setting rewind.enabled.
func (target *Node) GetRewindDisk() *disk.Disk { return target.rewindDisk }

// controlPlayback runs apply with an attendee's program and its observer. It ignores a program that is paused or has ended.
func (target *Node) controlPlayback(apply func(now clock.Instant, program *attendee.Attendee, observer *checker.Attendee)) {
	if target.attendee == nil || len(target.machines) == 0 || target.machines[0].isPaused {
		return
	}
	program, _ := target.machines[0].getProgram().(*attendee.Attendee)
	observer := target.attendee
	target.machines[0].Post(func(now clock.Instant) { apply(now, program, observer) })
}

// Rewind makes an attendee jump back by offset and play at speed.
func (target *Node) Rewind(offset time.Duration, speed float64) {
	target.controlPlayback(func(now clock.Instant, program *attendee.Attendee, observer *checker.Attendee) {
		if target.simulation.hasServerClockStep {
			observer.NoteRewind(target.shard.GetTime()) // Only the calendars tell how long all servers were down.
		} else {
			observer.NoteRewind(offset)
		}
		program.SeekRewindBy(now, -offset)
		program.SetRewindRate(now, speed)
	})
}

// PausePlayback makes an attendee pause the live media for duration, and then play at speed. A Fault calls it.
func (target *Node) PausePlayback(duration time.Duration, speed float64) {
	target.controlPlayback(func(now clock.Instant, program *attendee.Attendee, observer *checker.Attendee) {
		observer.NotePause()
		program.SetRewindPaused(now, true)
	})
	target.simulation.AddFault(Fault{At: target.simulation.GetTime() + duration, Apply: func(*Simulation) {
		target.controlPlayback(func(now clock.Instant, program *attendee.Attendee, observer *checker.Attendee) {
			observer.NoteRewind(0)
			program.SetRewindRate(now, speed)
			program.SetRewindPaused(now, false)
		})
	}})
}

// ReturnToLive ends an attendee's rewind.
func (target *Node) ReturnToLive() {
	target.controlPlayback(func(now clock.Instant, program *attendee.Attendee, _ *checker.Attendee) { program.ReturnToLive(now) })
}
