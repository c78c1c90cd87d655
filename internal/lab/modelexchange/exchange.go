// Package modelexchange stands in for the Go SDK and the network behind it, so that a bridge can be tested under
// seeded faults in a synctest bubble. The production clearing code computes every record.
//
// A Client keeps the SDK's promises and no others: an envelope takes effect at most once, never after a later one of
// its client, and possibly after its client has ended. Credit, quotas, keys and signatures are not modelled.
package modelexchange

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

const (
	// deliveryTimeout is how long the SDK holds a submission that it cannot send.
	deliveryTimeout = 5 * time.Second
	// maxSkippedBatches bounds the consecutive batches without records that a stream omits.
	maxSkippedBatches = 10
	// maxFailoverBatches and maxRestartBatches bound the time without a gateway, and without a cut.
	maxFailoverBatches = 8
	maxRestartBatches  = 15
)

// Faults holds probabilities in percent.
type Faults struct {
	// An envelope is refused, lost or delayed by up to its expiry. A delayed one is lost if a later one passes it.
	RefusalPercent, LossPercent, DelayPercent int
	// UnknownPercent of the lost envelopes end as client.StatusUnknown, which Client.Resolve resolves.
	UnknownPercent int
	// FailoverPercent is per client and batch. A failover suspends the client's envelopes, stream and reads.
	FailoverPercent int
	// RestartPercent is per batch. A restart pauses the cuts, and restores the clearing state from a snapshot.
	RestartPercent int
}

// Exchange is a network. It is safe for concurrent use.
type Exchange struct {
	genesis      *protocol.Genesis
	network      *protocol.Network
	orderIDCount atomic.Uint64

	// mutex guards the following fields, and those of each Client and envelope.
	mutex    sync.Mutex
	random   *rand.Rand
	faults   Faults
	clearing *exchange.Exchange
	// history[i] is batch i + 1, with the records of every trader.
	history    []*client.Settlement
	openOrders map[orderKey]*OpenOrder
	clients    []*Client
	// envelopes holds every envelope, at the index of its nonce.
	envelopes []*envelope
	// No batch is cut while isStopped is set, or before resumeTime.
	isStopped  bool
	resumeTime time.Time
	// changed is closed and replaced after each change that a wait depends on.
	changed chan struct{}
}

// Start cuts a batch at each interval until t ends. genesis has the keys of protocoltest.NewGenesis.
func Start(t testing.TB, genesis *protocol.Genesis, seed uint64) *Exchange {
	network := protocoltest.NewNetwork(genesis)
	e := &Exchange{
		genesis: genesis, network: network, random: rand.New(rand.NewPCG(seed, 0)), clearing: exchange.New(genesis, network, seed),
		openOrders: map[orderKey]*OpenOrder{}, changed: make(chan struct{}),
	}
	var cutter sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	cutter.Go(func() {
		for ticks := time.Tick(network.Parameters.BatchInterval()); ; {
			select {
			case <-ticks:
				e.runInterval()
			case <-ctx.Done():
				return
			}
		}
	})
	t.Cleanup(func() {
		cancel()
		cutter.Wait()
	})
	return e
}

// Network returns the network of the genesis.
func (e *Exchange) Network() *protocol.Network { return e.network }

// SetFaults affects later envelopes and batches.
func (e *Exchange) SetFaults(faults Faults) { e.update(func() { e.faults = faults }) }

// SetStopped stops or resumes the cuts. A stopped network answers reads, and refuses new envelopes after 5 s.
func (e *Exchange) SetStopped(isStopped bool) { e.update(func() { e.isStopped = isStopped }) }

// update runs change under the mutex, and wakes the waits.
func (e *Exchange) update(change func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	change()
	close(e.changed)
	e.changed = make(chan struct{})
}

// waitUntil calls isReached under the mutex until it returns true.
func (e *Exchange) waitUntil(ctx context.Context, isReached func() bool) error {
	for {
		e.mutex.Lock()
		isDone, changed := isReached(), e.changed
		e.mutex.Unlock()
		if isDone {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (e *Exchange) drawFault(percent int) bool { return e.random.IntN(100) < percent }

func (e *Exchange) drawResumeTime(maxBatches int) time.Time {
	return time.Now().Add(time.Duration(1+e.random.IntN(maxBatches)) * e.network.Parameters.BatchInterval())
}

func (e *Exchange) getLastBatch() uint64 { return uint64(len(e.history)) }

func (e *Exchange) getExpiryBatches() uint64 { return clientcore.GetDefaultExpiryBatches(e.network) }

func (e *Exchange) isCutting() bool { return !e.isStopped && !time.Now().Before(e.resumeTime) }

func (e *Exchange) runInterval() {
	e.update(func() {
		if e.isCutting() {
			e.cutBatch()
		}
		if e.drawFault(e.faults.RestartPercent) {
			e.restartClearing()
		}
		for _, c := range e.clients {
			if e.drawFault(e.faults.FailoverPercent) {
				c.reconnectTime = e.drawResumeTime(maxFailoverBatches)
			}
			c.advanceStream()
		}
		e.clients = slices.DeleteFunc(e.clients, func(c *Client) bool { return c.err != nil && len(c.inFlight) == 0 })
	})
}

func (e *Exchange) restartClearing() {
	snapshot := e.clearing.Snapshot()
	defer snapshot.Release()
	restored, err := exchange.Restore(e.genesis, e.network, snapshot.Append(nil), e.random.Uint64())
	if err != nil {
		panic(err)
	}
	e.clearing, e.resumeTime = restored, e.drawResumeTime(maxRestartBatches)
}

func (e *Exchange) cutBatch() {
	input := protocol.BatchInput{Batch: e.getLastBatch() + 1, TimeMS: time.Now().UnixMilli()}
	for _, c := range e.clients {
		for _, admitted := range c.takeAdmitted(input.Batch) {
			input.Envelopes = append(input.Envelopes, protocol.BatchEnvelope{
				Trader: admitted.Trader, SizeClass: protocol.SizeClassFor(len(admitted.Tags)), Verdict: protocol.VerdictAdmitted, Revealed: true,
				Nonce: admitted.Nonce, Key: e.genesis.Traders[admitted.Trader].Key, Body: admitted.Body,
			})
		}
	}
	slices.SortFunc(input.Envelopes, func(a, b protocol.BatchEnvelope) int {
		return cmp.Or(cmp.Compare(a.Trader, b.Trader), cmp.Compare(a.Nonce, b.Nonce))
	})
	result, err := e.clearing.ApplyBatch(&input)
	if err != nil {
		panic(err)
	}
	settlement := &client.Settlement{Batch: input.Batch, TimeMS: input.TimeMS, Traders: collectRecords(result.Slices)}
	e.history = append(e.history, settlement)
	for _, records := range settlement.Traders {
		for record := range records.All() {
			e.applyRecord(input.Batch, records, record)
		}
	}
}

// collectRecords joins each trader's sections in the order of its history.
func collectRecords(shardSlices [][]byte) (traders []client.TraderRecords) {
	type rankedSection struct {
		protocol.Section
		rank int
	}
	var sections []rankedSection
	for shard, slice := range shardSlices {
		for reader := protocol.NewSliceReader(slice); reader.Next(); {
			if reader.Kind.IsTraderHistory() {
				sections = append(sections, rankedSection{reader.Section, reader.GetRank(shard, len(shardSlices))})
			}
		}
	}
	slices.SortStableFunc(sections, func(a, b rankedSection) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.rank, b.rank)) })
	for _, section := range sections {
		if len(traders) == 0 || traders[len(traders)-1].Trader != client.TraderID(section.ID) {
			traders = append(traders, client.TraderRecords{Trader: client.TraderID(section.ID)})
		}
		last := &traders[len(traders)-1]
		last.Encoded = append(last.Encoded, section.Records...)
	}
	return traders
}
