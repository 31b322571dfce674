// Package sample reads the counters of a machine, and defines those that a worker adds to them.
package sample

// Counter is an index of Sample.
type Counter int

// The times are milliseconds, summed over processors. Those up to IdleTime divide the time of the whole machine.
const (
	UserTime Counter = iota
	// KernelTime is mostly sending and receiving.
	KernelTime
	// DiskTime is idle time during which a thread waited for the disk.
	DiskTime
	// StealTime is the time for which a virtual processor waited for its host.
	StealTime
	IdleTime
	// WorkerTime and ServerTime are the processor time of the worker and of its server processes.
	WorkerTime
	ServerTime
	// SentKilobytes is the traffic of the machine's busiest network device.
	SentKilobytes
	// StageCount counts the stages of packets, LateCount those whose observed lag is above the limit, and BacklogCount those whose lag in real time is.
	StageCount
	LateCount
	BacklogCount
	// ReceivedCount counts the packets from other workers, and LateReceivedCount those whose lag is above the limit.
	ReceivedCount
	LateReceivedCount
	// StartedCount counts the attendees that were started.
	StartedCount
	counterCount
)

// Sample has the values of the counters, or their increases.
type Sample [counterCount]int64

// Subtract returns the increases since earlier.
func (sample Sample) Subtract(earlier Sample) Sample {
	for counter := range sample {
		sample[counter] -= earlier[counter]
	}
	return sample
}

// GetTimeShare returns the share of the machine's processor time that counter has, or 0 for an empty sample.
func (sample Sample) GetTimeShare(counter Counter) float64 {
	return float64(sample[counter]) / float64(max(sample[UserTime]+sample[KernelTime]+sample[DiskTime]+sample[StealTime]+sample[IdleTime], 1))
}

// GetStageShare returns counter over StageCount, or 0 for an empty sample.
func (sample Sample) GetStageShare(counter Counter) float64 {
	return float64(sample[counter]) / float64(max(sample[StageCount], 1))
}

// Sum adds samples.
func Sum(samples ...Sample) (sum Sample) {
	for _, sample := range samples {
		for counter, value := range sample {
			sum[counter] += value
		}
	}
	return sum
}
