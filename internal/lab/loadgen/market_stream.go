package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	resubscribeDelay = 100 * time.Millisecond
	// refusalTimeout lets a refused subscriber try the other gateways.
	refusalTimeout = 5 * time.Second
)

// marketStream is an anonymous connection that records the market data of some instruments.
type marketStream struct {
	generator *Generator
	// route selects the site and the gateways, as a connection's index does.
	route       int
	index       uint32
	instruments []uint32
	// isObserver marks the generator's own stream. It records every batch as a settlement, so that gaps can be measured
	// and the history advances while no trader has a record. The others are the workload's subscribers.
	isObserver bool
	client     *clientconn.Client
	// seenBatch is the last batch that is recorded, or 0 before the first message.
	// It is math.MaxUint64 once the stream has been given up.
	seenBatch  atomic.Uint64
	wasRefused atomic.Bool
}

// addObserver follows instruments 0, 3, 15, 63 and so on.
func (g *Generator) addObserver() {
	const rankFactor = 4
	load := g.options.Workload
	observer := &marketStream{generator: g, route: load.Connections, index: g.indexes.firstObserver + uint32(g.options.Index), isObserver: true}
	for rank := 1; rank <= load.Instruments; rank *= rankFactor {
		observer.instruments = append(observer.instruments, uint32(rank-1))
	}
	g.streams = append(g.streams, observer)
}

func (g *Generator) addSubscribers() {
	firstIndex, stride := g.options.Index, g.options.Count
	if g.options.SubscriberPartCount > 0 {
		firstIndex, stride = g.options.Index-g.options.Count, g.options.SubscriberPartCount
	}
	for index := firstIndex; index >= 0 && index < g.options.Workload.MarketDataSubscribers; index += stride {
		g.streams = append(g.streams, &marketStream{
			generator: g, route: index, index: g.indexes.firstSubscriber + uint32(index), instruments: g.population.ListSubscribedInstruments(index),
		})
	}
}

// dial connects s, and follows its instruments until the generator is closed.
func (s *marketStream) dial(ctx context.Context) (err error) {
	g, route := s.generator, &connection{generator: s.generator, index: uint32(s.route)}
	ctx = clientconn.WithInterceptor(ctx, route.delayFrames)
	if !s.isObserver {
		ctx = clientconn.WithInterceptor(ctx, g.digester.interceptFrames)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	config := clientcore.Config{Network: g.options.Network, Gateways: route.listGateways(), OnConnection: s.observeConnection}
	if s.isObserver && g.options.Workload.MarketDataSubscribers > 0 {
		// The subscribers may take all of a gateway's anonymous streams.
		config.Traders = []clientcore.Trader{{ID: g.population.Operator(), Key: workload.DeriveTraderKey(g.population.Operator())}}
	}
	s.client, err = clientconn.Dial(ctx, config)
	if err == nil {
		g.goroutines.Go(s.followMarkets)
	}
	return err
}

// waitForStreams waits for the first message of each stream, so that every update of the load is checked. It
// closes the streams that have been refused and have not started, once no other has for refusalTimeout.
func (g *Generator) waitForStreams(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	hasStarted := func(stream *marketStream) bool { return stream.seenBatch.Load() != 0 }
	waiting, progressAt := slices.Clone(g.streams), time.Now()
	for {
		previousCount := len(waiting)
		waiting = slices.DeleteFunc(waiting, hasStarted)
		if len(waiting) < previousCount {
			progressAt = time.Now()
		}
		areRefused := !slices.ContainsFunc(waiting, func(stream *marketStream) bool { return stream.isObserver || !stream.wasRefused.Load() })
		if len(waiting) == 0 || areRefused && time.Since(progressAt) > refusalTimeout {
			break
		}
		if err := (Clock{time.Now()}).SleepUntil(ctx, setupPollInterval); err != nil {
			return fmt.Errorf("wait for the market data of instruments %v: %w", waiting[0].instruments, err)
		}
	}
	for _, refused := range waiting {
		refused.client.Close()
		refused.seenBatch.Store(math.MaxUint64)
	}
	g.refusedSubscriberCount = len(waiting)
	return nil
}

// CountRefusedSubscribers returns the number of subscribers for which no gateway had room.
func (g *Generator) CountRefusedSubscribers() int { return g.refusedSubscriberCount }

func (s *marketStream) observeConnection(_ int, err error) {
	if failure, _ := errors.AsType[*kiwarav1.Error](err); failure.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED {
		s.wasRefused.Store(true)
	}
}

// followMarkets resumes a stream that a gateway has ended, so that the interruption counts in the delay of the later updates.
func (s *marketStream) followMarkets() {
	lifetime := s.generator.lifetime
	for lifetime.Err() == nil && s.client.Err() == nil {
		request := &kiwarav1.Subscribe{Instruments: slices.Clone(s.instruments), EveryBatch: s.isObserver}
		if batch := s.seenBatch.Load(); batch != 0 {
			request.AfterBatch = &batch
		}
		stream, endStream := context.WithCancel(lifetime)
		cancel, err := s.client.Subscribe(request, s.recordBatch, func(error) { endStream() })
		if err == nil {
			<-stream.Done()
			cancel()
		}
		endStream()
		_ = Clock{time.Now()}.SleepUntil(lifetime, resubscribeDelay) // The loop's condition handles the error.
	}
}

func (s *marketStream) recordBatch(batch *kiwarav1.SettledBatch) bool {
	defer s.seenBatch.Store(batch.Batch)
	afterBatch := s.seenBatch.Load()
	if afterBatch == 0 {
		// The first message only names the batch after which the stream starts.
		return true
	}
	g := s.generator
	record := history.MarketBatch{
		Connection: s.index, AfterBatch: afterBatch, Batch: batch.Batch, TimeMS: batch.TimeMs, IsMeasured: !s.isObserver,
		ReceivedAt: g.getClock().Elapsed(), Delay: time.Since(time.UnixMilli(batch.TimeMs)),
	}
	if s.isObserver {
		record.Markets = history.ConvertMarketUpdates(s.instruments, batch.Markets)
		settlement := history.Settlement{Connection: s.index, Batch: batch.Batch, TimeMS: batch.TimeMs, ReceivedAt: record.ReceivedAt}
		g.recorder.addRecord(settlement.Append)
	} else {
		record.Markets = convertDigested(s.instruments, batch.Markets)
	}
	g.recorder.addRecord(record.Append)
	return true
}
