// Package shutdown turns the signals with which a terminal or a supervisor ends a process into a clean shutdown.
package shutdown

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"
)

const (
	// duplicateWindow is the time in which further signals count as copies of the first. Programs such as timeout
	// and sudo signal both a process and its group.
	duplicateWindow = time.Second
	// signalStatusBase plus a signal's number is the status that shells report for a process that the signal has ended.
	signalStatusBase = 128
	maxStackBytes    = 16 << 20
)

// signalError is the cause of a context that a signal has cancelled.
type signalError struct{ signal syscall.Signal }

func (e signalError) Error() string { return e.signal.String() + " signal received" }
func (e signalError) Unwrap() error { return context.Canceled }

// NotifyContext returns a context that the first SIGINT, SIGTERM, SIGHUP or SIGQUIT cancels. A later signal ends the
// process at once, unless it is a duplicate or SIGHUP, which both a closing terminal and its shell send.
func NotifyContext() context.Context {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT)
	if !signal.Ignored(syscall.SIGHUP) { // Notify would undo nohup.
		signal.Notify(signals, syscall.SIGHUP)
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	go func() {
		first := (<-signals).(syscall.Signal)
		if first == syscall.SIGQUIT {
			printStacks()
		}
		cancel(signalError{first})
		startTime := time.Now()
		for later := range signals {
			if later != syscall.SIGHUP && time.Since(startTime) >= duplicateWindow {
				os.Exit(signalStatusBase + int(later.(syscall.Signal)))
			}
		}
	}()
	return ctx
}

// printStacks does what SIGQUIT does by default. It waits at most duplicateWindow for the reader of stderr.
func printStacks() {
	stacks, written := make([]byte, maxStackBytes), make(chan struct{})
	stacks = stacks[:runtime.Stack(stacks, true)]
	go func() {
		_, _ = os.Stderr.Write(stacks) // The terminal may have closed.
		close(written)
	}()
	select {
	case <-written:
	case <-time.After(duplicateWindow):
	}
}

// GetExitStatus returns the status of a process that has finished without an error under ctx, a result of NotifyContext.
// It is 0 unless the signal was one with which a supervisor does not stop a service, so that the supervisor restarts it.
func GetExitStatus(ctx context.Context) int {
	cause, isSignal := errors.AsType[signalError](context.Cause(ctx))
	if !isSignal || cause.signal == syscall.SIGINT || cause.signal == syscall.SIGTERM {
		return 0
	}
	return signalStatusBase + int(cause.signal)
}
