package sample

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadMachine returns the counters of this machine and this process.
func ReadMachine() (sample Sample, err error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return sample, fmt.Errorf("sample the machine: %w", err)
	}
	var usage unix.Rusage
	system, statError := files.Stat()
	devices, deviceError := files.NetDev()
	if err := errors.Join(statError, deviceError, unix.Getrusage(unix.RUSAGE_SELF, &usage)); err != nil {
		return sample, fmt.Errorf("sample the machine: %w", err)
	}
	times := system.CPUTotal
	for counter, seconds := range map[Counter]float64{
		UserTime: times.User + times.Nice, KernelTime: times.System + times.IRQ + times.SoftIRQ,
		DiskTime: times.Iowait, StealTime: times.Steal, IdleTime: times.Idle,
	} {
		sample[counter] = int64(seconds * 1000)
	}
	sample[WorkerTime] = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Milliseconds()
	for name, device := range devices {
		if name != "lo" { // A tunnel and the device beneath it count the same bytes.
			sample[SentKilobytes] = max(sample[SentKilobytes], int64(device.TxBytes/1000))
		}
	}
	return sample, nil
}
