package speculation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

// countingExchange counts what a Policy requests.
type countingExchange struct {
	// runCounts is indexed by trader.
	runCounts   [3]int
	resultCount int
}

func (c *countingExchange) SpeculateTraders(_ *protocol.BatchInput, isSelected func(protocol.TraderID) bool) error {
	for id := range c.runCounts {
		if isSelected(protocol.TraderID(id)) {
			c.runCounts[id]++
		}
	}
	return nil
}

func (c *countingExchange) SpeculateResult(*protocol.BatchInput) error {
	c.resultCount++
	return nil
}

func newUnrevealedInput(envelopeCount int) *protocol.BatchInput {
	return &protocol.BatchInput{Envelopes: slices.Repeat([]protocol.BatchEnvelope{{Trader: 1, Verdict: protocol.VerdictAdmitted}}, envelopeCount)}
}

func TestPolicyWaitsForATraderThatHabituallyRevealsLate(t *testing.T) {
	var policy Policy
	// Trader 1 reveals one envelope at once, one late and one never.
	countRuns := func() int {
		input, exchange := newUnrevealedInput(3), &countingExchange{}
		for round := range 6 {
			input.Envelopes[0].Revealed, input.Envelopes[1].Revealed = true, round >= 3
			require.NoError(t, policy.Speculate(exchange, input, getLevel(round == 5)))
		}
		policy.FinishBatch()
		require.Equal(t, 1, exchange.resultCount)
		return exchange.runCounts[1]
	}
	require.Equal(t, 2, countRuns())
	for range burstAverageBatches {
		countRuns()
	}
	require.Equal(t, 1, countRuns())
}

func TestPolicyStopsSpeculatingResultsThatTheCloseInvalidates(t *testing.T) {
	var policy Policy
	exchange := &countingExchange{}
	for range 3 * burstAverageBatches {
		input := newUnrevealedInput(2)
		input.Envelopes[0].Revealed = true
		for round := range 3 {
			require.NoError(t, policy.Speculate(exchange, input, getLevel(round == 2)))
		}
		input.Envelopes[1].Revealed = true
		policy.FinishBatch()
	}
	require.Less(t, exchange.resultCount, burstAverageBatches)
}

func TestManyLateRevealsRepeatOnlyTheirTraderAFewTimes(t *testing.T) {
	const lateCount = 10
	var policy Policy
	input, exchange := newUnrevealedInput(lateCount+1), &countingExchange{}
	input.Envelopes = append(input.Envelopes, protocol.BatchEnvelope{Trader: 2, Verdict: protocol.VerdictAdmitted, SizeClass: 8, Revealed: true})
	for round := range 2 * lateCount {
		input.Envelopes[round/2].Revealed = true
		require.NoError(t, policy.Speculate(exchange, input, getLevel(round >= lateCount)))
	}
	require.Equal(t, []int{maxEarlyRuns, 1}, exchange.runCounts[1:])
	require.Equal(t, 1, exchange.resultCount)
}

func TestResultWaitsForMostOfTheWeight(t *testing.T) {
	var policy Policy
	exchange := &countingExchange{}
	require.NoError(t, policy.Speculate(exchange, newUnrevealedInput(1), 1))
	require.Equal(t, &countingExchange{runCounts: [3]int{1, 0, 1}}, exchange)
}

func getLevel(isResultDue bool) int {
	if isResultDue {
		return 1
	}
	return 0
}
