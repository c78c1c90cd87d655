// Package loadgen sends a workload through the SDK and records what its
// clients sent and saw.
//
// The load is open-loop: each operation has an intended send time that no
// response delays. Trader t uses connection t mod connections, and connection c
// belongs to generator c mod Options.Count, as market-data subscriber c does unless those have
// generators of their own. A cold trader has a connection of its own, unless there are too many. Generator 0 also connects the operator and watches every batch.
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
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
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
	// setupTimePerTrader is the CPU time of all nodes and a client for one trader's subkeys, on a slow core.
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
	// SubscriberPartCount is the number of further parts, from Index Count on, that have all subscribers and no trader.
	SubscriberPartCount int
}

// Generator is a set of connected traders.
type Generator struct {
	options    Options
	population *workload.Population
	indexes    connectionIndexes
	// connections are dialed before the load, and coldConnections during it.
	connections, coldConnections []*connection
	streams                      []*marketStream
	forwarders                   []*traderfault.Forwarder
	schedules                    []*workload.Schedule
	// traders is indexed by ID. Other generators' traders are zero.
	traders  []trader
	recorder *recorder
	digester marketDigester
	// refusedSubscriberCount is set by Connect.
	refusedSubscriberCount int
	// sealers maps the ID of each pending duplicated envelope to its *connection.
	sealers sync.Map

	// mutex guards seenBatch and readers.
	mutex sync.Mutex
	// seenBatch is the batch that every connection had recorded at the last TakeHistory.
	seenBatch uint64
	// readers has the connections that may send reads.
	readers []*connection

	// clock is nil before Start.
	clock atomic.Pointer[Clock]
	// pendingCount counts the running senders and the unanswered operations.
	pendingCount atomic.Int64
	lifetime     context.Context
	stop         context.CancelFunc
	goroutines   sync.WaitGroup
}

// connectionIndexes divides the indexes of the history's connections. Those below firstObserver are the
// shared connections', the operator's and the disruptors'.
type connectionIndexes struct{ firstObserver, firstSubscriber, firstCold uint32 }

func newConnectionIndexes(options Options) (indexes connectionIndexes) {
	// The operator and the disruptors follow the traders, and a disruptor's index is its ID plus 1.
	const reservedCount = 2
	load := options.Workload
	indexes.firstObserver = uint32(load.Traders + len(load.ListDisruptors()) + reservedCount)
	indexes.firstSubscriber = indexes.firstObserver + uint32(options.Count+options.SubscriberPartCount)
	indexes.firstCold = indexes.firstSubscriber + uint32(load.MarketDataSubscribers)
	return indexes
}

func newGenerator(options Options) *Generator {
	g := &Generator{
		options: options, population: workload.NewPopulation(options.Workload), indexes: newConnectionIndexes(options),
		traders: make([]trader, options.Workload.Traders+1), recorder: newRecorder(),
	}
	g.lifetime, g.stop = context.WithCancel(context.Background())
	if options.Index < options.Count {
		g.assignTraders()
	}
	if options.Index == 0 || len(g.connections) == 0 {
		g.addObserver()
	}
	g.addSubscribers()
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
	for _, stream := range g.streams {
		dials.Go(func() error { return stream.dial(dialContext) })
	}
	err := dials.Wait()
	if err == nil && options.Workload.DuplicateShare > 0 {
		err = g.dialForwarders(ctx)
	}
	if err == nil {
		err = g.waitForSetup(ctx)
	}
	if err == nil {
		err = g.waitForStreams(ctx)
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

// assignTraders gives a cold trader to the generator and the sender of the connection that it would otherwise use.
func (g *Generator) assignTraders() {
	load := g.options.Workload
	sharedSenderCount := min(max(int(load.MaxRate())/g.options.Count/senderRate, minSharedSenders), maxSharedSenders)
	tradersBySender := make([][]protocol.TraderID, sharedSenderCount+1)
	for index := g.options.Index; index < load.Connections; index += g.options.Count {
		sender := index / g.options.Count % sharedSenderCount
		if protocol.TraderID(index) == workload.HotTrader {
			sender = sharedSenderCount
		}
		var warmIDs, coldIDs []protocol.TraderID
		for id := protocol.TraderID(index); int(id) < load.Traders; id += protocol.TraderID(load.Connections) {
			tradersBySender[sender] = append(tradersBySender[sender], id)
			if load.IsCold(id) {
				coldIDs = append(coldIDs, id)
			} else {
				warmIDs = append(warmIDs, id)
			}
		}
		for ids := range slices.Chunk(coldIDs, load.CountTradersPerColdConnection()) {
			g.addColdConnection(ids)
		}
		if len(warmIDs) > 0 {
			g.connections = append(g.connections, g.newConnection(index, warmIDs...))
		}
	}
	for _, ids := range tradersBySender {
		if len(ids) > 0 {
			g.schedules = append(g.schedules, load.NewSchedule(ids))
		}
	}
	if g.options.Index == 0 {
		g.connections = append(g.connections, g.newConnection(load.Connections, g.population.Operator()))
	}
	g.readers = slices.Clone(g.connections)
}

// Start sends the load in the background, at offsets on clock.
func (g *Generator) Start(clock Clock) {
	g.clock.Store(&clock)
	for _, schedule := range g.schedules {
		g.goroutines.Go(func() { g.sendOperations(clock, schedule) })
	}
	g.goroutines.Go(func() { g.sendReads(clock) })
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
	refusals := g.newRefusalBuffer()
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
		if connection := g.traders[arrival.Trader].connection; connection.cold == nil {
			memory.PrefetchValue(connection.client)
		}
	}
	for _, arrival := range arrivals {
		if connection := g.traders[arrival.Trader].connection; connection.cold == nil || !connection.deferArrival(arrival) {
			connection.sendOperation(arrival, refusals)
		}
	}
}

// IsDrained reports whether every operation has been sent and has a final answer.
func (g *Generator) IsDrained() bool { return g.pendingCount.Load() == 0 }

// getSeenRange returns the lowest and the highest of the last batches that the open connections have recorded.
func (g *Generator) getSeenRange() (lowest, highest uint64) {
	lowest = math.MaxUint64
	include := func(batch uint64) {
		if batch != math.MaxUint64 {
			lowest, highest = min(lowest, batch), max(highest, batch)
		}
	}
	for _, connection := range g.connections {
		include(connection.seenBatch.Load())
	}
	for _, connection := range g.coldConnections {
		include(connection.seenBatch.Load())
	}
	for _, stream := range g.streams {
		include(stream.seenBatch.Load())
	}
	return lowest, highest
}

// GetSettledBatch returns the highest batch that a connection has seen.
func (g *Generator) GetSettledBatch() uint64 {
	_, highest := g.getSeenRange()
	return highest
}

// TakeHistory returns the history since the previous call. It accumulates without a limit.
func (g *Generator) TakeHistory() History {
	g.mutex.Lock()
	seenBatch, _ := g.getSeenRange()
	g.seenBatch = seenBatch
	g.mutex.Unlock()
	return g.recorder.takeSegment(seenBatch)
}

// Close stops the load and disconnects. Pending envelopes are recorded as
// unanswered. It may be called more than once.
func (g *Generator) Close() {
	g.stop()
	g.goroutines.Wait()
	for _, connection := range slices.Concat(g.connections, g.coldConnections) {
		if connection.client != nil {
			connection.client.Close()
		}
	}
	for _, stream := range g.streams {
		if stream.client != nil {
			stream.client.Close()
		}
	}
	for _, forwarder := range g.forwarders {
		forwarder.Close()
	}
}
