package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestDurationFollowsPendingChangesOfTheBatchInterval(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	require.Equal(t, 200*time.Millisecond, network.Parameters.BatchInterval())
	protocoltest.Amend(network, 1101, protocol.Change{Kind: protocol.ChangeParameters, Arguments: map[string]string{"batch_interval_ms": "1000"}})
	protocoltest.Amend(network, 1201, protocol.Change{Kind: protocol.ChangeParameters, Arguments: map[string]string{"batch_interval_ms": "500"}})
	for _, test := range []struct {
		currentBatch  uint64
		timing        timingFlags
		expectedBatch uint64
	}{
		{1000, timingFlags{In: -time.Second}, 1000},
		{1000, timingFlags{In: 10 * time.Second}, 1050},
		{1000, timingFlags{In: 20 * time.Second}, 1100},
		{1000, timingFlags{In: 30 * time.Second}, 1110},
		{1000, timingFlags{In: 130 * time.Second}, 1220},
		{1100, timingFlags{In: 10 * time.Second}, 1110},
		{1150, timingFlags{In: time.Minute}, 1220},
		{1300, timingFlags{In: time.Minute}, 1420},
		{1000, timingFlags{EffectiveBatch: 5000}, 5000},
	} {
		require.Equal(t, test.expectedBatch, test.timing.computeBatch(network, test.currentBatch), "%+v", test)
		if test.timing.In > 0 {
			require.Equal(t, test.timing.In, computeDelay(network, test.currentBatch, test.expectedBatch), "%+v", test)
		}
	}
	require.Zero(t, computeDelay(network, 1000, 900))
}

func TestSuccessorNeedsAnUnusedAddress(t *testing.T) {
	const moveBatch, firstAddress, secondAddress = 1000, "first.example:7000", "second.example:7000"
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	setAddress := func(id node.ID, batch uint64, address string) {
		member := network.GetMember(id)
		member.SetEndpoint(id.Role, address)
		protocoltest.Amend(network, batch, network.ProposeMemberChange(id, member))
	}
	setAddress(node.Matcher(1), 100, firstAddress)
	setAddress(node.Gateway(1), 200, "gateway.example:7000")
	setAddress(node.Matcher(1), moveBatch, secondAddress)
	require.ErrorContains(t, checkAddressUnused(network, moveBatch-1, "Gateway.example:7000"), "address of gateway:1")
	require.ErrorContains(t, checkAddressUnused(network, moveBatch-1, firstAddress), "address of matcher:1")
	require.ErrorContains(t, checkAddressUnused(network, moveBatch-1, secondAddress), "address of matcher:1")
	require.NoError(t, checkAddressUnused(network, moveBatch-1, "first.example:7001"))
	require.NoError(t, checkAddressUnused(network, moveBatch, firstAddress))
}
