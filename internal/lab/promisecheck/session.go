package promisecheck

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

const (
	sendInterval = 5 * time.Millisecond
	readInterval = 100 * time.Millisecond
	// duplicateInterval is the number of envelopes per envelope that a second client sends again.
	duplicateInterval = 20
	// maxRereadTraders bounds the traders of one session whose state and history are read at the end.
	maxRereadTraders = 32
)

// session is one client and its record. Each field of the record has one writer until closeClients.
type session struct {
	sessionRecord
	network    *client.Network
	usesEscrow bool
	// verifiesReplay makes the replay check a proof of every record.
	verifiesReplay bool
	traders        []client.Trader
	sender         *client.Client
	duplicator     *traderfault.Forwarder
	// sentCopies maps the nonce of each pending envelope to its protocol.Envelope.
	sentCopies    sync.Map
	envelopeCount int
	streamBatch   atomic.Uint64
	readBatch     uint64
	lastApplied   atomic.Pointer[client.Envelope]
	// expiryBatch is the highest expiry of the finished envelopes.
	expiryBatch atomic.Uint64
}

func (s *session) dialClients(ctx context.Context) (err error) {
	config := clientcore.Config{Network: s.network}
	for _, trader := range s.traders {
		config.Traders = append(config.Traders, clientcore.Trader(trader))
	}
	if s.duplicator, err = traderfault.DialForwarder(ctx, config, nil); err != nil {
		return err
	}
	injector := &traderfault.Injector{
		ChooseFault: s.chooseRevealFault,
		OnSubmit:    func(envelope *protocol.Envelope, _ traderfault.Fault) { s.sentCopies.Store(envelope.Nonce, *envelope) },
	}
	s.sender, err = client.Dial(clientconn.WithInterceptor(ctx, injector.Intercept), client.Config{
		Network: s.network, Traders: s.traders, AfterBatch: new(uint64),
		OnEnvelope: s.recordEnvelope,
		OnSettlement: func(settlement *client.Settlement) {
			s.stream = append(s.stream, settlement)
			s.streamBatch.Store(settlement.Batch)
		},
	})
	return err
}

func (s *session) closeClients() {
	if s.sender != nil {
		s.sender.Close()
	}
	if s.duplicator != nil {
		s.duplicator.Close()
	}
}

// recordEnvelope duplicates only admitted envelopes, so no duplicate excuses a false refusal.
func (s *session) recordEnvelope(envelope *client.Envelope) {
	s.envelopes.appendEnvelope(envelope)
	s.envelopeCount++
	s.expiryBatch.Store(max(s.expiryBatch.Load(), envelope.ExpiryBatch))
	if envelope.Status == client.StatusApplied {
		s.lastApplied.Store(envelope)
	}
	stored, _ := s.sentCopies.LoadAndDelete(envelope.Nonce)
	if !isAdmitted(envelope) {
		return
	}
	// After a change of epoch, the last copy may not be the admitted one.
	sent := stored.(protocol.Envelope)
	if sent.IsCompact && sent.Epoch == envelope.Epoch {
		s.compactCounts[envelope.Batch]++
	}
	if s.envelopeCount%duplicateInterval == 0 {
		s.duplicator.Forward(&sent)
	}
}

// sendOperations sends rate operations per second until ctx ends, without waiting for replies.
// Each operation's tag is its index among those that the SDK accepted.
func (s *session) sendOperations(ctx context.Context, random *rand.Rand, rate float64, traderCount int) error {
	refusedCount := 0
	for start := time.Now(); waitForDuration(ctx, sendInterval); {
		for dueCount := int(time.Since(start).Seconds() * rate); s.sentOperationCount+refusedCount < dueCount; {
			trader := drawSender(random, s.traders)
			err := s.sender.Enqueue(trader, int64(s.sentOperationCount), drawOperation(random, trader, traderCount))
			if _, lacksCredit := errors.AsType[*client.EnvelopeError](err); lacksCredit {
				if refusedCount++; isHonest(trader) {
					s.creditRefusalCount++
				}
			} else if s.sentOperationCount++; err != nil {
				return fmt.Errorf("enqueue an operation of trader %d: %w", trader, err)
			}
		}
	}
	return nil
}

// rereadHistories dials a client for each trader, because a gateway gives each connection's first trader one query budget.
func (s *session) rereadHistories(ctx context.Context, lastBatch uint64) error {
	var mutex sync.Mutex
	return runConcurrently(s.listRereadTraders(), func(trader client.Trader) error {
		reader, err := client.Dial(ctx, client.Config{Network: s.network, Traders: []client.Trader{trader}, DisableStandby: true})
		if err != nil {
			return err
		}
		defer reader.Close()
		history, err := readHistory(ctx, reader, client.HistoryQuery{Trader: trader.ID, FirstBatch: 1, LastBatch: lastBatch})
		mutex.Lock()
		defer mutex.Unlock()
		s.histories[trader.ID] = history
		return err
	})
}

// readHistory retries each page, because a gateway may refuse one while it starts or is overloaded.
func readHistory(ctx context.Context, reader *client.Client, query client.HistoryQuery) (history []*client.Settlement, err error) {
	for next := &query; next != nil; {
		var page *client.HistoryPage
		err := retryCall(ctx, func() (err error) {
			page, err = reader.GetHistory(ctx, *next)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("read the history of trader %d: %w", query.Trader, err)
		}
		for _, settlement := range page.Settlements {
			history = append(history, hashRecords(settlement))
		}
		next = page.Next
	}
	return history, nil
}

func (s *session) listRereadTraders() []client.Trader {
	return s.traders[:min(len(s.traders), maxRereadTraders)]
}

// rereadTraders retries each read, because a gateway may refuse one while it starts or is overloaded.
func (s *session) rereadTraders(ctx context.Context, readTrader func(client.TraderID) error) error {
	for _, trader := range s.listRereadTraders() {
		if err := retryCall(ctx, func() error { return readTrader(trader.ID) }); err != nil {
			return err
		}
	}
	return nil
}

// replayStream reads the stream again with a new client, and waits until both have reached lastBatch.
func (s *session) replayStream(ctx context.Context, lastBatch uint64) error {
	var replayBatch atomic.Uint64
	replayer, err := client.Dial(ctx, client.Config{
		Network: s.network, Traders: s.traders, AfterBatch: new(uint64), VerifySettlements: s.verifiesReplay,
		OnSettlement: func(settlement *client.Settlement) {
			s.replay = append(s.replay, hashRecords(settlement))
			replayBatch.Store(settlement.Batch)
		},
	})
	if err != nil {
		return err
	}
	defer replayer.Close()
	return retryCall(ctx, func() error {
		if streamed, replayed := s.streamBatch.Load(), replayBatch.Load(); min(streamed, replayed) < lastBatch {
			return fmt.Errorf("the stream is at batch %d and its replay at batch %d, expected %d", streamed, replayed, lastBatch)
		}
		return nil
	})
}

// retryCall repeats call until it succeeds or ctx ends, and returns its last error.
func retryCall(ctx context.Context, call func() error) error {
	for {
		if err := call(); err == nil || !waitForDuration(ctx, readInterval) {
			return err
		}
	}
}

// waitForDuration reports whether duration elapsed before ctx ended.
func waitForDuration(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
