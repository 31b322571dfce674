// Package packaging gives the program the files of the Debian package that it also writes itself.
package packaging

import _ "embed" // For go:embed.

// KernelSettings is the sysctl file of a server's host. A minimal image drops the package's copy with the documentation.
//
//go:embed linux/60-meshrelay.conf
var KernelSettings []byte
