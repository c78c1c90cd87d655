// Package loadgen sends a workload through the SDK and records what its
// clients sent and saw.
//
// The load is open-loop: each operation has an intended send time that no
// response delays. Trader t uses connection t mod connections, and connection c
// belongs to generator c mod Options.Count. Generator 0 also connects the
// operator and watches every batch.
package loadgen

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// A few goroutines share a generator's connections, one per senderRate operations per second, since
	// each waits whenever one of its connections is locked. The hot account's connection has its own.
	minSharedSenders, maxSharedSenders = 2, 16
	senderRate                         = 60_000
	// maxPrefetchedArrivals is the number of operations whose cache misses overlap.
	maxPrefetchedArrivals = 16
	// senderInterval is the period at which senders wake. It counts in each operation's latency.
	senderInterval     = 2 * time.Millisecond
	maxConcurrentDials = 32
	setupPollInterval  = 50 * time.Millisecond
	dialTimeout        = time.Minute
	// setupTimePerTrader is four times what a matcher takes to answer a subkey request.
	setupTimePerTrader = time.Millisecond
	// One in connectionsPerSlowSetup connections may start the load before its setup is complete.
	connectionsPerSlowSetup = 100
)

// Options selects one of Count parts of a workload.
type Options struct {
	Workload *workload.Workload
	// Network must have the genesis of the workload's population.
	Network      *protocol.Network
	Index, Count int
}

// Generator is a set of connected traders.
type Generator struct {
	options     Options
	population  *workload.Population
	connections []*connection
	forwarders  []*traderfault.Forwarder
	schedules   []*workload.Schedule
	// traders is indexed by ID. Other generators' traders are zero.
	traders  []trader
	recorder *recorder
	// sealers maps the ID of each pending duplicated envelope to its *connection.
	sealers sync.Map

	// watchedBatch is the last batch that watchBatches has recorded, or math.MaxUint64 without its subscription.
	watchedBatch atomic.Uint64

	// clock is nil before Start.
	clock atomic.Pointer[Clock]
	// pendingCount counts the running senders and the unanswered operations.
	pendingCount atomic.Int64
	lifetime     context.Context
	stop         context.CancelFunc
	goroutines   sync.WaitGroup
}

func newGenerator(options Options) *Generator {
	g := &Generator{
		options: options, population: workload.NewPopulation(options.Workload),
		traders: make([]trader, options.Workload.Traders+1), recorder: newRecorder(),
	}
	g.lifetime, g.stop = context.WithCancel(context.Background())
	g.assignTraders()
	g.watchedBatch.Store(math.MaxUint64)
	g.pendingCount.Store(int64(len(g.schedules)))
	return g
}

// Connect opens and authenticates the connections of one part of a workload.
func Connect(ctx context.Context, options Options) (*Generator, error) {
	g := newGenerator(options)
	dials, dialContext := errgroup.WithContext(ctx)
	dials.SetLimit(maxConcurrentDials)
	for _, connection := range g.connections {
		dials.Go(func() error { return connection.dial(dialContext) })
	}
	err := dials.Wait()
	if err == nil && options.Workload.DuplicateShare > 0 {
		err = g.dialForwarders(ctx)
	}
	if err == nil {
		err = g.waitForSetup(ctx)
	}
	if err != nil {
		g.Close()
		return nil, fmt.Errorf("connect the simulated traders: %w", err)
	}
	return g, nil
}

// waitForSetup waits until every client has its standby connection and its subkeys, as a trader's does soon after it starts.
// After the timeout it tolerates a few that have not: any operation that they fail counts in the figures.
func (g *Generator) waitForSetup(ctx context.Context) error {
	timeout := dialTimeout + time.Duration(g.options.Workload.Traders)*setupTimePerTrader
	deadline, incomplete := time.Now().Add(timeout), slices.Clone(g.connections)
	for ctx.Err() == nil {
		incomplete = slices.DeleteFunc(incomplete, func(c *connection) bool { return c.client.IsSetupComplete() })
		isLate := time.Now().After(deadline)
		if len(incomplete) == 0 || isLate && len(incomplete) <= 1+len(g.connections)/connectionsPerSlowSetup {
			return nil
		}
		if isLate {
			return fmt.Errorf("%d of %d connections lack their standby or their subkeys after %v", len(incomplete), len(g.connections), timeout)
		}
		time.Sleep(setupPollInterval)
	}
	return ctx.Err()
}

func (g *Generator) assignTraders() {
	load := g.options.Workload
	sharedSenderCount := min(max(int(load.MaxRate())/g.options.Count/senderRate, minSharedSenders), maxSharedSenders)
	tradersBySender := make([][]protocol.TraderID, sharedSenderCount+1)
	for index := g.options.Index; index < load.Connections; index += g.options.Count {
		var ids []protocol.TraderID
		for id := index; id < load.Traders; id += load.Connections {
			ids = append(ids, protocol.TraderID(id))
		}
		sender := len(g.connections) % sharedSenderCount
		if ids[0] == workload.HotTrader {
			sender = sharedSenderCount
		}
		tradersBySender[sender] = append(tradersBySender[sender], ids...)
		g.addConnection(index, ids...)
	}
	for _, ids := range tradersBySender {
		if len(ids) > 0 {
			g.schedules = append(g.schedules, load.NewSchedule(ids))
		}
	}
	if g.options.Index == 0 {
		g.addConnection(load.Connections, g.population.Operator())
	}
}

// Start sends the load in the background, at offsets on clock.
func (g *Generator) Start(clock Clock) {
	g.clock.Store(&clock)
	for _, schedule := range g.schedules {
		g.goroutines.Go(func() { g.sendOperations(clock, schedule) })
	}
	g.goroutines.Go(func() { g.sendReads(clock) })
	if g.options.Index == 0 {
		g.goroutines.Go(func() { g.watchBatches(clock) })
	}
}

// getClock returns the run's clock. Before Start, every offset is negative.
func (g *Generator) getClock() Clock {
	if clock := g.clock.Load(); clock != nil {
		return *clock
	}
	return Clock{time.Now().Add(time.Second)}
}

func (g *Generator) sendOperations(clock Clock, schedule *workload.Schedule) {
	defer g.pendingCount.Add(-1)
	refusals := &refusalBuffer{generator: g, indexes: map[protocol.TraderID]int{}}
	defer refusals.recordRefusals()
	var now time.Duration
	due := make([]workload.Arrival, 0, maxPrefetchedArrivals)
	for arrival := range schedule.Arrivals() {
		if arrival.At > now || len(due) == cap(due) {
			g.sendArrivals(due, refusals)
			due = due[:0]
		}
		if arrival.At > now {
			refusals.recordRefusals()
			// All senders wake at the same times, so that they share the wake-up of a thread.
			if clock.SleepUntil(g.lifetime, arrival.At.Truncate(senderInterval)+senderInterval) != nil {
				return
			}
			now = clock.Elapsed()
		}
		memory.Prefetch(&g.traders[arrival.Trader])
		due = append(due, arrival)
	}
	g.sendArrivals(due, refusals)
}

func (g *Generator) sendArrivals(arrivals []workload.Arrival, refusals *refusalBuffer) {
	for _, arrival := range arrivals {
		memory.PrefetchValue(g.traders[arrival.Trader].model)
		memory.PrefetchValue(g.traders[arrival.Trader].connection)
	}
	for _, arrival := range arrivals {
		memory.PrefetchValue(g.traders[arrival.Trader].connection.client)
	}
	for _, arrival := range arrivals {
		g.traders[arrival.Trader].connection.sendOperation(arrival, refusals)
	}
}

// watchBatches records every batch, as if on one more connection, so that gaps
// can be measured while no trader has a record. It includes the market data of
// instruments 0, 3, 15, 63 and so on.
func (g *Generator) watchBatches(clock Clock) {
	operator := g.traders[g.population.Operator()].connection
	request := &kiwarav1.Subscribe{EveryBatch: true}
	// watched is empty for the first message, which only names the batch after which the stream starts.
	var instruments, watched []protocol.InstrumentID
	for rank := 1; rank <= g.options.Workload.Instruments; rank *= 4 {
		instruments, request.Instruments = append(instruments, protocol.InstrumentID(rank-1)), append(request.Instruments, uint32(rank-1))
	}
	g.watchedBatch.Store(operator.seenBatch.Load())
	endWatch := func(error) { g.watchedBatch.Store(math.MaxUint64) }
	defer endWatch(nil)
	cancel, err := operator.client.Subscribe(request, func(batch *kiwarav1.SettledBatch) bool {
		record := history.ConvertMarkets(operator.index+1, watched, batch, clock.Elapsed())
		g.recorder.addRecord(record.Append)
		g.watchedBatch.Store(batch.Batch)
		watched = instruments
		return true
	}, endWatch)
	if err == nil {
		<-g.lifetime.Done()
		cancel()
	}
}

// IsDrained reports whether every operation has been sent and has a final answer.
func (g *Generator) IsDrained() bool { return g.pendingCount.Load() == 0 }

// GetSettledBatch returns the highest batch that a connection has seen.
func (g *Generator) GetSettledBatch() (batch uint64) {
	if watchedBatch := g.watchedBatch.Load(); watchedBatch != math.MaxUint64 {
		batch = watchedBatch
	}
	for _, connection := range g.connections {
		batch = max(batch, connection.seenBatch.Load())
	}
	return batch
}

// TakeHistory returns the history since the previous call. It accumulates without a limit.
func (g *Generator) TakeHistory() History {
	seenBatch := g.watchedBatch.Load()
	for _, connection := range g.connections {
		seenBatch = min(seenBatch, connection.seenBatch.Load())
	}
	return g.recorder.takeSegment(seenBatch)
}

// Close stops the load and disconnects. Pending envelopes are recorded as
// unanswered. It may be called more than once.
func (g *Generator) Close() {
	g.stop()
	g.goroutines.Wait()
	for _, connection := range g.connections {
		if connection.client != nil {
			connection.client.Close()
		}
	}
	for _, forwarder := range g.forwarders {
		forwarder.Close()
	}
}
