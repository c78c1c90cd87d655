package fix

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/backoff"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// No start can tell its directory from an old copy, so each does the same. It opens a generation of the session, and
// applies the settlements up to that batch. Every earlier request then has a record, or can never take effect.

const (
	// A session that has not opened after openTimeout and openTimeoutBatches intervals is overdue.
	openTimeout        = 8 * time.Second
	openTimeoutBatches = 3
	// unprovenRequestCount differs from every true count, so it shows a gap.
	unprovenRequestCount = math.MaxUint64
)

var retryPolicy = backoff.Policy{Initial: retryInterval, Max: time.Second}

// chooseBarrierID returns an ID at a random distance above those of s, so that neither two starts from one state nor two
// directories use the same IDs. They are above Unix times in microseconds, and exact as JavaScript numbers.
func (s *state) chooseBarrierID() uint64 {
	const minID, maxExactID, rangeDivisor, minRange = 1 << 52, 1 << 53, 1 << 10, 1 << 32
	if s.LastID == 0 {
		return minID + rand.Uint64N(minID/2)
	}
	lastID := s.LastID
	if len(s.activeIDs) > 0 {
		lastID = max(lastID, slices.Max(s.activeIDs))
	}
	return lastID + 1 + rand.Uint64N(max(minRange, (maxExactID-min(lastID, maxExactID))/rangeDivisor))
}

// recordStart precedes the first settlement. A first start resumes after settledBatch, and a bridge with another
// directory may have received any request up to it. It returns false if the journal has failed.
func (b *bridge) recordStart(settledBatch uint64) bool {
	_ = b.journal.stageEntry(func(s *state) *entry {
		b.isFirstStart = s.LastID == 0
		b.isUpgrade = !b.isFirstStart && s.Session.Generation == 0
		e := &entry{TimeMS: time.Now().UnixMilli(), BarrierID: s.chooseBarrierID(), MayRepeatOutbox: true}
		e.StartedSessionID = cmp.Or(s.Session.ID, b.journal.sessionFileID, 1+rand.Uint64N(math.MaxUint64))
		if b.journal.sessionFileID == 0 {
			b.ownership.Store(&ownership{sessionID: e.StartedSessionID, earlierIDs: s.listActiveIDs()})
		}
		if s.Batch == nil {
			e.Batch = &settledBatch
		}
		if b.isFirstStart {
			e.PrunedUntilMS = e.TimeMS
		}
		return e
	})
	return b.journal.flushWithSessionFile(b.ownership.Load()) == nil
}

// finishStart closes b.opened, unless ctx ends or the client stops first, and then searches a gap in the records.
func (b *bridge) finishStart(ctx context.Context, env environment) {
	// No generation fences the envelopes of release 0.5.0.
	if b.isUpgrade && b.retryOperation(ctx, b.client, "wait for the envelopes of the earlier release", b.client.WaitForEarlierEnvelopes) != nil {
		return
	}
	opened, batch, err := b.openSession(ctx, b.client, b.ownership.Load().sessionID, func(generation uint64) {
		b.commitOutcome(func(*state) *entry { return &entry{SentGeneration: generation} })
	})
	if err != nil || b.waitUntilCurrent(ctx, batch) != nil {
		return
	}
	var fencedID uint64
	b.commitOutcome(func(s *state) *entry {
		e := &entry{TimeMS: time.Now().UnixMilli(), OpenedSession: &opened, BarrierID: s.chooseBarrierID()}
		fencedID = e.BarrierID
		b.abandoned.lastID, b.abandoned.openedBatches = min(b.abandoned.lastID, e.BarrierID), nil
		return e
	})
	close(b.opened)
	b.searchGap(ctx, env, fencedID, batch)
}

// retryOperation calls operation until it succeeds, ctx ends or sdk stops.
func (o *Options) retryOperation(ctx context.Context, sdk exchange, description string, operation func(context.Context) error) error {
	for retryCount := 0; ; retryCount++ {
		err := operation(ctx)
		if err == nil || ctx.Err() != nil || sdk.Err() != nil {
			return err
		}
		o.Logger.Warn("cannot "+description+" yet", "error", err)
		_ = retryPolicy.Wait(ctx, retryCount) // The next call then fails.
	}
}

func computeOpenTimeout(sdk exchange, batchCount uint64) time.Duration {
	return openTimeout + time.Duration(batchCount)*sdk.Network().ParametersAt(sdk.SettledBatch()+1).BatchInterval()
}

// countEarlierEnvelopeBatches returns the duration of WaitForEarlierEnvelopes.
func countEarlierEnvelopeBatches(network *client.Network) uint64 {
	return network.Parameters.MaxUnsettledBatches + clientcore.GetDefaultExpiryBatches(network)
}

// openSession returns the proven record of a new generation, and its batch. It calls recordAttempt before it sends one.
func (o *Options) openSession(ctx context.Context, sdk exchange, sessionID uint64, recordAttempt func(generation uint64)) (opened client.Session, batch uint64, err error) {
	err = o.retryOperation(ctx, sdk, "open the session at the exchange", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, computeOpenTimeout(sdk, openTimeoutBatches))
		defer cancel()
		if _, err := sdk.GetProgress(ctx); err != nil {
			return err
		}
		generation, _ := sdk.GetCertifiedCut()
		recordAttempt(generation)
		result, err := sdk.Execute(ctx, o.Trader.ID, client.NewOpenSession(sessionID, generation))
		if err != nil {
			return err
		}
		isOpening := func(record *client.Record) bool {
			return record.Kind == client.RecordSessionOpened && record.Session.Generation == generation && record.Session.ID == sessionID
		}
		proof, err := sdk.ProveRecords(ctx, o.Trader.ID, result.Batch, isOpening)
		if refusal, _ := errors.AsType[*client.Error](err); refusal.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND {
			o.Logger.Warn("the gateway denies the session's record, so pending orders stay Pending New until two gateways have been searched for them", "error", err)
			opened, batch = client.Session{ID: sessionID, Generation: generation, RequestCount: unprovenRequestCount}, result.Batch
			return nil
		}
		if err != nil {
			return err
		}
		for record := range proof.Records.All() {
			if isOpening(record) {
				opened, batch = record.Session, result.Batch
			}
		}
		return nil
	})
	return opened, batch, err
}

// waitUntilListening returns once the session has opened. If that is overdue, as in a stopped network, it waits only for
// the batches that have settled, so that the initiator can cancel orders and ask for their status.
func (b *bridge) waitUntilListening(ctx context.Context) error {
	// The stream delivers the opening only after the batches of a long downtime, so their time does not count.
	if err := b.waitUntilCurrent(ctx, b.client.SettledBatch()); err != nil {
		return err
	}
	batchCount := uint64(openTimeoutBatches)
	if b.isUpgrade {
		batchCount += countEarlierEnvelopeBatches(b.Network)
	}
	select {
	case <-b.opened:
	case <-ctx.Done():
	case <-time.After(computeOpenTimeout(b.client, batchCount)):
		b.Logger.Warn("the session has not opened at the exchange; until it has, orders are refused and an order's status may be old", "batch", b.client.SettledBatch())
		return b.waitUntilCurrent(ctx, b.client.SettledBatch())
	}
	return ctx.Err()
}

// waitUntilCurrent returns once the state has the trader's records up to lastBatch, and the catalog its instruments.
func (b *bridge) waitUntilCurrent(ctx context.Context, lastBatch uint64) error {
	getAppliedBatch := func() uint64 { return readState(b.journal, func(s *state) uint64 { return *s.Batch }) }
	// The stream may skip the batches after the trader's last record.
	err := b.retryOperation(ctx, b.client, "find the trader's last record", func(ctx context.Context) error {
		query := client.HistoryQuery{Trader: b.Trader.ID, FirstBatch: getAppliedBatch() + 1, LastBatch: lastBatch, NewestFirst: true}
		if query.FirstBatch > lastBatch {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		for settlement, err := range b.client.ReadHistory(ctx, query) {
			if err == nil {
				lastBatch = settlement.Batch
			}
			return err
		}
		lastBatch = 0
		return nil
	})
	for err == nil && getAppliedBatch() < lastBatch {
		time.Sleep(retryInterval)
		err = cmp.Or(ctx.Err(), b.client.Err())
	}
	if err != nil {
		return err
	}
	return b.waitForInstruments(ctx, readState(b.journal, func(s *state) int { return s.instrumentCount }))
}

// waitForInstruments returns once the catalog has instrumentCount instruments. That of a lagging gateway may not.
func (b *bridge) waitForInstruments(ctx context.Context, instrumentCount int) error {
	for len(b.catalog.Load().Instruments) < instrumentCount {
		if err := b.retryOperation(ctx, b.client, "read the catalog", b.refreshCatalog); err != nil {
			return err
		}
		time.Sleep(retryInterval)
	}
	return nil
}

// listOpenedSymbols returns the symbols of the orders that records open.
func (b *bridge) listOpenedSymbols(records []byte) (map[client.InstrumentID]string, error) {
	symbols := map[client.InstrumentID]string{}
	for record := range (client.TraderRecords{Encoded: records}).All() {
		if record.Kind != client.RecordOrderOpened {
			continue
		}
		if err := b.waitForInstruments(context.Background(), int(record.Order.Instrument)+1); err != nil {
			return nil, err
		}
		symbols[record.Order.Instrument] = b.catalog.Load().Instruments[record.Order.Instrument].Symbol
	}
	return symbols, nil
}
