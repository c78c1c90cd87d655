package eventloop

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/metrics"
)

// scriptedCore runs start as its Start method and records every other call.
type scriptedCore struct {
	start  func()
	events []string
}

func (c *scriptedCore) Start()              { c.start() }
func (c *scriptedCore) Status() node.Status { return node.Status{} }
func (c *scriptedCore) recordEvent(format string, arguments ...any) {
	c.events = append(c.events, fmt.Sprintf(format, arguments...))
}
func (c *scriptedCore) HandleMessage(from node.ID, message node.Message) {
	c.recordEvent("kind %d from %s", message.Kind, from)
}
func (c *scriptedCore) HandleConnection(peer node.ID, connected bool) {
	c.recordEvent("%s connected=%t", peer, connected)
}

// runScript serves a core that starts with script for one minute of virtual time.
func runScript(t *testing.T, script func(*testing.T, *Loop, *scriptedCore)) (events []string, err error) {
	synctest.Test(t, func(t *testing.T) {
		core := &scriptedCore{}
		loop := New(Config{
			Metrics: metrics.NewRegistry(),
			Send:    func(to node.ID, _ node.Message) { core.recordEvent("sent to %s", to) },
		})
		core.start = func() { script(t, loop, core) }
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err = loop.Serve(ctx, core)
		events = core.events
	})
	return events, err
}

func TestEventsAndTimersRunInOrder(t *testing.T) {
	events, err := runScript(t, func(_ *testing.T, loop *Loop, core *scriptedCore) {
		loop.After(2*time.Second, func() { core.recordEvent("timer at %s", loop.Now()) })
		loop.After(time.Second, func() { core.recordEvent("timer at %s", loop.Now()) })
		loop.DeliverConnection(node.Matcher(1), true)
		loop.DeliverMessage(node.Matcher(1), node.Message{Kind: 3}, func() {})
	})
	require.NoError(t, err)
	require.Equal(t, []string{"matcher:1 connected=true", "kind 3 from matcher:1", "timer at 1s", "timer at 2s"}, events)
}

func TestCancelSuppressesATimerThatHasFired(t *testing.T) {
	events, _ := runScript(t, func(t *testing.T, loop *Loop, core *scriptedCore) {
		cancel := loop.After(0, func() { core.recordEvent("timer") })
		synctest.Wait()
		require.Len(t, loop.events, 1)
		cancel()
	})
	require.Empty(t, events)
}

func TestQueueIsSerialAndPoolIsConcurrent(t *testing.T) {
	events, _ := runScript(t, func(_ *testing.T, loop *Loop, core *scriptedCore) {
		queue := loop.NewQueue()
		for _, duration := range []time.Duration{2 * time.Second, time.Second} {
			queue.Run(func() { time.Sleep(10 * duration) }, func() { core.recordEvent("queue at %s", loop.Now()) })
			loop.Run(func() { time.Sleep(duration) }, func() { core.recordEvent("pool at %s", loop.Now()) })
		}
	})
	require.Equal(t, []string{"pool at 1s", "pool at 2s", "queue at 20s", "queue at 30s"}, events)
}

func TestPoolBoundsItsWorkers(t *testing.T) {
	var startedCount atomic.Int64
	_, err := runScript(t, func(t *testing.T, loop *Loop, _ *scriptedCore) {
		release := make(chan struct{})
		for range 1000 {
			loop.Run(func() { startedCount.Add(1); <-release }, nil)
		}
		synctest.Wait()
		require.EqualValues(t, loop.pool.maxWorkers, startedCount.Load())
		close(release)
	})
	require.NoError(t, err)
	require.EqualValues(t, 1000, startedCount.Load())
}

func TestFailStopsSendsAndEvents(t *testing.T) {
	expected := errors.New("sync failed")
	events, err := runScript(t, func(_ *testing.T, loop *Loop, core *scriptedCore) {
		loop.Post(func() {
			loop.Send(node.Matcher(0), node.Message{})
			loop.Fail(expected)
			loop.Fail(errors.New("later failure"))
			loop.Send(node.Matcher(1), node.Message{})
		})
		loop.Post(func() { core.recordEvent("later event") })
	})
	require.Equal(t, expected, err)
	require.Equal(t, []string{"sent to matcher:0"}, events)
}

func TestDispatchedEventsAreSerialAndEndWithServe(t *testing.T) {
	const senderCount, eventCount = 8, 2000
	loop := New(Config{Metrics: metrics.NewRegistry()})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var senders sync.WaitGroup
	var runningCount atomic.Int64
	var nextIndexes [senderCount]int
	for sender := range senderCount {
		senders.Go(func() {
			for index := range eventCount {
				loop.Dispatch(func() {
					assert.EqualValues(t, 1, runningCount.Add(1))
					assert.Equal(t, nextIndexes[sender], index)
					if nextIndexes[sender]++; index == eventCount/2 {
						cancel()
					}
					runningCount.Add(-1)
				})
				runtime.Gosched()
			}
		})
	}
	require.NoError(t, loop.Serve(ctx, &scriptedCore{start: func() {}}))
	expected := nextIndexes
	senders.Wait()
	loop.Dispatch(func() { nextIndexes[0]++ })
	require.Equal(t, expected, nextIndexes)
}

func TestCallFailsIfTheLoopDoesNotRespond(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Call(ctx, New(Config{}), func() int { return 1 })
	require.ErrorIs(t, err, context.Canceled)
}
