package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/assembly"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// pushedSliceBytes is too large to be attached to a certificate.
const pushedSliceBytes = 1 << 20

// enlargeSlice certifies entry with more than sliceBytes of outcomes as the slice of shard 0.
func (h *harness) enlargeSlice(entry *ledgerrpc.Entry, sliceBytes int) *ledgerrpc.Entry {
	outcome := protocol.Record{Kind: protocol.RecordOutcome, Outcome: protocol.Outcome{Status: protocol.OutcomeUnrevealed}}
	record, shardSlices := outcome.Append(nil), ledgertest.ListSlices(entry)
	shardSlices[0] = protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 4, slices.Repeat(record, sliceBytes/len(record)+1))
	return ledgertest.CertifyResult(h.Network, entry.Certificate.Header, shardSlices)
}

// generateLargeBatch may be followed only by other large batches, because it drops the records of shard 0.
func (h *harness) generateLargeBatch(sliceBytes int) *ledgerrpc.Entry {
	entry := h.GenerateBatch()
	if entry.Batch() > 1 {
		entry.Certificate.Header.Previous = h.Entries[entry.Batch()-2].Certificate.Header.Digest(h.Network)
	}
	entry = h.enlargeSlice(entry, sliceBytes)
	h.Entries[entry.Batch()-1] = entry
	return entry
}

// countLargeTransfers counts the copies of shard 0 that matchers send. Each takes delay.
func (h *harness) countLargeTransfers(delay time.Duration) *int {
	count := new(int)
	h.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From.Role == node.RoleMatcher && len(packet.Payload) > pushedSliceBytes {
			packet.Delay = delay
			*count++
		}
		return true
	}
	return count
}

func TestPushInTransitIsNotFetchedAgain(t *testing.T) {
	h := newHarness(t)
	for _, delay := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond} {
		transferCount := h.countLargeTransfers(delay)
		h.publishBatch(h.generateLargeBatch(pushedSliceBytes))
		h.RunFor(delay + promptTimeout)
		require.True(t, h.isSettled())
		require.Equal(t, h.Network.Parameters.ReplicaCount, *transferCount)
	}
}

func TestSlowMatchersDelayNothingAndPushNoDuplicate(t *testing.T) {
	h := newHarness(t)
	entry, transferCount := h.generateLargeBatch(pushedSliceBytes), h.countLargeTransfers(time.Millisecond)
	for _, matchers := range [][]int{{2, 3, 4, 5, 6}, {0, 1}} {
		for _, matcher := range matchers {
			h.feeds[matcher].AddCertificate(entry.Certificate)
			h.addResult(matcher, entry)
		}
		h.RunFor(promptTimeout)
		require.True(t, h.isSettled())
	}
	require.Equal(t, h.Network.Parameters.ReplicaCount, *transferCount)
}

func TestTwoMatchersThatOfferAndSendNoSlicesAreReplaced(t *testing.T) {
	h := newHarness(t)
	h.Intercept = func(packet *nodetest.Packet) bool {
		return len(packet.Payload) < pushedSliceBytes || (packet.From != node.Matcher(0) && packet.From != node.Matcher(1))
	}
	h.publishBatch(h.generateLargeBatch(pushedSliceBytes))
	require.True(t, h.RunUntil(2*assembly.MatcherFetchTimeout+promptTimeout, h.isSettled))
}

func TestNodesLeaveMatchersWhosePushesAreAlwaysLate(t *testing.T) {
	h := newHarness(t)
	fetchCount := 0
	h.Intercept = func(packet *nodetest.Packet) bool {
		if fetch, err := ledgerrpc.DecodeFetch(packet.Payload); packet.Kind == ledgerrpc.KindFetch && err == nil && len(fetch.Shards) > 0 {
			fetchCount++
		}
		return packet.From != node.Matcher(0) && packet.From != node.Matcher(1)
	}
	countFetches := func() int {
		fetchCount = 0
		for range 10 {
			h.publishBatch(h.generateLargeBatch(pushedSliceBytes / 16))
			h.RunFor(batchInterval)
			require.True(t, h.isSettled())
		}
		return fetchCount
	}
	require.NotZero(t, countFetches())
	require.Zero(t, countFetches())
}

func TestSmallSlicesNeedNoFetchWithTwoSilentMatchers(t *testing.T) {
	h := newHarness(t)
	h.Intercept = func(packet *nodetest.Packet) bool {
		require.NotEqual(t, ledgerrpc.KindFetch, packet.Kind)
		return packet.From != node.Matcher(0) && packet.From != node.Matcher(1)
	}
	h.settleBatches(3, promptTimeout)
}
