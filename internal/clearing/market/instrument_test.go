package market

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestFeesSumToTheFeeOfTheCumulativeNotional(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		ratePPM := random.Uint32N(protocol.MaxFeeRatePPM + 1)
		var credit FeeCredit
		var cumulativeNotional, paid, expected big.Int
		for range 50 {
			notional := 1 + random.Int64()>>random.IntN(63)
			var fee int64
			fee, credit = ComputeFee(notional, ratePPM, credit)
			paid.Add(&paid, big.NewInt(fee))
			expected.Mul(cumulativeNotional.Add(&cumulativeNotional, big.NewInt(notional)), big.NewInt(int64(ratePPM)))
			expected.Add(&expected, big.NewInt(protocol.FeeRateDenominator-1)).Div(&expected, big.NewInt(protocol.FeeRateDenominator))
			require.Equal(t, expected.String(), paid.String())
		}
	}
}
