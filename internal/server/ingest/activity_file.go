package ingest

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/server/egress"
)

const (
	activityFileName = "active-until"
	// The file is renewed every activityInterval, and names a time activityLead ahead.
	activityInterval, activityLead = time.Second, 1200 * time.Millisecond
	// The reduced floor of a new process pays for the return of fewer than minActivityAttendeeCount attendees.
	minActivityAttendeeCount = 50
)

// activityFile keeps the wall time until which the server may send to attendees, so that its next process knows its downtime.
// Without the file, that process assumes none.
type activityFile struct {
	env  node.Environment
	pool *egress.Pool
	// nextWrite is clock.Never while a request is pending.
	nextWrite clock.Instant
	exists    bool
}

func openActivityFile(env node.Environment, pool *egress.Pool) *activityFile {
	file := &activityFile{env: env, pool: pool, nextWrite: clock.Never}
	env.Disk.Submit(node.DiskRequest{Operation: node.DiskRead, Name: activityFileName, Length: len(time.RFC3339Nano)}, func(now clock.Instant, result node.DiskResult) {
		if endTime, err := time.Parse(time.RFC3339Nano, string(result.Data)); err == nil {
			pool.NoteSilence(now, egress.DiskSource, env.GetWallTime().Sub(endTime))
		}
		file.nextWrite, file.exists = now, result.Err == nil
	})
	return file
}

// renewFile ignores a failure of the disk, which the recording reports.
func (file *activityFile) renewFile(now clock.Instant) {
	if now < file.nextWrite {
		return
	}
	request := node.DiskRequest{Operation: node.DiskRemove, Name: activityFileName}
	if file.pool.GetRegionAttendeeCount(now) >= minActivityAttendeeCount {
		request.Operation, request.Data = node.DiskReplace, file.env.GetWallTime().Add(activityLead).UTC().AppendFormat(nil, time.RFC3339Nano)
	} else if !file.exists {
		return
	}
	file.nextWrite, file.exists = clock.Never, request.Operation == node.DiskReplace
	file.env.Disk.Submit(request, func(clock.Instant, node.DiskResult) { file.nextWrite = now.Add(activityInterval) })
}
