package limits

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// TestEveryRowBoundsTheBytesOfANewPeer covers what TestEveryRowBoundsAFlood omits: the start
// allowance, sizes below MaxBytes, a matcher's total, and whether a frame is read or discarded.
func TestEveryRowBoundsTheBytesOfANewPeer(t *testing.T) {
	const intervalCount = 10
	for route, row := range NewTable(new(protocol.DefaultParameters())) {
		bytesPerInterval := row.Rate.Bytes
		if route.From == node.RoleMatcher && row.Push == nil {
			bytesPerInterval = min(bytesPerInterval, MatcherRate.Bytes)
		}
		for byteCount := row.MaxBytes; byteCount > 0; byteCount /= 16 {
			runReceiver(t, route.To, func(r *receiver) {
				ctx, cancel := context.WithTimeout(r.t.Context(), intervalCount*r.getInterval())
				defer cancel()
				readBytes, discardedBytes := 0, 0
				for ctx.Err() == nil {
					switch shouldRead, err := r.AdmitFrame(ctx, node.ID{Role: route.From}, route.Kind, byteCount); {
					case shouldRead:
						readBytes += byteCount
					case err == nil:
						discardedBytes += byteCount
					}
				}
				maxReadBytes := (intervalCount + burstIntervals) * bytesPerInterval
				if byteCount <= SmallMessageBytes {
					maxReadBytes = (intervalCount + burstIntervals + 1) * row.Rate.Count * byteCount
				}
				require.LessOrEqual(t, readBytes, maxReadBytes, "%+v with %d bytes", route, byteCount)
				require.LessOrEqual(t, discardedBytes, staleResponseBytes+(intervalCount+burstIntervals)*DiscardRate.Bytes, "%+v with %d bytes", route, byteCount)
			})
		}
	}
}

// An allowance for any other kind is a guess, so no excess of one may delay a vote.
func TestExcessOfAnotherKindDelaysNoVote(t *testing.T) {
	for route, row := range NewTable(new(protocol.DefaultParameters())) {
		if route.From != node.RoleMatcher || route.To != node.RoleMatcher || route.isVote() {
			continue
		}
		for byteCount, kinds := range map[int][]node.Kind{1: {route.Kind, peers.KindChunkRequest, peers.KindVectorRequest}, row.MaxBytes: {route.Kind}} {
			runReceiver(t, node.RoleMatcher, func(r *receiver) {
				var lane sync.WaitGroup
				lane.Go(func() { r.flood(node.Matcher(0), 2*burstIntervals, byteCount, kinds...) })
				for range 2 * burstIntervals {
					synctest.Wait()
					for _, kind := range voteKinds {
						r.requireReadAtOnce(node.Matcher(0), kind, min(2*SmallMessageBytes, r.rows[r.getRoute(node.Matcher(0), kind)].MaxBytes))
					}
					_, heartbeatDelay := r.admit(node.Matcher(0), 0, 0)
					require.Zero(t, heartbeatDelay)
					time.Sleep(r.getInterval())
				}
				lane.Wait()
			})
		}
	}
}

func TestVotesAndOtherKindsTogetherStayWithinTheTotal(t *testing.T) {
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		const intervalCount = 100
		var lane sync.WaitGroup
		var otherCount int
		lane.Go(func() {
			otherCount = r.flood(node.Matcher(0), intervalCount, 1, peers.KindChunkRequest, peers.KindVectorRequest)
		})
		voteCount := r.flood(node.Matcher(0), intervalCount, 1, peers.KindConsensus, peers.KindConsensus, peers.KindConsensus, peers.KindAttestation)
		lane.Wait()
		require.LessOrEqual(t, voteCount+otherCount, (intervalCount+2*burstIntervals)*MatcherRate.Count)
	})
}

// The limits let a matcher catch up, and the receiver cannot tell whether it needs to. On a core
// that normal operation nearly fills, the difference delays settlement.
func TestFloodingMatcherCausesNoMoreWorkThanACurrentOne(t *testing.T) {
	const intervalCount, currentMessagesPerBatch, chunkBytesPerInterval = 100, 25, 32 * kiB
	var messageCount, servedBytes int
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		messageCount = r.flood(node.Matcher(0), intervalCount, 1, peers.KindConsensus, peers.KindChunkRequest, peers.KindVectorRequest)
	})
	runReceiver(t, node.RoleMatcher, func(r *receiver) {
		r.responseBytes = chunkBytesPerInterval
		for range intervalCount {
			r.RecordChunks(chunkBytesPerInterval)
			require.NoError(t, r.DeliverMessage(r.t.Context(), node.Matcher(0), node.Message{Kind: peers.KindChunkRequest}))
			synctest.Wait()
		}
		servedBytes = r.handledCounts[peers.KindChunkRequest] * r.responseBytes
		time.Sleep(2 * maxRequestAge)
	})
	knownissue.ExpectFailure(t, 413, func(t testing.TB) {
		assert.LessOrEqual(t, messageCount, (intervalCount+burstIntervals)*currentMessagesPerBatch, "messages")
		assert.LessOrEqual(t, servedBytes, intervalCount*chunkBytesPerInterval/2, "served bytes of chunks that a current matcher gets from their gateways")
	})
}
