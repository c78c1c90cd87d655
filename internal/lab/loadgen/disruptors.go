package loadgen

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/fault/disruptive"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// Disruptors runs the client faults of a workload. It records their history, because the checker needs every operation.
type Disruptors struct {
	clients  []*recordedDisruptor
	recorder *recorder
	// clock is that of Start. Before it, every offset is negative.
	clock atomic.Pointer[Clock]
	// runningCount counts the faults that have not ended.
	runningCount atomic.Int64
	lifetime     context.Context
	stop         context.CancelFunc
	goroutines   sync.WaitGroup
}

type recordedDisruptor struct {
	disruptive.Client
	// seenBatch is the last batch of which everything is recorded.
	seenBatch atomic.Uint64
}

// ConnectDisruptors connects each disruptor of options.Workload to its gateway.
func ConnectDisruptors(ctx context.Context, options Options) (*Disruptors, error) {
	d := &Disruptors{recorder: newRecorder()}
	d.lifetime, d.stop = context.WithCancel(context.Background())
	d.clock.Store(&Clock{time.Now().Add(time.Hour)})
	population := workload.NewPopulation(options.Workload)
	for _, disruptor := range options.Workload.ListDisruptors() {
		c := &recordedDisruptor{Client: disruptive.Client{Disruptor: disruptor, Workload: options.Workload, Population: population, Network: options.Network}}
		if err := d.dial(ctx, c); err != nil {
			d.Close()
			return nil, fmt.Errorf("connect disruptive trader %d: %w", c.Trader, err)
		}
		d.clients = append(d.clients, c)
	}
	d.runningCount.Store(int64(len(d.clients)))
	return d, nil
}

func (d *Disruptors) dial(ctx context.Context, c *recordedDisruptor) (err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	// connectionIndexes leaves these indexes free.
	connection := uint32(c.Trader) + 1
	c.SDK, err = client.Dial(ctx, client.Config{
		Network: c.Network, Gateways: []int{c.Gateway}, Traders: []client.Trader{{ID: c.Trader, Key: workload.DeriveTraderKey(c.Trader)}},
		OnEnvelope: func(envelope *client.Envelope) {
			record := history.ConvertEnvelope(connection, convertEnvelope(envelope), d.clock.Load().Start)
			record.IntendedAt = slices.Repeat([]time.Duration{record.SealedAt}, len(envelope.Tags))
			d.recorder.addRecord(record.Append)
			c.HandleEnvelope(envelope)
		},
		OnSettlement: func(settlement *client.Settlement) {
			record := history.ConvertSettlement(connection, convertSettlement(settlement), d.clock.Load().Elapsed())
			d.recorder.addRecord(record.Append)
			c.seenBatch.Store(settlement.Batch)
		},
	})
	return err
}

func convertEnvelope(e *client.Envelope) *clientcore.Envelope {
	return &clientcore.Envelope{
		Envelope: protocol.Envelope{
			Trader: e.Trader, Key: workload.DeriveTraderKey(e.Trader).PublicKey(), Nonce: e.Nonce, ExpiryBatch: e.ExpiryBatch,
			SizeClass: e.SizeClass, CancelOnly: e.CancelOnly, Epoch: e.Epoch, SlotBytes: e.SlotBytes,
		},
		ID: e.ID, Body: e.Body, Verdict: protocol.Verdict(e.Verdict), Status: e.Status, Batch: e.Batch, Err: e.Err, Results: e.Results,
		Timeline: clientcore.Timeline{SealedAt: e.SealedAt, AcknowledgedAt: e.AcknowledgedAt, RevealedAt: e.RevealedAt, DoneAt: e.DoneAt},
	}
}

func convertSettlement(source *client.Settlement) *clientcore.Settlement {
	settlement := &clientcore.Settlement{Batch: source.Batch, TimeMS: source.TimeMS}
	for _, records := range source.Traders {
		settlement.Traders = append(settlement.Traders, clientcore.TraderRecords(records))
	}
	return settlement
}

// Start runs each fault in the background, at its offset on clock. A fault that outlasts the load ends with it.
func (d *Disruptors) Start(clock Clock) {
	d.clock.Store(&clock)
	for _, c := range d.clients {
		d.goroutines.Go(func() {
			defer d.runningCount.Add(-1)
			if clock.SleepUntil(d.lifetime, c.Fault.Start()) == nil {
				c.Run(d.lifetime, min(c.Fault.End(), c.Workload.Duration())-c.Fault.Start())
			}
		})
	}
}

// IsDrained reports whether every fault has ended and every operation has a final answer.
func (d *Disruptors) IsDrained() bool {
	return d.runningCount.Load() == 0 && !slices.ContainsFunc(d.clients, func(c *recordedDisruptor) bool { return !c.IsDrained() })
}

// ListEffects returns one entry for each of Workload.ListDisruptors.
func (d *Disruptors) ListEffects() (effects []disruptive.Effect) {
	for _, c := range d.clients {
		effects = append(effects, c.GetEffect())
	}
	return effects
}

// GetSettledBatch returns the highest batch that a disruptor has seen.
func (d *Disruptors) GetSettledBatch() (batch uint64) {
	for _, c := range d.clients {
		batch = max(batch, c.seenBatch.Load())
	}
	return batch
}

// TakeHistory is like Generator.TakeHistory.
func (d *Disruptors) TakeHistory() History {
	seenBatch := uint64(math.MaxUint64)
	for _, c := range d.clients {
		seenBatch = min(seenBatch, c.seenBatch.Load())
	}
	return d.recorder.takeSegment(seenBatch)
}

// Close ends the faults and disconnects. It may be called more than once.
func (d *Disruptors) Close() {
	d.stop()
	d.goroutines.Wait()
	for _, c := range d.clients {
		c.SDK.Close()
	}
}
