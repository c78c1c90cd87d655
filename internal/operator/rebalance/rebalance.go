// Package rebalance plans the hosts of the ledger's shards.
package rebalance

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Plan returns hosts that use only the ledger nodes that are the keys of sites. It spreads each shard's
// replicas as evenly as possible over the sites, and within that constraint all replicas over the nodes.
// It moves a replica only for one of those reasons.
func Plan(current [][]int, sites map[int]string) ([][]int, error) {
	if replicaCount := len(current[0]); len(sites) < replicaCount {
		return nil, fmt.Errorf("%d ledger nodes would remain, expected at least replica_count, which is %d", len(sites), replicaCount)
	}
	p := planner{sites: sites, ledgers: slices.Sorted(maps.Keys(sites)), replicaCounts: map[int]int{}}
	for _, hosts := range current {
		p.hosts = append(p.hosts, slices.Clone(hosts))
		for _, host := range hosts {
			p.replicaCounts[host]++
		}
	}
	for shard, hosts := range current {
		for replica, host := range hosts {
			if !slices.Contains(p.ledgers, host) {
				p.moveReplica(shard, replica, p.findBestHost(shard, replica))
			}
		}
		p.spreadOverSites(shard)
	}
	for isMoved := true; isMoved; {
		isMoved = p.moveFromMostLoaded()
	}
	return p.hosts, nil
}

type planner struct {
	hosts         [][]int
	ledgers       []int
	sites         map[int]string
	replicaCounts map[int]int
	// nextShard spreads consecutive moves over the shards.
	nextShard int
}

func (p *planner) compareLoads(a, b int) int {
	return cmp.Compare(p.replicaCounts[a], p.replicaCounts[b])
}

// countColocated returns the number of shard's other replicas that are at the site of ledger.
func (p *planner) countColocated(shard, replica, ledger int) (count int) {
	for otherReplica, host := range p.hosts[shard] {
		if site, remains := p.sites[host]; remains && otherReplica != replica && site == p.sites[ledger] {
			count++
		}
	}
	return count
}

// findBestHost returns the least loaded node at the sites with the fewest other replicas of shard. That may be the replica's host.
func (p *planner) findBestHost(shard, replica int) int {
	hosts := p.hosts[shard]
	candidates := slices.DeleteFunc(slices.Clone(p.ledgers), func(ledger int) bool { return ledger != hosts[replica] && slices.Contains(hosts, ledger) })
	return slices.MinFunc(candidates, func(a, b int) int {
		return cmp.Or(cmp.Compare(p.countColocated(shard, replica, a), p.countColocated(shard, replica, b)), p.compareLoads(a, b))
	})
}

func (p *planner) moveReplica(shard, replica, target int) {
	p.replicaCounts[p.hosts[shard][replica]]--
	p.replicaCounts[target]++
	p.hosts[shard][replica], p.nextShard = target, shard+1
}

// spreadOverSites repeats until no move helps, because one move can make another worthwhile.
func (p *planner) spreadOverSites(shard int) {
	for replica, host := range p.hosts[shard] {
		target := p.findBestHost(shard, replica)
		if p.countColocated(shard, replica, target) < p.countColocated(shard, replica, host) {
			p.moveReplica(shard, replica, target)
			p.spreadOverSites(shard)
			return
		}
	}
}

// moveFromMostLoaded moves one replica to a node that has at least two fewer, and reports whether it found one.
func (p *planner) moveFromMostLoaded() bool {
	for _, source := range slices.SortedStableFunc(slices.Values(p.ledgers), func(a, b int) int { return p.compareLoads(b, a) }) {
		leastLoaded := slices.MinFunc(p.ledgers, p.compareLoads)
		if p.replicaCounts[source] <= p.replicaCounts[leastLoaded]+1 {
			return false
		}
		if p.moveFrom(source) {
			return true
		}
	}
	return false
}

// moveFrom makes the move that reaches the least loaded node without concentrating a shard.
func (p *planner) moveFrom(source int) bool {
	bestShard, bestTarget := -1, source
	for offset := range p.hosts {
		shard := (p.nextShard + offset) % len(p.hosts)
		if replica := slices.Index(p.hosts[shard], source); replica >= 0 {
			if target := p.findBestHost(shard, replica); p.compareLoads(target, bestTarget) < 0 {
				bestShard, bestTarget = shard, target
			}
		}
	}
	if p.replicaCounts[source] <= p.replicaCounts[bestTarget]+1 {
		return false
	}
	p.moveReplica(bestShard, slices.Index(p.hosts[bestShard], source), bestTarget)
	return true
}
