// Package buildinfo reports the version of the running binary.
package buildinfo

import (
	"fmt"
	"runtime/debug"
)

// Release is the newest version in CHANGELOG.md.
const Release = "0.3.0"

// Version returns Release and the commit that the Go toolchain stamped into the binary.
func Version() string {
	commit, suffix := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				suffix = ", modified"
			}
		}
	}
	return fmt.Sprintf("%s (commit %.12s%s)", Release, commit, suffix)
}
