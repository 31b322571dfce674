package native

import (
	"fmt"
	"sync"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
)

// maxPendingDiskBytes bounds the data that waits for a stalled disk: 80 s of a meeting of 12 speakers.
const maxPendingDiskBytes = 160 << 20

// Disk implements node.Disk on a directory, with one goroutine that executes the requests.
type Disk struct {
	directory requestExecutor
	mailbox   node.Mailbox
	wakeup    chan struct{}
	finished  chan struct{}

	mutex        sync.Mutex
	jobs         []diskJob
	pendingBytes int
	isClosed     bool
}

type requestExecutor interface {
	executeRequest(request node.DiskRequest) node.DiskResult
}

type diskJob struct {
	request node.DiskRequest
	done    func(now clock.Instant, result node.DiskResult)
	// refusal is the result of a request that exceeded maxPendingDiskBytes.
	refusal error
}

// OpenDisk creates the directory at path if necessary and locks it against other processes.
// Completion callbacks run through mailbox.
func OpenDisk(path string, mailbox node.Mailbox) (*Disk, error) {
	directory, err := openDataDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", path, err)
	}
	return startDisk(directory, mailbox, directory.closeDirectory), nil
}

// startDisk calls release after the last request.
func startDisk(directory requestExecutor, mailbox node.Mailbox, release func()) *Disk {
	disk := &Disk{directory: directory, mailbox: mailbox, wakeup: make(chan struct{}, 1), finished: make(chan struct{})}
	go disk.executeJobs(release)
	return disk
}

// Submit implements node.Disk. It is safe for concurrent use. After Close it discards the request.
func (disk *Disk) Submit(request node.DiskRequest, done func(now clock.Instant, result node.DiskResult)) {
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if disk.isClosed {
		return
	}
	job := diskJob{request: request, done: done}
	if disk.pendingBytes+len(request.Data) > maxPendingDiskBytes {
		job.request.Data = nil
		job.refusal = fmt.Errorf("write %d bytes to %s: %d bytes wait for the disk, expected at most %d in total", len(request.Data), request.Name, disk.pendingBytes, maxPendingDiskBytes)
	}
	disk.pendingBytes += len(job.request.Data)
	disk.jobs = append(disk.jobs, job)
	signalWakeup(disk.wakeup)
}

// Close executes the submitted requests and releases the directory.
func (disk *Disk) Close() {
	disk.mutex.Lock()
	disk.isClosed = true
	disk.mutex.Unlock()
	signalWakeup(disk.wakeup)
	<-disk.finished
}

func (disk *Disk) executeJobs(release func()) {
	defer close(disk.finished)
	defer release()
	var jobs []diskJob
	for isClosed := false; !isClosed; {
		<-disk.wakeup
		disk.mutex.Lock()
		jobs, disk.jobs, isClosed = disk.jobs, jobs[:0], disk.isClosed
		disk.mutex.Unlock()
		for _, job := range jobs {
			disk.executeJob(job)
		}
		clear(jobs)
	}
}

func (disk *Disk) executeJob(job diskJob) {
	result := node.DiskResult{Err: job.refusal}
	if job.refusal == nil {
		result = disk.directory.executeRequest(job.request)
	}
	disk.mutex.Lock()
	disk.pendingBytes -= len(job.request.Data)
	disk.mutex.Unlock()
	if done := job.done; done != nil {
		disk.mailbox.Post(func(now clock.Instant) { done(now, result) })
	}
}
