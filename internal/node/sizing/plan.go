// Package sizing chooses the thread count and heap size of a node's process from its
// machine, its role and the other nodes on its host. journal/node-sizing.md has the measurements.
package sizing

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// cpuOversubscription is the number of a host's workers per CPU. The roles work at different times in a batch.
	cpuOversubscription = 4
	minWorkerCount      = 2
	shardsPerWeight     = 3
	// reservedMemoryDivisor gives the part of a host's memory that its nodes reserve at most.
	reservedMemoryDivisor = 3
	// headroomDivisor gives the part of a container's memory that is left for sockets and for what Go does not count.
	headroomDivisor = 10
	// maxSizedTraders bounds the traders by which the load is estimated. They send about a million operations a
	// second, and more traders each send fewer. Their state needs no reservation, because the heap grows with it.
	maxSizedTraders = 1 << 16
	// A frame of ten instruments costs a gateway 38 us, so anonymous streams may take 60% of its part of the host.
	anonymousFramesPerCPUSecond = 16_000
	minAnonymousFramesPerSecond = 10_000
	// sizedGatewayCount is the number of gateways on a host that also runs other roles, beyond which they divide their heaps.
	sizedGatewayCount = 3
)

var (
	// weightByRole divides a host's CPUs and memory among its nodes. A ledger node has that weight for every shardsPerWeight shards.
	weightByRole = map[node.Role]int{node.RoleMatcher: 4, node.RoleGateway: 4, node.RoleLedger: 1}
	// heapBytesPerTraderByRole suffices for about 15 operations/s per trader.
	// The figure for a ledger node is that of one which hosts every shard.
	heapBytesPerTraderByRole = map[node.Role]int64{node.RoleMatcher: 40 << 10, node.RoleGateway: 12 << 10, node.RoleLedger: 36 << 10}
	// dedicatedBytesPerTraderByRole suffices for the higher load that a node carries on a host that runs no other role.
	dedicatedBytesPerTraderByRole = map[node.Role]int64{node.RoleMatcher: 100 << 10, node.RoleGateway: 16 << 10, node.RoleLedger: 160 << 10}
)

// Machine is what a process may use.
type Machine struct {
	CPUCount    int
	MemoryBytes int64
	// ContainerBytes is the memory limit of the container. It is 0 without one, or if GOMEMLIMIT is set.
	ContainerBytes int64
	// HasFixedThreads and HasFixedHeap say that the operator has configured the Go runtime.
	HasFixedThreads, HasFixedHeap bool
}

// Plan holds the settings of one process.
type Plan struct {
	// WorkerCount is the value of parallel.CountWorkers.
	WorkerCount int
	// CPUShare is the machine's CPUs divided by the host's nodes of this role.
	CPUShare float64
	// AnonymousFramesPerSecond is that of gateway.Config, and 0 for another role.
	AnonymousFramesPerSecond int
	// HasSpareThreads selects parallel.AddSpareThreads.
	HasSpareThreads bool
	// HeapBytes is the argument of memory.ReserveHeapLazily, or 0.
	HeapBytes int64
	// MemoryLimitBytes is the argument of debug.SetMemoryLimit, or 0.
	MemoryLimitBytes int64
}

// ComputePlan returns the settings of the node self in a network whose genesis has traderCount traders.
func ComputePlan(machine Machine, network *protocol.Network, self node.ID, traderCount int) Plan {
	weight, hostWeight := getWeight(network, self), sumHostWeights(network, self)
	plan := Plan{WorkerCount: machine.CPUCount}
	plan.CPUShare = float64(machine.CPUCount) / float64(len(listHostNodes(network, self, self.Role)))
	// With less than a CPU per matcher, spare threads would only let a busy one take the CPU time of the others.
	plan.HasSpareThreads = self.Role == node.RoleMatcher && !machine.HasFixedThreads && plan.CPUShare >= 1
	plan.MemoryLimitBytes = machine.ContainerBytes - machine.ContainerBytes/headroomDivisor
	if self.Role == node.RoleGateway {
		plan.AnonymousFramesPerSecond = max(anonymousFramesPerCPUSecond*machine.CPUCount*weight/hostWeight, minAnonymousFramesPerSecond)
	}
	if !machine.HasFixedThreads {
		workerCount := cpuOversubscription * machine.CPUCount * weight / hostWeight
		if self.Role == node.RoleMatcher {
			// The matchers all clear at the same time, so further workers would only preempt each other.
			matcherCount := len(listHostNodes(network, self, node.RoleMatcher))
			workerCount = min(workerCount, (machine.CPUCount+matcherCount-1)/matcherCount)
		}
		plan.WorkerCount = min(max(workerCount, minWorkerCount), machine.CPUCount)
	}
	if !machine.HasFixedHeap {
		maxBytes := machine.MemoryBytes / reservedMemoryDivisor / int64(hostWeight) * int64(weight)
		plan.HeapBytes = min(estimateHeapBytes(network, self, traderCount), maxBytes)
	}
	return plan
}

func estimateHeapBytes(network *protocol.Network, self node.ID, traderCount int) int64 {
	bytesPerTrader := heapBytesPerTraderByRole[self.Role]
	if sumHostWeights(network, self) == sumRoleWeights(network, self, self.Role) {
		bytesPerTrader = dedicatedBytesPerTraderByRole[self.Role]
	} else if self.Role == node.RoleGateway {
		bytesPerTrader = bytesPerTrader * sizedGatewayCount / int64(max(len(listHostNodes(network, self, self.Role)), sizedGatewayCount))
	}
	heapBytes := bytesPerTrader * int64(min(traderCount, maxSizedTraders))
	if self.Role != node.RoleLedger {
		return heapBytes
	}
	return heapBytes * int64(countHostedShards(network, self)) / int64(network.Parameters.ShardCount)
}

func countHostedShards(network *protocol.Network, ledger node.ID) (count int) {
	for _, hosts := range ledgerrpc.ListPossibleHosts(network) {
		if slices.Contains(hosts, ledger.Index) {
			count++
		}
	}
	return count
}

func getWeight(network *protocol.Network, id node.ID) int {
	if id.Role != node.RoleLedger {
		return weightByRole[id.Role]
	}
	return weightByRole[id.Role] * max(1, countHostedShards(network, id)/shardsPerWeight)
}

// sumRoleWeights covers the nodes of role that publish the host of self.
func sumRoleWeights(network *protocol.Network, self node.ID, role node.Role) (sum int) {
	for _, id := range listHostNodes(network, self, role) {
		sum += getWeight(network, id)
	}
	return sum
}

// sumHostWeights covers self and the nodes that publish the same host.
func sumHostWeights(network *protocol.Network, self node.ID) (sum int) {
	for role := range weightByRole {
		sum += sumRoleWeights(network, self, role)
	}
	return sum
}

// listHostNodes returns the nodes of role that publish the host of self.
func listHostNodes(network *protocol.Network, self node.ID, role node.Role) []node.ID {
	host := getHost(network.GetMember(self))
	return slices.DeleteFunc(network.ListNodes(), func(id node.ID) bool { return id.Role != role || getHost(network.GetMember(id)) != host })
}

func getHost(member protocol.Member) string {
	if config.IsLoopback(cmp.Or(member.Address, member.ClientAddress)) {
		return "localhost"
	}
	return member.GetHost()
}
