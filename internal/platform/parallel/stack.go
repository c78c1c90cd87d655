package parallel

import "runtime"

// GrowStack gives a new goroutine a stack of 16 KiB. That is cheap while the stack has one frame, whereas
// each doubling within a deep call adjusts every frame.
//
//go:noinline
func GrowStack() {
	var frame [10 << 10]byte
	runtime.KeepAlive(&frame)
}
