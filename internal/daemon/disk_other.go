//go:build !linux

package daemon

func measureDiskUse(string) float64 { return 0 }
