package audit

import (
	"io"
	"strings"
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

func TestAbandonedPlanHidesNoArchivedBatch(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(110)
	// The stores end before the first resume batch, and have passed the second under no recovery.
	for _, resumeBatch := range []uint64{501, 61} {
		archive := c.archive
		archive.Network = c.Network.Clone()
		protocoltest.Amend(archive.Network, resumeBatch, protocol.Recovery{LastBatch: 24}.Change())
		_, err := archive.SelectRange(Bound{}, Bound{})
		require.ErrorContains(t, err, "the archive has the settled batch 25, which a recovery plan voids")
	}
}

func TestExportFromASkippedBatchUsesNoVoidSnapshot(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(70)
	archive := c.archive
	archive.Network = c.Network.Clone()
	restored, err := c.archive.newResultReader().ReadHeader(24)
	require.NoError(t, err)
	protocoltest.Amend(archive.Network, 501, protocol.Recovery{LastBatch: 24, ResultDigest: restored.Digest(c.Network)}.Change())
	batches := Range{FirstBatch: 65, LastBatch: 70}
	spans, err := archive.splitRange(batches)
	require.NoError(t, err)
	require.Equal(t, []span{{batches, 20}}, spans)
	require.NoError(t, archive.Export(t.Context(), Trades, batches, io.Discard))
}

func TestRegisterOfASkippedBatchIsThatOfTheRestoredOne(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(70)
	var expected, actual strings.Builder
	symbol := c.Genesis.Assets[0].Symbol
	_, err := c.archive.ExportHolders(t.Context(), symbol, 24, &expected)
	require.NoError(t, err)
	restored, err := c.archive.newResultReader().ReadHeader(24)
	require.NoError(t, err)
	c.archive.Network = c.Network.Clone()
	protocoltest.Amend(c.archive.Network, 501, protocol.Recovery{LastBatch: 24, ResultDigest: restored.Digest(c.Network)}.Change())
	_, err = c.archive.ExportHolders(t.Context(), symbol, 480, &actual)
	require.NoError(t, err)
	require.Contains(t, actual.String(), ",24,"+symbol)
	require.Equal(t, expected.String(), actual.String())
}

func TestFindingsNameAKeyThatHidesTheArchivedAmendments(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(70)
	// The auditor has another key than the network from batch 20, so it cannot verify the newest snapshot.
	c.archive.Network = c.Network.Clone()
	member := c.Network.GetMember(node.Matcher(0))
	member.Key, member.Address = protocoltest.DeriveKey("replacement", 0).PublicKey(), "replacement.example:7000"
	protocoltest.Amend(c.archive.Network, 20, c.Network.ProposeMemberChange(node.Matcher(0), member))
	require.Empty(t, c.auditRange(1, 10).Findings)
	c.store.Remove("inputs/000000000001")
	require.Contains(t, c.auditRange(1, 10).Findings[0], "the amendment that replaced that key is missing")
	require.ErrorContains(t, c.archive.Export(t.Context(), Transfers, Range{FirstBatch: 1, LastBatch: 1000}, io.Discard), missingAmendmentAdvice)
}
