package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestShortExpiryFollowsTheLastCutOnAnIdleStream(t *testing.T) {
	for _, expiryBatches := range []uint64{1, 2, 5, 12} {
		h := newHarness(t, Config{ExpiryBatches: expiryBatches, StallTimeout: time.Hour})
		h.advanceTime(9 * h.core.view.getBatchInterval())
		envelope := h.submitOperations(1, newPlaceOrder(1))
		require.Zero(t, envelope.ExpiryBatch, "ExpiryBatches %d", expiryBatches)
		h.answerProgress(startBatch + 9)
		require.Equal(t, startBatch+9+expiryBatches, envelope.ExpiryBatch)
		require.Equal(t, 1, h.countCopies(envelope))
	}
}

func TestExpiryFollowsTheLastCutWhileTheStreamIsBehind(t *testing.T) {
	const elapsedBatches = 40
	for step, needsProbe := range map[uint64]bool{1: true, 10: false} {
		h := newHarness(t, Config{StallTimeout: time.Hour})
		for count := range uint64(elapsedBatches / 10) {
			h.advanceTime(10 * h.core.view.getBatchInterval())
			h.deliverMessages(newSettledBatch(startBatch + (count+1)*step))
		}
		envelope := h.submitOperations(1, newPlaceOrder(1))
		if needsProbe {
			require.Zero(t, envelope.ExpiryBatch)
			h.answerProgress(startBatch + elapsedBatches)
		}
		require.Equal(t, startBatch+elapsedBatches+h.core.config.ExpiryBatches, envelope.ExpiryBatch)
	}
}

func TestLongBatchIntervalDoesNotHoldAnOperationUntilItIsRefused(t *testing.T) {
	network := testNetwork.Clone()
	protocoltest.Amend(network, startBatch+1, protocol.SetParameters("batch_interval_ms", "60000"))
	h := newHarness(t, Config{Network: network, StallTimeout: time.Hour})
	h.core.queue.schedule.cuts.observeAnnouncement(&kiwarav1.NextCut{Batch: startBatch + 1, DeadlineUs: 50e6, IntervalUs: 60e6}, h.now, 0)
	envelope := h.submitOperations(1, newPlaceOrder(1))
	h.advanceTime(deliveryTimeout - time.Second)
	require.Equal(t, 1, h.countCopies(envelope))
}
