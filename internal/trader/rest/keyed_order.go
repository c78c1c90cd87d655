package rest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
	"kiwara.example/kiwara/internal/trader/trading"
	"kiwara.example/kiwara/internal/trader/witness"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The bridges of one trader exclude each other through the matchers. Batches are divided into windows. A bridge sends
// a keyed order only if the history of all earlier windows lacks it, in an envelope that expires at the window's end
// and whose nonce follows from the key and the window. So at most one such envelope is admitted in a window, and none later.
//
// Every bridge must compute the same windows and nonces, so neither can change between releases.

const (
	// orderKeyLifetime is how far back a key's order is searched for.
	orderKeyLifetime = time.Hour
	// searchStartLifetime is how long one search by time is reused, which lengthens orderKeyLifetime by as much.
	searchStartLifetime = 10 * time.Second
	// windowMarginBatches is the length of a window beyond max_unsettled_batches. An envelope then expires no later than
	// any other of the SDK, as witness.FindExpiryBatch requires.
	windowMarginBatches = 15
	// minAdmissionBatches is the least number of a window's uncut batches with which an order is sent in it.
	minAdmissionBatches = 3
	// windowRetryTimeout bounds the repetition of an order that has missed its window.
	windowRetryTimeout = 5 * time.Second
	// keyedNonceBits keeps the nonces below those of the SDKs, so that a cancel in the same batch follows the order.
	keyedNonceBits = 60
)

// searchStart is the first batch of orderKeyLifetime, as of foundAt.
type searchStart struct {
	batch   uint64
	foundAt time.Time
}

func computeWindowBatches(network *client.Network) uint64 {
	return min(network.Parameters.MaxUnsettledBatches+windowMarginBatches, network.Parameters.MaxExpiryBatches)
}

// computeExclusion returns that of the window in which the batch after settledBatch lies.
func computeExclusion(network *client.Network, id, settledBatch uint64) clientcore.Exclusion {
	windowBatches := computeWindowBatches(network)
	expiryBatch := (settledBatch/windowBatches + 1) * windowBatches
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id), expiryBatch))
	return clientcore.Exclusion{Nonce: binary.BigEndian.Uint64(digest[:]) % (1 << keyedNonceBits), ExpiryBatch: expiryBatch}
}

func (s *server) findOrSendOrder(ctx context.Context, operation client.Operation, isCancelled *atomic.Bool) (trading.OrderResult, error) {
	select {
	case <-s.keyedOrders.earlierExpired:
	case <-ctx.Done():
		return trading.OrderResult{}, ctx.Err()
	}
	firstBatch, err := s.findSearchStart(ctx)
	if err != nil {
		return trading.OrderResult{}, err
	}
	sdk, id := s.service.Client, operation.Order.ClientOrderID
	// No order is sent again in a window up to usedBatch. The next search includes minBatch.
	minBatch, usedBatch := s.keyedOrders.expiryBatch.Load(), uint64(0)
	for retryDeadline := (time.Time{}); ; {
		progress, err := s.waitForProgress(ctx, minBatch)
		if err != nil {
			return trading.OrderResult{}, err
		}
		earlier, result, err := s.findKeyedOrder(ctx, id, firstBatch, progress.SettledBatch)
		if err != nil {
			return trading.OrderResult{}, err
		} else if result != nil {
			return s.describeRepetition(ctx, operation.Order, earlier, result)
		}
		exclusion := computeExclusion(sdk.Network(), id, progress.SettledBatch)
		exclusion.IsCancelled = isCancelled
		firstBatch, minBatch = progress.SettledBatch, exclusion.ExpiryBatch
		// A window may be too short for the margin, so the wait for the next one is not repeated.
		isEnding := usedBatch == 0 && exclusion.ExpiryBatch < progress.CutBatch+minAdmissionBatches
		isUsed := exclusion.ExpiryBatch <= usedBatch
		usedBatch = exclusion.ExpiryBatch
		if isEnding || isUsed {
			continue
		}
		attemptTime := time.Now()
		reply, err := s.sendOrder(clientconn.WithExclusion(ctx, exclusion), operation)
		failure, _ := errors.AsType[*client.EnvelopeError](err)
		if failure != nil && failure.Status == client.StatusRefused {
			attemptTime = time.Now() // The wait for earlier requests does not count.
		}
		if retryDeadline.IsZero() {
			retryDeadline = attemptTime.Add(windowRetryTimeout)
		}
		switch {
		case failure != nil && failure.Status == client.StatusNonceReused:
			minBatch = failure.Batch
		case failure != nil && hasMissedWindow(failure) && time.Now().Before(retryDeadline):
		default:
			return reply, err
		}
	}
}

func hasMissedWindow(failure *client.EnvelopeError) bool {
	return failure.Status == client.StatusExpired || failure.Status == client.StatusRefused && errors.Is(failure, clientcore.ErrExclusionExpired)
}

// waitForProgress returns the gateway's progress once minBatch has settled.
func (s *server) waitForProgress(ctx context.Context, minBatch uint64) (*kiwarav1.Progress, error) {
	const pollsPerBatch = 2
	for {
		progress, err := s.service.Client.GetProgress(ctx)
		if err != nil || progress.SettledBatch >= minBatch {
			return progress, err
		}
		select {
		case <-time.After(s.service.Client.Network().ParametersAt(progress.CutBatch).BatchInterval() / pollsPerBatch):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *server) describeRepetition(ctx context.Context, order, earlier client.Order, result *client.Result) (trading.OrderResult, error) {
	// A witness has read result, and the bridge's later reads must include it.
	if err := witness.WaitForBatch(ctx, s.service.Client, result.Batch); err != nil {
		return trading.OrderResult{}, err
	}
	order.ExpiryMS = earlier.ExpiryMS // It is relative to the request's arrival.
	if order != earlier {
		message := fmt.Sprintf("a different order used this key in batch %d", result.Batch)
		return trading.OrderResult{}, &errorReply{status: http.StatusUnprocessableEntity, Code: "idempotency_key_conflict", Message: message}
	}
	return s.service.DescribeOrder(ctx, earlier, result)
}

// limitToBatchTime returns the earlier of now and the last batch's time, because this machine's clock may be ahead.
func (s *server) limitToBatchTime(now time.Time) time.Time {
	if batchTimeMS := s.settlements.lastTimeMS.Load(); batchTimeMS != 0 && batchTimeMS < now.UnixMilli() {
		return time.UnixMilli(batchTimeMS)
	}
	return now
}

// findSearchStart searches by time, because amendments change the batch interval and recoveries skip batches.
func (s *server) findSearchStart(ctx context.Context) (uint64, error) {
	now := time.Now()
	if start := s.keyedOrders.searchStart.Load(); start != nil && now.Sub(start.foundAt) < searchStartLifetime {
		return start.batch, nil
	}
	endTime := s.limitToBatchTime(now)
	batches, err := witness.ReadTwice(ctx, s.keyedOrders.witnesses, func(ctx context.Context, sdk *client.Client) (uint64, error) {
		return sdk.FindBatch(ctx, endTime.Add(-orderKeyLifetime))
	})
	if err != nil {
		return 0, err
	}
	s.keyedOrders.searchStart.Store(&searchStart{slices.Min(batches), now})
	return slices.Min(batches), nil
}

// findKeyedOrder returns a nil result only if no witness has an opening of id from firstBatch to at least lastBatch.
func (s *server) findKeyedOrder(ctx context.Context, id, firstBatch, lastBatch uint64) (client.Order, *client.Result, error) {
	type auction struct {
		order  client.Order
		result *client.Result
	}
	answers, err := witness.ReadTwice(ctx, s.keyedOrders.witnesses, func(ctx context.Context, sdk *client.Client) (found auction, err error) {
		if err := witness.WaitForBatch(ctx, sdk, lastBatch); err != nil {
			return found, err
		}
		found.order, found.result, err = trading.NewService(sdk, s.service.Trader).FindFirstAuction(ctx, id, min(firstBatch, lastBatch))
		return found, err
	})
	if err != nil {
		return client.Order{}, nil, err
	}
	found := answers[max(0, slices.IndexFunc(answers, func(answer auction) bool { return answer.result != nil }))]
	return found.order, found.result, nil
}
