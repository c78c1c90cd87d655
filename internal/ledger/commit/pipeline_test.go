package commit

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node/stagemeter"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/flow"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestBatchesAreAnnouncedTogetherOnlyAfterTheirSyncAndThenApplied(t *testing.T) {
	generator, disk := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 1), memoryfs.New()
	cluster, environment := ledgertest.NewEnvironment(t)
	store, err := history.Open(disk.Root(), history.Options{FillRandom: environment.FillRandom})
	require.NoError(t, err)
	current := state.New(state.Config{Genesis: generator.Genesis, Shards: []int{0, 1, 2, 3}})
	var pipeline *Pipeline
	var events []string
	pipeline = NewPipeline(environment, Config{
		Network: generator.Network, History: store, State: current, StateQueue: NewLazyQueue(environment, stagemeter.New(environment, generator.Network)),
		GetApplyDelay:     func(uint64) time.Duration { return time.Millisecond },
		ListSubscriptions: func(uint64) map[int]*ledgerrpc.Subscription { return nil }, OnApplyQueued: func(uint64) {}, OnApplyWork: func(flow.Work) {},
		OnDurable: func() { events = append(events, fmt.Sprint("durable ", pipeline.DurableBatch())) },
		OnApplied: func() { events = append(events, fmt.Sprint("applied ", current.Batch())) },
	})
	pipeline.SetPosition(Position{Digest: generator.Network.ID, Validator: current.NewValidator()})
	require.NoError(t, pipeline.Accept(generator.GenerateBatch(), 0))
	require.ErrorContains(t, pipeline.Accept(generator.Entries[0], 0), "has forked")
	require.NoError(t, pipeline.Accept(generator.GenerateBatch(), 0))

	disk.SetCapacity(disk.UsedBytes())
	pipeline.StartCommit()
	cluster.RunFor(time.Second)
	require.ErrorIs(t, pipeline.DiskErr(), syscall.ENOSPC)
	require.Empty(t, events)
	disk.SetCapacity(1 << 30)
	require.True(t, cluster.RunUntil(time.Second, pipeline.IsIdle))
	require.Equal(t, []string{"durable 2", "applied 1", "applied 2"}, events)
}

func TestHeldWorkRunsBeforeLaterWorkOrAfterItsDelay(t *testing.T) {
	cluster, environment := ledgertest.NewEnvironment(t)
	queue, events := NewLazyQueue(environment, stagemeter.New(environment, nil)), ""
	queue.holdWork(time.Second, func() { queue.Run(func() { events += "a" }, nil) })
	cluster.RunFor(time.Second / 2)
	require.Empty(t, events)
	queue.Run(func() { events += "b" }, nil)
	queue.holdWork(time.Second, func() { queue.Run(func() { events += "c" }, nil) })
	cluster.RunFor(time.Second * 3 / 4)
	require.Equal(t, "ab", events)
	cluster.RunFor(time.Second)
	require.Equal(t, "abc", events)
}
