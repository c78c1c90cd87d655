package rebalance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestPlanIsBalancedAndMovesFewReplicas(t *testing.T) {
	topology := protocol.Topology{Parameters: protocol.Parameters{ShardCount: 32, ReplicaCount: 3}, Ledgers: make([]protocol.Member, 3)}
	hosts := topology.GenesisPlacement().Hosts
	for _, step := range []struct {
		ledgers      []int
		minMoveCount int
	}{{[]int{0, 1, 2}, 0}, {[]int{0, 1, 2, 3}, 24}, {[]int{0, 1, 2, 3, 4, 5}, 32}, {[]int{0, 2, 3, 4, 5}, 16}, {[]int{6, 7, 8}, 96}} {
		planned, err := Plan(hosts, assignSites(step.ledgers, math.MaxInt))
		require.NoError(t, err)
		moveCount := 0
		for _, ledger := range step.ledgers {
			shards := (&protocol.Placement{Hosts: planned}).ListShards(ledger)
			require.InDelta(t, 96/float64(len(step.ledgers)), len(shards), 0.99)
			moveCount += len(slices.DeleteFunc(shards, func(shard int) bool { return slices.Contains(hosts[shard], ledger) }))
		}
		require.LessOrEqual(t, moveCount, step.minMoveCount*9/8)
		hosts = planned
	}
	_, err := Plan(hosts, assignSites([]int{6, 7}, 1))
	require.ErrorContains(t, err, "2 ledger nodes would remain")
}

func assignSites(ledgers []int, siteCount int) map[int]string {
	sites := map[int]string{}
	for _, ledger := range ledgers {
		sites[ledger] = fmt.Sprint(ledger % siteCount)
	}
	return sites
}

func TestPlanGivesNoSiteAMajorityWhereTheSitesAllowIt(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		replicaCount, siteCount := 3+2*random.IntN(2), 1+random.IntN(5)
		topology := protocol.Topology{Parameters: protocol.Parameters{ShardCount: 32, ReplicaCount: replicaCount}, Ledgers: make([]protocol.Member, 6+random.IntN(30))}
		// Ledger node 0 is removed. minorityCapacity is the number of replicas that fit without a majority at one site.
		sites, nodeCounts, minorityCapacity := map[int]string{}, map[string]int{}, 0
		for ledger := 1; ledger < len(topology.Ledgers); ledger++ {
			sites[ledger] = fmt.Sprint(random.IntN(siteCount))
			nodeCounts[sites[ledger]]++
		}
		for _, nodeCount := range nodeCounts {
			minorityCapacity += min(nodeCount, replicaCount/2)
		}
		planned, err := Plan(topology.GenesisPlacement().Hosts, sites)
		require.NoError(t, err)
		for _, hosts := range planned {
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(hosts))), replicaCount)
			require.NotContains(t, hosts, 0)
			replicaCounts := map[string]int{}
			for _, host := range hosts {
				replicaCounts[sites[host]]++
				require.True(t, replicaCounts[sites[host]] <= replicaCount/2 || minorityCapacity < replicaCount, "seed %d: hosts %v", seed, hosts)
			}
		}
		placement := protocol.Placement{Hosts: planned}
		for first, firstSite := range sites {
			for second, secondSite := range sites {
				if firstSite == secondSite {
					require.InDelta(t, len(placement.ListShards(first)), len(placement.ListShards(second)), 1, "seed %d", seed)
				}
			}
		}
		replanned, err := Plan(planned, sites)
		require.NoError(t, err)
		require.Equal(t, planned, replanned)
	}
}
