//go:build !linux

package worker

import (
	"context"
	"fmt"
	"runtime"
)

// Run returns an error, since a worker needs epoll and the whole of 127.0.0.0/8.
func Run(context.Context, Config) error {
	return fmt.Errorf("the operating system is %s, expected linux for a run on sockets; `bench simulate` works everywhere", runtime.GOOS)
}
