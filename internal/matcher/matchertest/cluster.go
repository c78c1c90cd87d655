// Package matchertest runs matchers and ledger nodes in virtual time under a
// steady flow of orders, for tests of the packages that build on a matcher.
package matchertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Cluster is a running network with the population of protocoltest.NewGenesis.
type Cluster struct {
	*nodetest.Cluster
	Genesis     *protocol.Genesis
	Network     *protocol.Network
	Directories map[node.ID]storage.FS
	Ledgers     []*ledger.Node
	Gateways    []*Gateway
}

// NewCluster starts every node, and the matchers through newMatcher. The ledger nodes archive to stores.
func NewCluster(t testing.TB, newMatcher func(*nodetest.Environment, matcher.Config) node.Core, stores ...objectstore.Store) *Cluster {
	return NewClusterWithGenesis(t, NewGenesis(), newMatcher, stores...)
}

// NewGenesis returns the genesis of NewCluster. Each of options changes the parameters.
func NewGenesis(options ...func(*protocol.Parameters)) *protocol.Genesis {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches = 20
	for _, option := range options {
		option(&genesis.Parameters)
	}
	return genesis
}

// NewClusterWithGenesis is NewCluster for a result of NewGenesis.
func NewClusterWithGenesis(t testing.TB, genesis *protocol.Genesis, newMatcher func(*nodetest.Environment, matcher.Config) node.Core, stores ...objectstore.Store) *Cluster {
	network := protocoltest.NewNetwork(genesis)
	c := &Cluster{Cluster: nodetest.NewCluster(t), Genesis: genesis, Network: network, Directories: map[node.ID]storage.FS{}}
	for index := range network.Matchers {
		config := matcher.Config{
			Genesis: genesis, Network: network, Index: index, Key: protocoltest.DeriveKey("matcher", index), FS: c.addDirectory(node.Matcher(index)),
		}
		CreateVoteLog(t, config.FS)
		c.StartNode(node.Matcher(index), func(environment *nodetest.Environment) node.Core { return newMatcher(environment, config) })
	}
	for index := range network.Ledgers {
		config := ledger.Config{Genesis: genesis, Network: network, Index: index, FS: c.addDirectory(node.Ledger(index)), Key: protocoltest.DeriveKey("ledger", index)}
		config.Archive.Stores = stores
		InitializeLedger(t, config.FS, config.Key)
		c.StartNode(node.Ledger(index), func(environment *nodetest.Environment) node.Core {
			c.Ledgers = append(c.Ledgers, ledger.New(environment, config))
			return c.Ledgers[index]
		})
	}
	for index := range network.Gateways {
		c.StartNode(node.Gateway(index), func(environment *nodetest.Environment) node.Core {
			c.Gateways = append(c.Gateways, newGateway(environment, network, index))
			return c.Gateways[index]
		})
	}
	return c
}

// CreateVoteLog prepares the empty directory of a matcher for the network's first start, as `kiwara init` does.
func CreateVoteLog(t testing.TB, directory storage.FS) {
	require.NoError(t, store.CreateVoteLog(directory, func(salt []byte) { copy(salt, "matchertest") }))
}

func (c *Cluster) addDirectory(id node.ID) storage.FS {
	c.Directories[id] = memoryfs.New().Root()
	return c.Directories[id]
}

// InitializeLedger writes what kiwara init does for a ledger node.
func InitializeLedger(t testing.TB, directory storage.FS, key *signature.PrivateKey) {
	require.NoError(t, witnessfile.RecordUnusedKey(directory, key.PublicKey()))
}
