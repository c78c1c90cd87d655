package workload

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestGenesisFundsWhatEachAccountTrades(t *testing.T) {
	type holding struct {
		account protocol.AccountID
		asset   protocol.AssetID
	}
	for _, size := range []struct{ traders, makers, accounts int }{
		{1, 0, 1}, {1, 1, 1}, {5, 5, 13}, {10, 3, 10}, {10, 0, 95}, {50, 4, 3 * holdingPeriod},
	} {
		workload := New("test")
		workload.Traders, workload.MarketMakers, workload.Accounts = size.traders, size.makers, size.accounts
		population := NewPopulation(workload)
		genesis := population.BuildGenesis()
		balances := map[holding]int64{}
		for posting := range genesis.Postings() {
			balances[holding{posting.Account, posting.Asset}] += posting.Amount
		}
		firstAccounts := genesis.FirstAccounts()
		require.EqualValues(t, size.accounts, firstAccounts[population.Operator()])
		for trader := range population.Operator() {
			first, count := population.AccountRange(trader)
			require.Equal(t, firstAccounts[trader], first)
			require.Positive(t, count)
			for account := first; account < firstAccounts[trader+1]; account++ {
				instrument := protocol.InstrumentID(workload.Instruments - 1)
				if !population.IsMarketMaker(trader) && account != HotAccount {
					instrument = population.HeldInstrument(account)
				}
				require.Positive(t, balances[holding{account, QuoteAsset}])
				require.Positive(t, balances[holding{account, BaseAsset(instrument)}])
			}
		}
	}
}

func TestSamplesFollowTheWeights(t *testing.T) {
	const sampleCount = 100_000
	weights := []float64{0, 5, 0, 1, 4, 0}
	distribution, random := NewDistribution(weights), rand.New(rand.NewPCG(1, 2))
	frequencies := make([]float64, len(weights))
	for range sampleCount {
		frequencies[distribution.Sample(random)] += SumWeights(weights) / sampleCount
	}
	require.InDeltaSlice(t, weights, frequencies, 0.05)
	require.Zero(t, frequencies[0]+frequencies[2]+frequencies[5])
}

func TestZipfAcceptsAnyNonNegativeExponent(t *testing.T) {
	require.Equal(t, []float64{0.5, 0.5}, ZipfProbabilities(2, 0))
	require.InDeltaSlice(t, []float64{2.0 / 3, 1.0 / 3}, ZipfProbabilities(2, 1), 1e-12)
	require.Equal(t, []float64{1, 0}, ZipfProbabilities(2, 5000))
}
