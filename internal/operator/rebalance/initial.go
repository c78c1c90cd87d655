package rebalance

import (
	"cmp"
	"maps"
	"slices"
)

// PlanInitial returns the hosts of a new network's shards. sites is indexed by ledger node.
//
// The nodes form disjoint groups of about replicaCount, and each shard stays within one group where the sites allow it.
// So two slow or failed nodes delay settlement only if they are in one group.
func PlanInitial(shardCount, replicaCount int, sites []string) ([][]int, error) {
	groups := formGroups(replicaCount, sites)
	hosts, shardCounts := make([][]int, shardCount), make([]int, len(groups))
	for shard := range hosts {
		selected := 0
		for index, group := range groups {
			if shardCounts[index]*len(groups[selected]) < shardCounts[selected]*len(group) {
				selected = index
			}
		}
		group := groups[selected]
		for replica := range replicaCount {
			hosts[shard] = append(hosts[shard], group[(shardCounts[selected]+replica)%len(group)])
		}
		shardCounts[selected]++
	}
	return Plan(hosts, maps.Collect(slices.All(sites)))
}

// formGroups requires at least replicaCount nodes. The last groups take the nodes that remain.
func formGroups(replicaCount int, sites []string) [][]int {
	var remaining []int
	remainingCounts := map[string]int{}
	for ledger, site := range sites {
		remaining = append(remaining, ledger)
		remainingCounts[site]++
	}
	groups := make([][]int, len(sites)/replicaCount)
	for position := range sites {
		index := position / replicaCount
		if index >= len(groups) {
			index = len(groups) - 1 - position%replicaCount%len(groups)
		}
		countColocated := func(ledger int) int {
			return len(slices.DeleteFunc(slices.Clone(groups[index]), func(member int) bool { return sites[member] != sites[ledger] }))
		}
		selected := slices.MinFunc(remaining, func(a, b int) int {
			return cmp.Or(cmp.Compare(countColocated(a), countColocated(b)), cmp.Compare(remainingCounts[sites[b]], remainingCounts[sites[a]]))
		})
		groups[index] = append(groups[index], selected)
		remaining = slices.DeleteFunc(remaining, func(ledger int) bool { return ledger == selected })
		remainingCounts[sites[selected]]--
	}
	return groups
}
