package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

func TestDueTimesListWhatAScanFinds(t *testing.T) {
	var times DueTimes
	random := rand.New(rand.NewPCG(1, 2))
	for timeMS := range int64(500) {
		for range 3 {
			times.addTrader()
		}
		traderCount := len(times.timesMS)
		times.SetTime(protocol.TraderID(random.IntN(traderCount)), timeMS+random.Int64N(20))
		var expected []protocol.TraderID
		for id := range protocol.TraderID(traderCount) {
			if times.GetTime(id) <= timeMS {
				expected = append(expected, id)
			}
		}
		middle := random.IntN(traderCount + 1)
		require.Equal(t, expected, times.AppendDue(times.AppendDue(nil, 0, middle, timeMS), middle, traderCount, timeMS))
		for _, id := range expected {
			if random.IntN(2) == 0 {
				times.SetTime(id, portfolio.NoDeadlineMS)
			}
		}
	}
}

func TestBlockWithoutADueTraderIsSkippedAgain(t *testing.T) {
	var times DueTimes
	times.addTrader()
	times.SetTime(0, 5)
	times.SetTime(0, 50)
	require.Empty(t, times.AppendDue(nil, 0, 1, 10))
	require.EqualValues(t, []int64{50}, times.blockTimesMS)
}
