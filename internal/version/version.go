// Package version reports which source the binary was built from.
package version

import "runtime/debug"

// GetVersion returns the module version that the Go toolchain recorded, which names the commit for a
// build from a checkout. It returns "(devel)" if none was recorded, as with go run.
func GetVersion() string {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
