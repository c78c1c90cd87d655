package matcher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

type manualClock struct {
	node.Environment
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

// The simulator found a run in which only a lying matcher offered the newest snapshot.
func TestStalledDownloadFallsBackToAnOlderSnapshot(t *testing.T) {
	clock := &manualClock{now: stallTimeout}
	subject := &downloader{
		host:            &host{Environment: clock, network: protocoltest.NewFixtureNetwork()},
		getProgress:     func() (uint64, time.Duration) { return 6, 0 },
		getSettledBatch: func() uint64 { return 12 },
		active:          &download{missingCount: 1},
	}
	subject.active.batch = 12
	require.False(t, subject.shouldDownload(10))
	clock.now = 2 * partTimeout
	require.True(t, subject.shouldDownload(10))
	require.False(t, subject.shouldDownload(12))
	require.False(t, subject.shouldDownload(6))
}
