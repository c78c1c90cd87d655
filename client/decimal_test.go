package client

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIntegerConversionsEqualRationalOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, size := range []string{"1", "50", "0.01", "0.05", "0.125", "1e-18", "3e-30", "1e19", "1e20", "1/300"} {
		parsedSize, _ := new(big.Rat).SetString(size)
		s := newStep("price", "tick size", parsedSize)
		counts := []int64{0, 1, -1, math.MaxInt64, math.MinInt64}
		for range 1000 {
			counts = append(counts, random.Int64()>>random.IntN(63))
		}
		for _, count := range counts {
			formatted := s.format(count)
			require.Equal(t, s.multiply(count).FloatString(s.digitCount), formatted)
			for _, text := range []string{formatted, formatted + "0", formatted + "1", formatted + ".", formatted[1:], formatted[:len(formatted)-1], "+" + formatted} {
				require.Equal(t, fmt.Sprint(s.parseRational(text)), fmt.Sprint(s.parse(text)), "%s in steps of %s", text, size)
			}
		}
	}
}
