package window

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	modelStep      = 5 * time.Millisecond
	modelBaseDelay = 30 * time.Millisecond
	// maxModelBacklog is the number of chunks that can wait for a window.
	maxModelBacklog = 2048
)

// modelGateway sends one chunk per step.
type modelGateway struct {
	// rate is in units per second.
	rate int
	// maxUnsettled is a correct gateway's own window, and 0 for one that has none.
	maxUnsettled, unsettledSize int
	// isWithheld keeps its accepted chunks out of the cuts, as a gap in its chain does.
	isWithheld    bool
	waiting, pool []modelChunk

	settledSize int
	// maxWait is the longest time before a chunk's acceptance, and maxDelay that before its settlement.
	maxWait, maxDelay time.Duration
}

type modelChunk struct {
	gateway, size int
	sentAt        time.Duration
}

type modelBatch struct {
	chunks    []modelChunk
	settlesAt time.Duration
}

// model settles the batches one after another, at capacity units per second plus baseDelay.
type model struct {
	*Set
	interval, now, busyUntil, baseDelay time.Duration
	capacity                            int
	senders                             []*modelGateway
	unsettled                           []modelBatch
	cutBatch                            uint64
}

// runModels calls script for slow and fast matchers, with short and long batches.
func runModels(t *testing.T, script func(t *testing.T, m *model)) {
	for _, intervalMS := range []int{50, 200} {
		for _, capacity := range []int{20_000, 1_000_000} {
			t.Run(fmt.Sprintf("%d ms/%d per second", intervalMS, capacity), func(t *testing.T) {
				genesis := protocoltest.NewGenesis()
				genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealMode = intervalMS, protocol.RevealEscrow
				m := &model{interval: genesis.Parameters.BatchInterval(), baseDelay: modelBaseDelay, capacity: capacity, senders: []*modelGateway{{}, {}}}
				m.Set = NewSet(protocoltest.NewNetwork(genesis), func() time.Duration { return m.now })
				script(t, m)
			})
		}
	}
}

// setCorrectRate gives the first gateway a part of the capacity, and the window of a correct gateway at that rate.
func (m *model) setCorrectRate(percent int) *modelGateway {
	correct := m.senders[0]
	correct.rate = m.capacity * percent / 100
	correct.maxUnsettled = int(float64(correct.rate) * (m.interval + m.baseDelay + flow.ComputeTargetDelay(&m.network.Parameters)).Seconds())
	return correct
}

// run resets the gateways' statistics, and then advances the time.
func (m *model) run(duration time.Duration) {
	for _, g := range m.senders {
		g.settledSize, g.maxWait, g.maxDelay = 0, 0, 0
	}
	for endsAt := m.now + duration; m.now < endsAt; {
		m.now += modelStep
		m.settleBatches()
		for index := range m.senders {
			m.sendChunks(index)
		}
		if m.now%m.interval == 0 && len(m.unsettled) < int(2*time.Second/m.interval) {
			m.cutChunks()
		}
	}
}

func (m *model) sendChunks(index int) {
	g := m.senders[index]
	for size := int(float64(g.rate) * modelStep.Seconds()); size > 0 && len(g.waiting) < maxModelBacklog; size -= protocol.MaxChunkEnvelopes {
		if g.maxUnsettled == 0 || g.unsettledSize < g.maxUnsettled {
			g.waiting = append(g.waiting, modelChunk{index, min(size, protocol.MaxChunkEnvelopes), m.now})
			g.unsettledSize += min(size, protocol.MaxChunkEnvelopes)
		}
	}
	for ; len(g.waiting) > 0 && m.CanAccept(index, 0); g.waiting = g.waiting[1:] {
		m.RecordAccepted(index, g.waiting[0].size)
		g.pool, g.maxWait = append(g.pool, g.waiting[0]), max(g.maxWait, m.now-g.waiting[0].sentAt)
	}
	m.SetBacklog(index, false, 0)
	if len(g.waiting) > 0 {
		m.SetBacklog(index, true, g.waiting[0].sentAt)
	}
}

func (m *model) cutChunks() {
	var listed []sequencer.Reference
	for index, g := range m.senders {
		for position := 0; position < min(len(g.pool), maxModelBacklog) && !g.isWithheld; position++ {
			listed = append(listed, sequencer.Reference{ChunkHeader: protocol.ChunkHeader{Gateway: uint16(index)}, Size: g.pool[position].size})
		}
	}
	listed = m.LimitReport(listed)
	batch := modelBatch{}
	m.busyUntil = max(m.busyUntil, m.now)
	for _, chunk := range listed {
		g := m.senders[chunk.Gateway]
		batch.chunks, g.pool = append(batch.chunks, g.pool[0]), g.pool[1:]
		m.busyUntil += time.Duration(chunk.Size) * time.Second / time.Duration(m.capacity)
	}
	batch.settlesAt = m.busyUntil + m.baseDelay
	m.unsettled = append(m.unsettled, batch)
	m.cutBatch++
	m.RecordCut(m.cutBatch, listed)
}

func (m *model) settleBatches() {
	for ; len(m.unsettled) > 0 && m.unsettled[0].settlesAt <= m.now; m.unsettled = m.unsettled[1:] {
		for _, chunk := range m.unsettled[0].chunks {
			g := m.senders[chunk.gateway]
			g.settledSize, g.unsettledSize, g.maxDelay = g.settledSize+chunk.size, g.unsettledSize-chunk.size, max(g.maxDelay, m.now-chunk.sentAt)
		}
	}
	m.RecordSettlement(m.cutBatch - uint64(len(m.unsettled)))
}

func TestFloodGetsOnlyTheCapacityThatIsLeft(t *testing.T) {
	runModels(t, func(t *testing.T, m *model) {
		correct, flooder := m.setCorrectRate(30), m.senders[1]
		m.run(3 * time.Second)
		flooder.rate = 10 * m.capacity
		m.run(5 * time.Second)
		require.Less(t, correct.maxDelay, 1500*time.Millisecond)
		m.run(20 * time.Second)
		require.Less(t, correct.maxDelay, m.interval+300*time.Millisecond)
		require.Zero(t, correct.maxWait)
		require.InEpsilon(t, 20*correct.rate, correct.settledSize, 0.02)
		require.Greater(t, flooder.settledSize, m.capacity, "the flooder's clients still trade")
		require.Equal(t, []int{1}, m.ListLimitedGateways())

		flooder.rate, flooder.waiting = m.capacity/5, nil
		m.run(3 * time.Second)
		m.run(time.Second)
		require.Zero(t, flooder.maxWait)
		require.Empty(t, m.ListLimitedGateways())
	})
}

func TestBurstsAndWithheldChainsCauseABoundedDelay(t *testing.T) {
	for name, setPhase := range map[string]func(m *model, isBurst bool){
		"bursts": func(m *model, isBurst bool) {
			m.senders[1].rate, m.senders[1].waiting = m.capacity/2, nil
			if isBurst {
				m.senders[1].rate = 10 * m.capacity
			}
		},
		"withheld chain": func(m *model, isBurst bool) {
			m.senders[1].rate, m.senders[1].isWithheld = 10*m.capacity, !isBurst
		},
	} {
		t.Run(name, func(t *testing.T) {
			runModels(t, func(t *testing.T, m *model) {
				correct := m.setCorrectRate(10)
				for phase := range 12 {
					setPhase(m, phase%2 == 1)
					m.run(time.Duration(1+phase) * time.Second)
					require.Less(t, correct.maxDelay, 2*time.Second, "phase %d", phase)
				}
			})
		})
	}
}

// Each chunk takes the matchers half a second, and the window cannot be smaller than one.
func TestFloodOfExpensiveChunksLeavesMostOfTheTimeFree(t *testing.T) {
	runModels(t, func(t *testing.T, m *model) {
		const duration = 60 * time.Second
		m.capacity = 2 * protocol.MaxChunkEnvelopes
		correct, flooder := m.setCorrectRate(10), m.senders[1]
		flooder.rate = protocol.MaxChunkEnvelopes * int(time.Second/modelStep)
		m.run(15 * time.Second)
		m.run(duration)
		require.Less(t, correct.maxDelay, time.Second)
		require.Less(t, flooder.settledSize, m.capacity*int(duration.Seconds())/5)
	})
}

func TestCorrectGatewayNearCapacityNeverWaits(t *testing.T) {
	runModels(t, func(t *testing.T, m *model) {
		correct := m.setCorrectRate(90)
		m.run(2 * time.Second)
		for _, stall := range []time.Duration{0, 100 * time.Millisecond, 250 * time.Millisecond} {
			m.busyUntil = max(m.busyUntil, m.now) + stall
			m.run(5 * time.Second)
			require.Zero(t, correct.maxWait, "after a stall of %s", stall)
		}
	})
}

func TestOutageDelaysACorrectGatewayOnlyUntilItsBacklogHasSettled(t *testing.T) {
	runModels(t, func(t *testing.T, m *model) {
		correct := m.setCorrectRate(60)
		m.run(3 * time.Second)
		m.busyUntil = m.now + 6*time.Second
		m.run(7 * time.Second)
		m.run(3 * time.Second)
		require.Zero(t, correct.maxWait)
		require.Empty(t, m.ListLimitedGateways())
	})
}

func TestDelayThatTheLoadDoesNotExplainLimitsNoGatewayForLong(t *testing.T) {
	runModels(t, func(t *testing.T, m *model) {
		correct := m.setCorrectRate(50)
		m.run(3 * time.Second)
		m.baseDelay = 800 * time.Millisecond
		m.setCorrectRate(50)
		m.run(7 * time.Second)
		m.run(10 * time.Second)
		require.Zero(t, correct.maxWait)
		require.InEpsilon(t, 10*correct.rate, correct.settledSize, 0.05)
	})
}
