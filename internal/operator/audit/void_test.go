package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Under release 0.4.0, a ledger node that missed a recovery appended placeholders after its void record of batch 25.
func TestVoidRecordThatIsNeverServedIsNoFinding(t *testing.T) {
	cluster := runCluster(t, newHonestMatcher)
	cluster.Network = cluster.Network.Clone()
	copyLog(t, cluster, func(entry *ledgerrpc.Entry) {
		if header := entry.Certificate.Header; header.Batch == 25 {
			protocoltest.Amend(cluster.Network, 100, protocol.Recovery{LastBatch: 24, ResultDigest: header.Previous, TimeMS: header.TimeMS}.Change())
		} else if header.Batch > 25 {
			*entry = *ledgerrpc.FindPlaceholder(cluster.Network, header.Batch)
		}
	})
	report := auditNodes(t, cluster, node.Ledger(0))
	require.Empty(t, report.Findings)

	rewriteLedger(t, cluster, func(*ledgerrpc.Entry) {})
	require.Contains(t, auditNodes(t, cluster, node.Ledger(0)).String(), "the result of batch 25 is void", "the log ends with it")
}
