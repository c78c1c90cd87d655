// Package buildinfo reports the version of the running binary.
package buildinfo

import (
	"fmt"
	"runtime/debug"
)

// FormatVersion returns release and the commit that the Go toolchain stamped into the binary.
func FormatVersion(release string) string {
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
	return fmt.Sprintf("%s (commit %.12s%s)", release, commit, suffix)
}
