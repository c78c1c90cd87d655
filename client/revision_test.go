package client

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// compareConversions requires that clearing and ParseOrder convert alike the decimals of count steps, and those near them.
// It returns the number of decimals that they accepted.
func compareConversions(t *testing.T, baseDecimals, quoteDecimals uint8, lotUnits, tickUnits, count int64, other Decimal) (acceptedCount int) {
	catalog, err := NewCatalog(&kiwarav1.Catalog{
		Assets:      []*kiwarav1.Asset{{Decimals: uint32(quoteDecimals)}, {Decimals: uint32(baseDecimals)}},
		Instruments: []*kiwarav1.Instrument{{Symbol: "A", Base: 1, LotUnits: lotUnits, TickUnits: tickUnits}},
	})
	if err != nil {
		return 0
	}
	instrument := catalog.Instruments[0]
	lot, tick := market.NewSteps((*protocol.Instrument)(&instrument.InstrumentDefinition), []protocol.Asset{{Decimals: quoteDecimals}, {Decimals: baseDecimals}})
	for clearingStep, clientStep := range map[*market.Step]*step{&lot: &instrument.lot, &tick: &instrument.tick} {
		near, _ := ParseDecimal(clientStep.format(count))
		for _, value := range []Decimal{
			other, near, {Mantissa: near.Mantissa + 1, Scale: near.Scale}, {Mantissa: near.Mantissa - 1, Scale: near.Scale},
			{Mantissa: near.Mantissa * 10, Scale: near.Scale + 1}, {Mantissa: near.Mantissa*10 + 3, Scale: near.Scale + 1}, {Mantissa: near.Mantissa / 10, Scale: near.Scale - 1},
		} {
			expected, err := clientStep.parse(value.String())
			require.Equal(t, expected, clearingStep.ConvertDecimal(value), "%s in steps of %s: %v", value, clientStep.size, err)
			if err == nil {
				acceptedCount++
			}
		}
	}
	return acceptedCount
}

func TestClearingConvertsDecimalsAsParseOrderDoes(t *testing.T) {
	t.Parallel()
	random, acceptedCount := rand.New(rand.NewPCG(1, 0)), 0
	drawUnits := func() int64 {
		if random.IntN(2) == 0 {
			return []int64{1, 3, 5, 7, 10, 100, 3 << 10, 1_000_000}[random.IntN(8)]
		}
		return random.Int64() >> random.IntN(63)
	}
	for range 10_000 {
		other := Decimal{Mantissa: random.Uint64() >> random.IntN(64), Scale: uint8(random.IntN(256) >> random.IntN(8))}
		acceptedCount += compareConversions(t, uint8(random.IntN(19)), uint8(random.IntN(19)), drawUnits(), drawUnits(), drawUnits(), other)
	}
	require.Greater(t, acceptedCount, 10_000)
}

func FuzzClearingConvertsDecimalsAsParseOrderDoes(f *testing.F) {
	f.Add(uint8(0), uint8(2), int64(3), int64(1), int64(2), uint64(1), uint8(2))
	f.Add(uint8(0), uint8(0), int64(3<<10), int64(1), int64(3), uint64(976_563), uint8(9))
	f.Add(uint8(18), uint8(0), int64(1<<62), int64(1), int64(1<<62), uint64(1<<64-1), uint8(0))
	f.Fuzz(func(t *testing.T, baseDecimals, quoteDecimals uint8, lotUnits, tickUnits, count int64, mantissa uint64, scale uint8) {
		compareConversions(t, baseDecimals, quoteDecimals, lotUnits, tickUnits, count, Decimal{Mantissa: mantissa, Scale: scale})
	})
}
