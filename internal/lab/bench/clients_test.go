package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
)

func TestSubscribersAndColdTradersAreCheckedUnderANarrowBand(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	for name, coldShare := range map[string]float64{"some traders are cold": 0.2, "all traders are cold": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clustertest.ReserveCPU(t)
			options := newSmallOptions(t, executable, 2)
			load := options.Workload
			load.Preset, load.RevealMode, load.Parameters = protocol.PresetLowLatency, protocol.RevealEscrow, []byte(`{"shard_count": 4}`)
			load.Traders, load.Accounts, load.Instruments = 30, 300, 12
			load.BandPPM, load.MarketDataSubscribers, load.ColdTraderShare = 5000, 4, coldShare
			report, err := Run(t.Context(), options)
			require.NoError(t, err)
			require.NoError(t, report.Err(), report.ViolationDetails)
			require.Equal(t, 50, report.Parameters.BatchIntervalMS)
			require.Positive(t, report.RejectedShare, "the band refused no order")
			require.Greater(t, float64(report.Checked.MarketUpdates), report.MarketUpdatesPerSecond*report.DurationSeconds)
			require.Positive(t, report.MarketDataMS.P50)
			require.Positive(t, report.ColdStarts)
			require.Positive(t, report.ColdStartMS.P50)
			require.Positive(t, report.Checked.Reads)
		})
	}
}
