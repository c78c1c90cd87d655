package ledgertest

import (
	"testing"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
)

type idleCore struct{}

func (idleCore) Start()                              {}
func (idleCore) HandleMessage(node.ID, node.Message) {}
func (idleCore) HandleConnection(node.ID, bool)      {}
func (idleCore) Status() node.Status                 { return node.Status{} }

// NewEnvironment returns a cluster in which ledger node 0 has no core, for the test of one component.
func NewEnvironment(t testing.TB) (*nodetest.Cluster, *nodetest.Environment) {
	cluster := nodetest.NewCluster(t)
	cluster.StartNode(node.Ledger(0), func(*nodetest.Environment) node.Core { return idleCore{} })
	return cluster, cluster.GetEnvironment(node.Ledger(0))
}
