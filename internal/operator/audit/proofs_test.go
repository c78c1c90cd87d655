package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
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
	knownissue.ExpectFailure(t, 1041, func(t testing.TB) { require.NotEmpty(t, c.auditRange(1, 10).Findings) })

	c.store.Corrupt("inputs/000000000011.certificate", 20)
	c.store.Corrupt(amendmentName, 20)
	report := c.auditRange(11, 20)
	require.Len(t, report.Findings, 2)
	require.Contains(t, report.Findings[0], "the certificate of the inputs of batches 11 to 20 is unusable")
	require.Contains(t, report.Findings[1], "the copy of live amendment 1 is unusable")
	require.EqualValues(t, 10, report.RecomputedCount)
}

// Release 0.4.0 archived no certificates of inputs.
func TestAuditWithoutInputCertificatesToleratesASilentStore(t *testing.T) {
	t.Parallel()
	c, silent := startArchivingCluster(t, 0), &memorystore.Store{}
	c.runUntilBatch(75)
	c.store.Remove("inputs/000000000001.certificate")
	silent.SetFault(memorystore.Unreachable)
	c.archive.Stores = &objectstore.Group{Stores: []objectstore.Store{c.store, silent}}
	require.Empty(t, c.auditRange(1, 10).Findings)
}
