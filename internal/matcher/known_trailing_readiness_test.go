package matcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
)

// A matcher in service stays ready if the ledger announces a batch just before this matcher closes it.
func TestMatcherThatIsOneBatchBehindTheLedgerStaysReady(t *testing.T) {
	const index = 6
	c := newTestCluster(t)
	c.settleBatches(2)
	trailing := c.matchers[index]
	c.waitUntil("a ready matcher", func() bool { return trailing.Status().Ready })
	c.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From.Role == node.RoleMatcher && packet.To == node.Matcher(index) {
			packet.Delay = c.network.Parameters.BatchInterval() / 2
		}
		return true
	}
	c.waitUntil("a certified batch after the matcher's last close", func() bool {
		return trailing.GetSurvey().CertifiedBatch() == trailing.orderer.Finalized().ClosedBatch+1
	})
	status := trailing.Status()
	knownissue.ExpectFailure(t, 2361, func(t testing.TB) { require.True(t, status.Ready, status.Reason) })
}
