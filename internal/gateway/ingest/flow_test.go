package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// steppingLoop has a clock that advances by step at each reading, as if the work between two readings took that long.
type steppingLoop struct {
	node.Loop
	now, step time.Duration
}

func (l *steppingLoop) Now() time.Duration {
	now := l.now
	l.now += l.step
	return now
}

func TestSlowGrantPostponesTheNextOne(t *testing.T) {
	const grantPeriod = 100 * time.Millisecond
	for workDuration, expectedPeriod := range map[time.Duration]time.Duration{
		grantPeriod / 4: grantPeriod,
		grantPeriod:     4 * grantPeriod,
		5 * time.Second: 6 * time.Second,
	} {
		loop := &steppingLoop{Loop: node.NewSharedLoop(startEnvironment(t)), step: workDuration}
		ingest := New(loop, Config{Network: protocoltest.NewNetwork(protocoltest.NewGenesis())}, nil)
		issuesGrantAt := func(now time.Duration) bool {
			previous := ingest.GetGrant()
			loop.now = now
			ingest.updateGrant()
			return ingest.GetGrant() != previous
		}
		require.True(t, issuesGrantAt(time.Minute))
		require.False(t, issuesGrantAt(time.Minute+expectedPeriod-1), "after a Grant that took %s", workDuration)
		require.True(t, issuesGrantAt(time.Minute+expectedPeriod), "after a Grant that took %s", workDuration)
	}
}

func startEnvironment(t *testing.T) (started *nodetest.Environment) {
	nodetest.NewCluster(t).StartNode(node.Gateway(0), func(environment *nodetest.Environment) node.Core {
		started = environment
		return idleCore{}
	})
	return started
}

type idleCore struct{ node.Core }

func (idleCore) Start() {}
