package rebalance

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestInitialPlacementIsBalancedAndFewPairsShareAShard(t *testing.T) {
	for ledgerCount, expectedPairCount := range map[int]int{3: 3, 4: 6, 6: 6, 8: 12, 9: 9, 24: 24, 32: 36} {
		hosts, err := PlanInitial(32, 3, make([]string, ledgerCount))
		require.NoError(t, err)
		pairs := map[[2]int]bool{}
		for _, replicas := range hosts {
			for index, host := range replicas {
				other := replicas[(index+1)%len(replicas)]
				pairs[[2]int{min(host, other), max(host, other)}] = true
			}
		}
		require.Len(t, pairs, expectedPairCount, "%d nodes", ledgerCount)
		for ledger := range ledgerCount {
			require.InDelta(t, 96/float64(ledgerCount), len((&protocol.Placement{Hosts: hosts}).ListShards(ledger)), 0.99, "%d nodes", ledgerCount)
		}
	}
}

func TestInitialPlacementPutsNoTwoReplicasInOneSite(t *testing.T) {
	for siteCount := 3; siteCount <= 8; siteCount++ {
		for ledgerCount := siteCount; ledgerCount <= 32; ledgerCount++ {
			var sites []string
			for ledger := range ledgerCount {
				sites = append(sites, fmt.Sprint(ledger*siteCount/ledgerCount))
			}
			hosts, err := PlanInitial(32, 3, sites)
			require.NoError(t, err)
			for _, replicas := range hosts {
				used := []string{sites[replicas[0]], sites[replicas[1]], sites[replicas[2]]}
				slices.Sort(used)
				require.Len(t, slices.Compact(used), 3, "%d nodes in %d sites", ledgerCount, siteCount)
			}
		}
	}
}
