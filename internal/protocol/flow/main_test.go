package flow

import (
	"testing"

	"kiwara.example/kiwara/internal/platform/priority"
)

// These tests use no real time and many CPUs, which tests of real processes in other packages need first.
func TestMain(m *testing.M) {
	priority.Lower()
	m.Run()
}
