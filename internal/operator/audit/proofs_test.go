package audit

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestDamagedProofsOfARecoveryAreFindings(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(110)
	c.archive.Network = c.Network.Clone()
	network := c.archive.Network
	member := network.GetMember(node.Ledger(0))
	member.Key, member.Address = protocoltest.DeriveKey("replacement", 0).PublicKey(), "replacement.example:7000"
	protocoltest.Amend(network, 1000, network.ProposeMemberChange(node.Ledger(0), member))
	amendment := &network.LiveAmendments()[0]
	amendmentName := "amendments/" + amendment.Digest(network).String()
	require.NoError(t, c.store.Put(amendmentName, amendment.Append(nil)))
	require.Empty(t, c.auditRange(1, 20).Findings)

	c.store.Corrupt("inputs/000000000001.finalization", 20)
	require.Contains(t, c.auditRange(1, 10).Findings[0], "the finalization of the inputs of batches 1 to 10 is unusable")
	otherFinalization, err := c.store.Get("inputs/000000000011.finalization")
	require.NoError(t, errors.Join(err, c.store.Put("inputs/000000000001.finalization", otherFinalization)))
	require.Contains(t, c.auditRange(1, 10).Findings[0], "the finalization does not cover block")

	c.store.Corrupt("inputs/000000000011.certificate", 20)
	c.store.Corrupt(amendmentName, 20)
	report := c.auditRange(11, 20)
	require.Len(t, report.Findings, 2)
	require.Contains(t, report.Findings[0], "the certificate of the inputs of batches 11 to 20 is unusable")
	require.Contains(t, report.Findings[1], "the copy of live amendment 1 is unusable")
	require.EqualValues(t, 10, report.RecomputedCount)
}

func TestMissingProofsOfARecoveryAreFindings(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(75)
	c.archive.Network = c.Network.Clone()
	protocoltest.Amend(c.archive.Network, 40, protocol.SetParameters("reveal_window_ms", "180"))
	c.store.Remove("inputs/000000000001.certificate")
	c.store.Remove("inputs/000000000011.finalization")
	for _, stores := range [][]objectstore.Store{{c.store}, {c.store, &memorystore.Store{}}} {
		c.archive.Stores = &objectstore.Group{Stores: stores}
		report := &RangeReport{Range: Range{FirstBatch: 1, LastBatch: 40}}
		require.NoError(t, c.archive.checkProofs(report, []Range{report.Range}))
		require.Len(t, report.Findings, 3)
		require.Contains(t, report.Findings[0], "no store has inputs/000000000001.certificate")
		require.Contains(t, report.Findings[1], "no store has inputs/000000000011.finalization")
		require.Contains(t, report.Findings[2], "the copy of live amendment 1 is unusable")
	}
	require.Len(t, c.auditRange(1, 20).Findings, 2)
}

// A matcher that replays a segment after a restart has no certificates of it.
func TestArchiveThatIsSwitchedOnHasEveryProof(t *testing.T) {
	t.Parallel()
	c := startArchivingCluster(t, 0)
	c.runUntilBatch(19)
	c.StopNode(node.Matcher(0))
	for _, name := range c.store.ListAll() {
		c.store.Remove(name)
	}
	c.runUntilBatch(35)
	c.StartNode(node.Matcher(0), c.newMatcher)
	c.runUntilBatch(75)
	require.Empty(t, c.auditRange(1, 40).Findings)
}

func TestProofsOfEarlierReleasesMayBeMissing(t *testing.T) {
	t.Parallel()
	c, silent := startArchivingCluster(t, 0, func(parameters *protocol.Parameters) { parameters.RulesVersion = protocol.Rules4 }), &memorystore.Store{}
	c.runUntilBatch(75)
	// The first segment is that of release 0.4.0, the second that of 0.5.0, and the third one that 0.5.0 has replayed.
	certificate, err := c.archive.newInputReader().ReadCertificate(20)
	require.NoError(t, errors.Join(err, c.store.Put("inputs/000000000011.certificate", certificate.Append(nil))))
	for _, name := range []string{"000000000001.certificate", "000000000001.finalization", "000000000021.certificate"} {
		c.store.Remove("inputs/" + name)
	}
	require.Empty(t, c.auditRange(1, 40).Findings)
	c.store.Remove("inputs/000000000031.finalization")
	require.Len(t, c.auditRange(1, 40).Findings, 1)

	silent.SetFault(memorystore.Unreachable)
	c.archive.Stores = &objectstore.Group{Stores: []objectstore.Store{c.store, silent}}
	require.Empty(t, c.auditRange(1, 10).Findings)
}
