package rebalance

import (
	"cmp"
	"slices"
)

// PlanInitial returns the hosts of a new network's shards. domains is indexed by ledger node, and names what fails with it, such as its site.
//
// The nodes form disjoint groups of about replicaCount, and each shard stays within one group where the domains allow it.
// So two slow or failed nodes delay settlement only if they are in one group.
func PlanInitial(shardCount, replicaCount int, domains []string) ([][]int, error) {
	groups := formGroups(replicaCount, domains)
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
	sites := map[int]string{}
	for ledger, domain := range domains {
		sites[ledger] = domain
	}
	return Plan(hosts, sites)
}

// formGroups requires at least replicaCount nodes. The last groups take the nodes that remain.
func formGroups(replicaCount int, domains []string) [][]int {
	var remaining []int
	remainingCounts := map[string]int{}
	for ledger, domain := range domains {
		remaining = append(remaining, ledger)
		remainingCounts[domain]++
	}
	groups := make([][]int, len(domains)/replicaCount)
	for position := range domains {
		index := position / replicaCount
		if index >= len(groups) {
			index = len(groups) - 1 - position%replicaCount%len(groups)
		}
		countColocated := func(ledger int) int {
			return len(slices.DeleteFunc(slices.Clone(groups[index]), func(member int) bool { return domains[member] != domains[ledger] }))
		}
		selected := slices.MinFunc(remaining, func(a, b int) int {
			return cmp.Or(cmp.Compare(countColocated(a), countColocated(b)), cmp.Compare(remainingCounts[domains[b]], remainingCounts[domains[a]]))
		})
		groups[index] = append(groups[index], selected)
		remaining = slices.DeleteFunc(remaining, func(ledger int) bool { return ledger == selected })
		remainingCounts[domains[selected]]--
	}
	return groups
}
