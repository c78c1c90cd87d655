// Package gatewaytest runs gateways with real matchers and ledger nodes in virtual
// time, and builds client messages without the SDK, so that tests can send what
// the SDK never would.
package gatewaytest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Cluster is the network of protocoltest.NewGenesis.
type Cluster struct {
	*nodetest.Cluster
	Network  *protocol.Network
	Gateways []*gateway.Gateway
	t        testing.TB
}

// StartCluster returns a cluster whose gateways are ready. Each of options changes the parameters.
func StartCluster(t testing.TB, options ...func(*protocol.Parameters)) *Cluster {
	genesis := protocoltest.NewGenesis()
	for _, option := range options {
		option(&genesis.Parameters)
	}
	network := protocoltest.NewNetwork(genesis)
	c := &Cluster{Cluster: nodetest.NewCluster(t), Network: network, Gateways: make([]*gateway.Gateway, len(network.Gateways)), t: t}
	for index := range network.Matchers {
		directory := memoryfs.New().Root()
		matchertest.CreateVoteLog(t, directory)
		c.StartNode(node.Matcher(index), func(environment *nodetest.Environment) node.Core {
			key := protocoltest.DeriveKey("matcher", index)
			return matcher.New(matcher.Config{Genesis: genesis, Network: network, Index: index, Key: key, FS: directory}, environment)
		})
	}
	for index := range network.Ledgers {
		directory, key := memoryfs.New().Root(), protocoltest.DeriveKey("ledger", index)
		matchertest.InitializeLedger(t, directory, key)
		c.StartNode(node.Ledger(index), func(environment *nodetest.Environment) node.Core {
			return ledger.New(environment, ledger.Config{Genesis: genesis, Network: network, Index: index, Key: key, FS: directory})
		})
	}
	for index := range network.Gateways {
		c.StartGateway(index)
	}
	return c
}

// StartGateway starts or restarts a gateway, and waits until it is ready.
func (c *Cluster) StartGateway(index int) {
	c.LaunchGateway(index)
	c.WaitUntil("the gateway is ready", func() bool { return c.Gateways[index].Status().Ready })
}

// LaunchGateway is StartGateway without the wait.
func (c *Cluster) LaunchGateway(index int) {
	c.StartNode(node.Gateway(index), func(environment *nodetest.Environment) node.Core {
		c.Gateways[index] = gateway.New(environment, gateway.Config{Network: c.Network, Index: index, Key: protocoltest.DeriveKey("gateway", index)})
		return c.Gateways[index]
	})
}

// WaitUntil fails the test unless condition holds within ten virtual seconds.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.RunUntil(10*time.Second, condition), "timeout while waiting until %s", description)
}
