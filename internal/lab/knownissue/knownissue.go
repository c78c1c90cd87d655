// Package knownissue runs the tests of open bugs, which are expected to fail. README.md lists those bugs. The manual
// states those that are inherent limits, and docs/compatibility.md those of earlier rules and clients.
package knownissue

import (
	"fmt"
	"runtime"
	"testing"
)

// ExpectFailure runs check, which asserts the correct behaviour against the testing.TB that it is given.
// It fails t unless check fails, so that a fix also removes the bug from its list.
// The setup belongs outside check, or on t, where a failure is a real one.
func ExpectFailure(t testing.TB, bug int, check func(t testing.TB)) {
	t.Helper()
	recorder, done := &failureRecorder{TB: t}, make(chan struct{})
	go func() {
		defer close(done)
		check(recorder)
	}()
	<-done
	if recorder.failures == nil {
		t.Errorf("the test of bug %d passes, expected a failure: make it an ordinary test, and remove the bug from README.md or the manual", bug)
	}
	for _, failure := range recorder.failures {
		t.Logf("known bug %d: %s", bug, failure)
	}
}

// failureRecorder keeps failures from the test that it wraps. Only one goroutine may report them.
type failureRecorder struct {
	testing.TB
	failures []string
}

func (r *failureRecorder) Failed() bool { return r.failures != nil }

func (r *failureRecorder) Fail() { r.Error("failed") }

func (r *failureRecorder) Error(values ...any) {
	r.failures = append(r.failures, fmt.Sprint(values...))
}

func (r *failureRecorder) Errorf(format string, values ...any) {
	r.Error(fmt.Sprintf(format, values...))
}

func (r *failureRecorder) FailNow() {
	if !r.Failed() {
		r.Fail()
	}
	runtime.Goexit()
}

func (r *failureRecorder) Fatal(values ...any) {
	r.Error(values...)
	r.FailNow()
}

func (r *failureRecorder) Fatalf(format string, values ...any) {
	r.Errorf(format, values...)
	r.FailNow()
}
