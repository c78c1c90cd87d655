package loadgen

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
)

func TestGeneratorsDivideTheTraders(t *testing.T) {
	load := workload.New("test", workload.Phase{DurationSeconds: 1})
	load.Connections = 7
	connectionCounts := make([]int, load.Traders+1)
	for index := range 3 {
		for _, connection := range newGenerator(Options{Workload: load, Index: index, Count: 3}).connections {
			for _, credential := range connection.credentials {
				connectionCounts[credential.ID]++
			}
		}
	}
	for trader, count := range connectionCounts {
		require.Equal(t, 1, count, "trader %d", trader)
	}
}

func TestConnectionsOfOneGatewayFailOverEvenly(t *testing.T) {
	network := &protocol.Network{}
	network.Gateways = make([]protocol.Member, 4)
	load := workload.New("test")
	load.Connections = 24
	secondChoiceCounts := map[int]int{}
	for _, connection := range newGenerator(Options{Workload: load, Network: network, Count: 1}).connections[:load.Connections] {
		gateways := connection.listGateways()
		require.ElementsMatch(t, []int{0, 1, 2, 3}, gateways)
		if gateways[0] == 1 {
			secondChoiceCounts[gateways[1]]++
		}
	}
	require.Equal(t, map[int]int{0: 2, 2: 2, 3: 2}, secondChoiceCounts)
}

func TestBehaviorsFollowTheShares(t *testing.T) {
	const envelopeCount = 100_000
	load := workload.New("test")
	load.WithheldShare, load.LateRevealShare, load.DuplicateShare, load.InvalidShare = 0.05, 0.1, 0.2, 0.09
	generator := newGenerator(Options{Workload: load, Count: 1})
	shares := map[history.Behavior]float64{}
	for nonce := range uint64(envelopeCount) {
		shares[generator.chooseBehavior(traderfault.EnvelopeKey{Nonce: nonce << 10})] += 1.0 / envelopeCount
	}
	require.InDeltaMapValues(t, map[history.Behavior]float64{
		history.BehaviorHonest: 0.59, history.BehaviorWithheld: 0.05, history.BehaviorLateReveal: 0.1,
		history.BehaviorDuplicated: 0.2, history.BehaviorBadSignature: 0.03, history.BehaviorBadReveal: 0.03,
	}, shares, 0.004)
}

func TestOpenReadKeepsTheHistoryIncomplete(t *testing.T) {
	records := newRecorder()
	takeSegment := func() *history.Segment {
		taken := records.takeSegment(20)
		segment, err := history.DecodeSegment(slices.Concat(taken.Blocks...))
		require.NoError(t, err)
		segment.CompleteThrough = taken.CompleteThrough
		return segment
	}
	read := &history.Read{MinBatch: 12, Batch: 12}
	records.openRead(read)
	require.Equal(t, &history.Segment{CompleteThrough: 11}, takeSegment())
	records.addRecord(read.Append)
	records.closeRead(read)
	require.Equal(t, &history.Segment{Reads: []history.Read{*read}, CompleteThrough: 19}, takeSegment())
	require.Empty(t, takeSegment().Reads)
}

func TestDelayedWatcherKeepsTheHistoryIncomplete(t *testing.T) {
	generator := newGenerator(Options{Workload: workload.New("test"), Count: 1})
	for _, connection := range generator.connections {
		connection.seenBatch.Store(20)
	}
	generator.streams[0].seenBatch.Store(12)
	require.EqualValues(t, 11, generator.TakeHistory().CompleteThrough)
}

func TestColdTraderHasItsOwnConnectionAndNoIndexRepeats(t *testing.T) {
	const generatorCount = 3
	for _, share := range []float64{0.25, 1} {
		load := workload.New("test", workload.Phase{DurationSeconds: 1})
		load.Connections, load.ColdTraderShare, load.MarketDataSubscribers = 8, share, 10
		var indexes []uint32
		var traders []protocol.TraderID
		var coldCount, subscriberCount int
		for index := range generatorCount {
			generator := newGenerator(Options{Workload: load, Index: index, Count: generatorCount})
			for _, connection := range slices.Concat(generator.connections, generator.coldConnections) {
				indexes = append(indexes, connection.index)
				for _, credential := range connection.credentials {
					traders = append(traders, credential.ID)
					require.Equal(t, load.IsCold(credential.ID), connection.cold != nil)
				}
			}
			for _, stream := range generator.streams {
				indexes = append(indexes, stream.index)
				if !stream.isObserver {
					subscriberCount++
				}
			}
			coldCount += len(generator.coldConnections)
		}
		require.InDelta(t, share*float64(load.Traders), coldCount, 2)
		require.Equal(t, load.MarketDataSubscribers, subscriberCount)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(indexes))), len(indexes))
		require.Len(t, traders, load.Traders+1)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(traders))), load.Traders+1)
	}
}
