package parallel

import "runtime"

// RunInBackground runs work on a thread that yields a contended CPU to the others, and waits for it.
// The process needs AddSpareThreads, because work occupies one of GOMAXPROCS while it waits for a CPU.
func RunInBackground(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		// The thread ends with this goroutine, since only a privileged process can raise its priority again.
		runtime.LockOSThread()
		lowerThreadPriority()
		work()
	}()
	<-done
}
