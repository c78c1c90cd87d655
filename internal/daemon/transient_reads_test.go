package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
)

func TestNodeIsStalledWithoutServiceOrProgress(t *testing.T) {
	const interval = 200 * time.Millisecond
	var detector stallDetector
	require.False(t, detector.observeStatus(node.Status{Ready: true, Batch: 1}, 10*time.Second, interval))
	require.False(t, detector.observeStatus(node.Status{Ready: true, Batch: 1}, 12*time.Second, time.Second))
	require.True(t, detector.observeStatus(node.Status{Ready: true, Batch: 1}, 12*time.Second, interval))
	require.True(t, detector.observeStatus(node.Status{Batch: 2}, 13*time.Second, interval))
	require.False(t, detector.observeStatus(node.Status{Ready: true, Batch: 3}, 14*time.Second, interval))
}

func TestEachRestartForReadErrorsDoublesTheTimeToBecomeReady(t *testing.T) {
	const interval, startedAt = 200 * time.Millisecond, 5 * time.Second
	detector := stallDetector{progressedAt: startedAt, restartCount: 2}
	require.False(t, detector.observeStatus(node.Status{}, startedAt+7*time.Second, interval))
	require.True(t, detector.observeStatus(node.Status{}, startedAt+8*time.Second, interval))
	require.False(t, detector.observeStatus(node.Status{Ready: true, Batch: 1}, 20*time.Second, interval))
	require.True(t, detector.observeStatus(node.Status{Ready: true, Batch: 1}, 22*time.Second, interval), "service resets the delay")
}
