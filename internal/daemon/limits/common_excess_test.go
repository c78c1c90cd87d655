package limits

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	peakPartBytes, peakPartsPerBatch   = 256 * kiB, 7
	peakCheckBytes, peakChecksPerBatch = 300, 100
)

// sendPeakBatches sends what a correct matcher does at 250,000 envelopes/s, and returns the longest delay of a batch.
func (r *receiver) sendPeakBatches(from node.ID, batchCount int) (maxDelay time.Duration) {
	startTime := time.Now()
	for batch := range batchCount {
		cutTime := startTime.Add(time.Duration(batch) * r.getInterval())
		time.Sleep(time.Until(cutTime))
		for range peakChecksPerBatch {
			r.admit(from, peers.KindSignatureCheck, peakCheckBytes)
		}
		for range peakPartsPerBatch {
			r.admit(from, peers.KindShares, peakPartBytes)
		}
		maxDelay = max(maxDelay, time.Since(cutTime))
	}
	return maxDelay
}

// Bug 3301: the receiver expects nothing, as when its disk is full, or it defers or never gets the chunks.
func TestMessagesOfUnseenChunksFormNoBacklog(t *testing.T) {
	for _, senderCount := range []int{4, 6} {
		runReceiver(t, node.RoleMatcher, func(r *receiver) {
			maxDelays := make([]time.Duration, senderCount)
			var senders sync.WaitGroup
			for index := range senderCount {
				senders.Go(func() { maxDelays[index] = r.sendPeakBatches(node.Matcher(index), 100) })
			}
			senders.Wait()
			for index, maxDelay := range maxDelays {
				require.Less(t, maxDelay, r.getInterval(), "matcher %d of %d", index, senderCount)
			}
		})
	}
}

func TestTwoFloodersGainOnlyWhatACorrectMatcherSends(t *testing.T) {
	const batchCount, flooderCount = 100, 2
	rate := NewTable(new(protocol.DefaultParameters()))[Route{node.RoleMatcher, node.RoleMatcher, peers.KindShares}].Rate
	ownBytes := (batchCount+burstIntervals)*rate.Bytes + peakPartBytes
	for correctCount, gainedBytes := range map[int]int{0: 0, 4: (batchCount + 1) * peakPartsPerBatch * peakPartBytes} {
		runReceiver(t, node.RoleMatcher, func(r *receiver) {
			var frameCounts [flooderCount]int
			var senders sync.WaitGroup
			for index := range flooderCount {
				senders.Go(func() { frameCounts[index] = r.flood(node.Matcher(index), batchCount, peakPartBytes, peers.KindShares) })
			}
			for index := range correctCount {
				senders.Go(func() { r.sendPeakBatches(node.Matcher(flooderCount+index), batchCount) })
			}
			senders.Wait()
			for _, frameCount := range frameCounts {
				require.LessOrEqual(t, frameCount*peakPartBytes, ownBytes+gainedBytes, "beside %d correct senders", correctCount)
			}
		})
	}
}
