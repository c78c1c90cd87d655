package capacity

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

type recordingEnvironment struct {
	node.Environment
	advertised map[int]uint64
}

func (e recordingEnvironment) Send(to node.ID, message node.Message) {
	e.advertised[to.Index] = binary.BigEndian.Uint64(message.Payload)
}

func TestEstimateFollowsTheFastestRecentLargeBatch(t *testing.T) {
	environment := recordingEnvironment{advertised: map[int]uint64{}}
	advertiser, batch := NewAdvertiser(environment, protocoltest.NewFixtureNetwork()), uint64(0)
	clearBatch := func(units int, busyTime time.Duration) {
		batch++
		advertiser.RecordCut(&verdict.Cut{Header: protocol.CutHeader{Batch: batch}, Chunks: []*verdict.CheckedChunk{{Chunk: &protocol.Chunk{}, CreditUnits: units}}})
		advertiser.RecordResult(batch, busyTime)
	}
	clearBatch(100, time.Second)
	require.Empty(t, environment.advertised)
	clearBatch(250_000, time.Second/16)
	for range sampleCount {
		clearBatch(250_000, time.Second/4)
	}
	require.Equal(t, map[int]uint64{0: 800_000, 1: 800_000}, environment.advertised)
	clearBatch(250_000, time.Second/4)
	require.Equal(t, map[int]uint64{0: 200_000, 1: 200_000}, environment.advertised)
}

type loadEnvironment struct {
	node.Environment
	isBusy bool
}

func (e *loadEnvironment) Send(_ node.ID, message node.Message) { e.isBusy = message.Payload[16] > 0 }

func TestLargeCutsOnABusyMachineMakeTheMatcherBusy(t *testing.T) {
	environment := &loadEnvironment{}
	advertiser := NewAdvertiser(environment, protocoltest.NewFixtureNetwork())
	advertiser.unitsPerSecond = slices.Repeat([]float64{5e6}, sampleCount)
	for batch, step := range []struct {
		units       int
		epoch       uint32
		utilization float64
		isBusy      bool
	}{
		{100_000, 1, 1, false}, {500_000, 1, 0.6, false}, {250_000, 1, 0.8, true}, {250_000, 1, 0.6, true}, {250_000, 1, 0.4, false},
		{100_000, 1, 1, false}, {900_000, 0, 1, true},
	} {
		advertiser.MeasureCPUUtilization = func() float64 { return step.utilization }
		header := protocol.CutHeader{Batch: uint64(batch), Epoch: step.epoch}
		advertiser.RecordCut(&verdict.Cut{Header: header, Chunks: []*verdict.CheckedChunk{{Chunk: &protocol.Chunk{}, CreditUnits: step.units}}})
		require.Equal(t, step.isBusy, environment.isBusy, "batch %d", batch)
		advertiser.RecordResult(header.Batch, time.Duration(step.units)*200*time.Nanosecond)
	}
}
