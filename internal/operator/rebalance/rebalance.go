// Package rebalance plans the hosts of the ledger's shards.
package rebalance

import (
	"cmp"
	"fmt"
	"slices"
)

// Plan returns hosts that use only ledgers, and whose numbers of replicas differ by at most one.
// It moves a replica only off a node that is not among ledgers or that has too many.
func Plan(current [][]int, ledgers []int) ([][]int, error) {
	if replicaCount := len(current[0]); len(ledgers) < replicaCount {
		return nil, fmt.Errorf("%d ledger nodes would remain, expected at least replica_count, which is %d", len(ledgers), replicaCount)
	}
	p := planner{ledgers: ledgers, replicaCounts: map[int]int{}}
	for _, hosts := range current {
		p.hosts = append(p.hosts, slices.Clone(hosts))
		for _, host := range hosts {
			p.replicaCounts[host]++
		}
	}
	for shard, hosts := range current {
		for replica, host := range hosts {
			if !slices.Contains(ledgers, host) {
				p.moveReplica(shard, replica)
			}
		}
	}
	for isMoved := true; isMoved; {
		isMoved = p.moveFromMostLoaded()
	}
	return p.hosts, nil
}

type planner struct {
	hosts         [][]int
	ledgers       []int
	replicaCounts map[int]int
	// nextShard spreads consecutive moves over the shards.
	nextShard int
}

func (p *planner) compareLoads(a, b int) int {
	return cmp.Compare(p.replicaCounts[a], p.replicaCounts[b])
}

// moveReplica moves a replica to the least loaded node that lacks its shard.
func (p *planner) moveReplica(shard, replica int) {
	hosts := p.hosts[shard]
	target := slices.MinFunc(slices.DeleteFunc(slices.Clone(p.ledgers), func(ledger int) bool { return slices.Contains(hosts, ledger) }), p.compareLoads)
	p.replicaCounts[hosts[replica]]--
	p.replicaCounts[target]++
	hosts[replica], p.nextShard = target, shard+1
}

func (p *planner) moveFromMostLoaded() bool {
	most, least := slices.MaxFunc(p.ledgers, p.compareLoads), slices.MinFunc(p.ledgers, p.compareLoads)
	for offset := 0; offset < len(p.hosts) && p.replicaCounts[most] > p.replicaCounts[least]+1; offset++ {
		shard := (p.nextShard + offset) % len(p.hosts)
		if replica := slices.Index(p.hosts[shard], most); replica >= 0 && !slices.Contains(p.hosts[shard], least) {
			p.moveReplica(shard, replica)
			return true
		}
	}
	return false
}
