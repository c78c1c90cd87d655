//go:build !linux

package sizing

// RaiseTimerSlack does nothing on this platform.
func RaiseTimerSlack() {}
