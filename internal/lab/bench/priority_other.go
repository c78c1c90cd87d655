//go:build !linux

package bench

func lowerPriority() {}
