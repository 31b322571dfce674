//go:build !linux && !darwin

package gateway

import (
	"net"
	"time"
)

func enableTimestamps(*net.UDPConn) bool { return false }

func parseSocketDelay([]byte) time.Duration { return 0 }
