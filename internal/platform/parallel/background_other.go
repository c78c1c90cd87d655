//go:build !linux

package parallel

func lowerThreadPriority() {}
