package sizing

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func newNetwork(t *testing.T, getHost func(index int) string) *protocol.Network {
	genesis, index := protocoltest.NewGenesis(), 0
	for _, members := range [][]protocol.Member{genesis.Matchers, genesis.Ledgers, genesis.Gateways} {
		for i := range members {
			members[i].Address = fmt.Sprintf("%s:%d", getHost(index), 7000+index)
			index++
		}
	}
	network, err := genesis.NewNetwork()
	require.NoError(t, err)
	return network
}

func TestNodeOnItsOwnHostUsesEveryCPU(t *testing.T) {
	network := newNetwork(t, func(index int) string { return fmt.Sprintf("node%d.example", index) })
	for _, id := range network.ListNodes() {
		plan := ComputePlan(Machine{CPUCount: 8, MemoryBytes: 32 << 30}, network, id, 40_000)
		require.Equal(t, 8, plan.WorkerCount, id)
		require.Greater(t, plan.HeapBytes, int64(256<<20), id)
		require.Less(t, ComputePlan(Machine{CPUCount: 8, MemoryBytes: 32 << 30}, network, id, 100).HeapBytes, int64(minReservedBytes), id)
	}
}

func TestContainerLimitBecomesTheMemoryLimit(t *testing.T) {
	network := newNetwork(t, func(int) string { return "localhost" })
	require.Zero(t, ComputePlan(Machine{CPUCount: 1, MemoryBytes: 1 << 30}, network, node.Matcher(0), 1).MemoryLimitBytes)
	require.EqualValues(t, 900<<20, ComputePlan(Machine{CPUCount: 1, ContainerBytes: 1000 << 20}, network, node.Matcher(0), 1).MemoryLimitBytes)
}

func TestNodesOfOneHostDivideIt(t *testing.T) {
	network := newNetwork(t, func(index int) string { return []string{"localhost", "127.0.0.1", "[::1]"}[index%3] })
	for _, cpuCount := range []int{1, 2, 64} {
		machine := Machine{CPUCount: cpuCount, MemoryBytes: 3 << 30}
		var heapBytes int64
		var workerCount int
		for _, id := range network.ListNodes() {
			plan := ComputePlan(machine, network, id, 400_000)
			require.GreaterOrEqual(t, plan.WorkerCount, min(cpuCount, minWorkerCount))
			require.LessOrEqual(t, plan.WorkerCount, cpuCount)
			heapBytes, workerCount = heapBytes+plan.HeapBytes, workerCount+plan.WorkerCount
		}
		require.LessOrEqual(t, heapBytes, int64(1<<30))
		require.LessOrEqual(t, workerCount, 64*cpuOversubscription)
	}
}

func TestMatchersOfOneHostDoNotOversubscribeIt(t *testing.T) {
	network := newNetwork(t, func(int) string { return "localhost" })
	require.Equal(t, 5, ComputePlan(Machine{CPUCount: 32}, network, node.Matcher(0), 1).WorkerCount)
}

func TestMatchersWithLessThanACPUEachHaveNoSpareThreads(t *testing.T) {
	network := newNetwork(t, func(int) string { return "localhost" })
	matcherCount := len(network.Matchers)
	require.False(t, ComputePlan(Machine{CPUCount: matcherCount - 1}, network, node.Matcher(0), 1).HasSpareThreads)
	require.True(t, ComputePlan(Machine{CPUCount: matcherCount}, network, node.Matcher(0), 1).HasSpareThreads)
}

func TestRuntimeSettingsOfTheOperatorAreKept(t *testing.T) {
	network := newNetwork(t, func(int) string { return "localhost" })
	machine := Machine{CPUCount: 12, MemoryBytes: 64 << 30, HasFixedThreads: true, HasFixedHeap: true}
	require.False(t, ComputePlan(machine, network, node.ID{Role: node.RoleMatcher}, 40_000).HasSpareThreads)
	require.Equal(t, Plan{WorkerCount: 12, CPUShare: 12.0 / float64(len(network.Ledgers))}, ComputePlan(machine, network, node.ID{Role: node.RoleLedger}, 40_000))
}

func TestMatcherOnItsOwnHostReservesMore(t *testing.T) {
	network := newNetwork(t, func(index int) string { return fmt.Sprintf("host%d.example", min(index, 1)) })
	machine := Machine{CPUCount: 8, MemoryBytes: 1 << 40}
	require.Greater(t, ComputePlan(machine, network, node.Matcher(0), 40_000).HeapBytes, 2*ComputePlan(machine, network, node.Matcher(1), 40_000).HeapBytes)
}

func TestLedgerNodesWithoutOtherRolesOnTheirHostReserveMore(t *testing.T) {
	machine, matcherCount := Machine{CPUCount: 8, MemoryBytes: 1 << 40}, len(protocoltest.NewGenesis().Matchers)
	shared := newNetwork(t, func(int) string { return "localhost" })
	separate := newNetwork(t, func(index int) string {
		if index >= matcherCount && index < matcherCount+protocoltest.LedgerCount {
			return "ledgers.example"
		}
		return "others.example"
	})
	require.Greater(t, ComputePlan(machine, separate, node.Ledger(0), 40_000).HeapBytes, 4*ComputePlan(machine, shared, node.Ledger(0), 40_000).HeapBytes)
}

func TestIdleTradersReserveNothing(t *testing.T) {
	network, machine := newNetwork(t, func(int) string { return "localhost" }), Machine{CPUCount: 8, MemoryBytes: 1 << 40}
	for _, id := range network.ListNodes() {
		require.Equal(t, ComputePlan(machine, network, id, 100_000).HeapBytes, ComputePlan(machine, network, id, 1_000_000).HeapBytes, id)
	}
}

func TestAnonymousFramesFollowTheGatewaysPartOfItsHost(t *testing.T) {
	separate, shared := newNetwork(t, func(index int) string { return fmt.Sprintf("host%d.example", index) }), newNetwork(t, func(int) string { return "localhost" })
	require.Equal(t, 64_000, ComputePlan(Machine{CPUCount: 4}, separate, node.Gateway(0), 1).AnonymousFramesPerSecond)
	require.Equal(t, minAnonymousFramesPerSecond, ComputePlan(Machine{CPUCount: 4}, shared, node.Gateway(0), 1).AnonymousFramesPerSecond)
}
