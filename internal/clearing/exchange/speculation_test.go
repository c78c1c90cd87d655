package exchange

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

// speculateRandomly calls Speculate with reveals that are added and withdrawn, and then restores those of input.
func speculateRandomly(t *testing.T, e *Exchange, input *protocol.BatchInput, random *rand.Rand) {
	final := slices.Clone(input.Envelopes)
	for range random.IntN(6) {
		wrongShare, wrongTraders := []float64{0, 0.05, 0.5, 1}[random.IntN(4)], random.Uint32()&random.Uint32()
		for i := range input.Envelopes {
			isWrong := wrongTraders>>final[i].Trader&1 == 1 && random.Float64() < wrongShare
			input.Envelopes[i].Revealed = final[i].Revealed != isWrong
		}
		for range 1 + random.IntN(2) {
			require.NoError(t, e.Speculate(input, random.IntN(3) == 0))
		}
	}
	copy(input.Envelopes, final)
}

func TestSpeculationChangesNoResultOrSnapshot(t *testing.T) {
	reusedCount, rebuiltCount := 0, 0
	for seed := range uint64(80) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, h := rand.New(rand.NewPCG(seed, 2)), newScarceHarness(t, seed)
			replica := New(h.genesis, h.exchange.network)
			if seed%4 == 0 {
				h.exchange.balanceCount, replica.balanceCount = 2*baseBalanceLimit, 2*baseBalanceLimit
			}
			for range 25 {
				h.submitRandomBatch(random)
				input := h.takeInput()
				expected, err := h.exchange.ApplyBatch(input)
				require.NoError(t, err)

				speculateRandomly(t, replica, input, random)
				speculated := replica.batch.result
				result, err := replica.ApplyBatch(input)
				require.NoError(t, err)
				require.Equal(t, expected, result)
				require.Equal(t, h.exchange.Snapshot().Append(nil), replica.Snapshot().Append(nil))
				for id := range replica.traders {
					require.Equal(t, h.exchange.traders[id].balances.holdings, replica.traders[id].balances.holdings, "a snapshot has no reservations")
					require.Equal(t, h.exchange.traders[id].balances.emptyCount, replica.traders[id].balances.emptyCount)
				}
				if speculated == result {
					reusedCount++
				} else if speculated != nil {
					rebuiltCount++
				}
			}
		})
	}
	require.Greater(t, min(reusedCount, rebuiltCount), 50)
}

// clearWithLateReveal clears a batch in which trader 1 reveals one envelope at once, one late and one never. It
// returns how often step 1 ran for that trader.
func (h *harness) clearWithLateReveal() int {
	h.submit(1, cancelOrder(1))
	h.submit(1, cancelOrder(2)).Revealed = false
	h.submit(1, cancelOrder(3)).Revealed = false
	input := h.takeInput()
	for round := range 6 {
		input.Envelopes[1].Revealed = round >= 3
		require.NoError(h.t, h.exchange.Speculate(input, round == 5))
	}
	speculated := h.exchange.batch.result
	result, err := h.exchange.ApplyBatch(input)
	require.NoError(h.t, err)
	require.Same(h.t, speculated, result)
	return h.countRuns(1)
}

func TestSpeculationWaitsForATraderThatHabituallyRevealsLate(t *testing.T) {
	h := newHarness(t)
	require.Equal(t, 2, h.clearWithLateReveal())
	for range burstAverageBatches {
		h.clearWithLateReveal()
	}
	require.Equal(t, 1, h.clearWithLateReveal())
}

func TestManyLateRevealsRepeatOnlyTheirTraderAFewTimes(t *testing.T) {
	const lateCount = 10
	h := newHarness(t)
	for range lateCount + 1 {
		h.submit(1, cancelOrder(1)).Revealed = false
	}
	h.submit(2, slices.Repeat([]protocol.Operation{cancelOrder(1)}, 256)...)
	input := h.takeInput()
	for round := range 2 * lateCount {
		input.Envelopes[round/2].Revealed = true
		require.NoError(t, h.exchange.Speculate(input, true))
		require.Equal(t, 257, h.exchange.batch.result.OperationCount, "the result is speculated once")
	}
	result, err := h.exchange.ApplyBatch(input)
	require.NoError(t, err)
	require.Equal(t, 256+lateCount, result.OperationCount)
	require.EqualValues(t, maxEarlyRuns+1, h.countRuns(1))
	require.EqualValues(t, 1, h.countRuns(2))
}

func TestRunningBatchIsNotObservable(t *testing.T) {
	h := newHarness(t)
	h.submit(1, placeOrder(1, 2, buy, 1, 100))
	require.ErrorContains(t, h.exchange.Commit(), "no computed result")
	require.NoError(t, h.exchange.Speculate(h.takeInput(), true))

	require.Zero(t, h.exchange.Header())
	require.Panics(t, func() { h.exchange.Snapshot() })
	require.ErrorContains(t, h.exchange.Commit(), "no computed result")
	_, err := h.exchange.ApplyBatch(&protocol.BatchInput{Batch: 2})
	require.ErrorContains(t, err, "batch 1 is not committed")
}

// countRuns returns how often step 1 ran for id in the last batch.
func (h *harness) countRuns(id protocol.TraderID) int {
	for _, task := range h.exchange.getTraderTasks() {
		if index := slices.IndexFunc(task.participants, func(p participant) bool { return p.id == id }); index >= 0 {
			return int(task.participants[index].runCount)
		}
	}
	return 0
}
