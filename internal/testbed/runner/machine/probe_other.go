//go:build !linux

package machine

import (
	"context"
	"fmt"
	"runtime"
	"time"
)

// RunProbe returns an error, since only Linux runs workers.
func RunProbe(context.Context, time.Duration) (Probe, error) {
	return Probe{}, fmt.Errorf("the operating system is %s, expected linux for a run on sockets", runtime.GOOS)
}
