package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const shortBatchInterval = 50 * time.Millisecond

// newShortenedIntervalHarness returns a harness in which an amendment to shortBatchInterval has taken effect.
func newShortenedIntervalHarness(t *testing.T) *harness {
	h := newThreeNodeHarness(t, 3)
	protocoltest.Amend(h.Network, 5, protocol.SetParameters("batch_interval_ms", "50"))
	h.settleBatches(5, recoveryTimeout)
	return h
}

// getStatusWithAHungDisk blocks every queue, certifies as many batches as the matchers may without a settlement, and waits for recoveryTimeout.
func (h *harness) getStatusWithAHungDisk() node.Status {
	require.True(h.t, h.nodes[0].Status().Ready)
	h.queueDelay = time.Hour
	h.publishBatches(int(h.Network.Parameters.MaxUnsettledBatches))
	h.RunFor(recoveryTimeout)
	status := h.nodes[0].Status()
	require.Equal(h.t, status.Batch+h.Network.Parameters.MaxUnsettledBatches, status.Details.(Details).CertifiedBatch)
	return status
}

// A node whose hung disk stops settlement is not ready, whatever the batch interval.
func TestNodeWithAHungDiskIsNotReadyAfterTheIntervalIsShortened(t *testing.T) {
	t.Parallel()
	require.False(t, newThreeNodeHarness(t, 8).getStatusWithAHungDisk().Ready, "with the default interval")
	status := newShortenedIntervalHarness(t).getStatusWithAHungDisk()
	knownissue.ExpectFailure(t, 3012, func(t testing.TB) { require.False(t, status.Ready) })
}

// readSecondPage reads the last batch, and reads it again after 2.5 s of batches at shortBatchInterval.
func (h *harness) readSecondPage() error {
	pageBatch := uint64(len(h.Entries))
	readPage := func(done func(ledgerrpc.Trader, error)) { h.client.Reader.ReadTrader(pageBatch, 1, done) }
	_, err := awaitRead(h, readPage)
	require.NoError(h.t, err)
	for range 50 {
		h.publishBatch(h.GenerateBatch())
		h.RunFor(shortBatchInterval)
	}
	require.True(h.t, h.isSettled())
	_, err = awaitRead(h, readPage)
	return err
}

// The batch of a paged read stays readable for about 5 s, whether the genesis or an amendment sets the interval.
func TestPageStaysReadableAfterTheIntervalIsShortened(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS = int(shortBatchInterval.Milliseconds())
	h := newHarnessWithGenesis(t, genesis)
	h.settleBatches(8, recoveryTimeout)
	require.NoError(t, h.readSecondPage(), "with the interval in the genesis")

	err := newShortenedIntervalHarness(t).readSecondPage()
	knownissue.ExpectFailure(t, 3013, func(t testing.TB) { require.NoError(t, err) })
}
