package shardstate

import (
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const exampleAccountCount = 4 * maxLeafAccounts * (2*subtreeLeafCount + 5)

func scanExample(visitor Visitor) {
	for id := range protocol.AccountID(exampleAccountCount) {
		visitor.VisitAccount(&Account{id, protocol.TraderID(id / 100), []Holding{{1, 100 + int64(id)}}})
	}
	visitor.VisitAssets([]protocol.Asset{{Symbol: "USD", Decimals: 2}})
	visitor.VisitListing(&ledgerrpc.Listing{ID: 1, Instrument: protocol.Instrument{Symbol: "A-USD"}})
	visitor.VisitTrader(2, &ledgerrpc.Trader{Accounts: []ledgerrpc.AccountRange{{First: 4, Count: 2}}})
	visitor.VisitOrder(2, &ledgerrpc.OpenOrder{Order: protocol.Order{ClientOrderID: 3, Quantity: 9}, Batch: 6, Remaining: 4})
}

func scanExampleWithoutError(visitor Visitor) error {
	scanExample(visitor)
	return nil
}

func newExample(network *protocol.Network) *Certificate {
	certificate := NewCertificate(network, protocol.ResultHeader{Batch: 150}, protocol.Hash{1}, scanExample)
	certificate.Signatures = protocoltest.SignQuorum(network, 150, certificate.Header.Digest(network))
	return certificate
}

func FuzzCertificateFormat(f *testing.F) {
	encode := func(certificate *Certificate) []byte { return certificate.Append(nil) }
	fixture.FuzzCanonicalFormat(f, "certificate", newExample(protocoltest.NewFixtureNetwork()), DecodeCertificate, encode)
}

func TestEveryFieldOfACertificateIsSigned(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	require.NoError(t, newExample(network).Verify(network))
	for name, change := range map[string]func(*Certificate){
		"salt key":             func(c *Certificate) { c.SaltKey[0]++ },
		"shard root":           func(c *Certificate) { c.ShardRoots[3][0]++ },
		"shard count":          func(c *Certificate) { c.ShardRoots = []protocol.Hash{c.Header.Root} },
		"first detailed batch": func(c *Certificate) { c.Header.FirstDetailedBatch++ },
		"quorum":               func(c *Certificate) { c.Signatures = c.Signatures[1:] },
	} {
		certificate := newExample(network)
		change(certificate)
		require.Error(t, certificate.Verify(network), name)
	}
}

func TestExtraRowFailsOnlyItsShard(t *testing.T) {
	certificate := newExample(protocoltest.NewFixtureNetwork())
	scan := func(visitor Visitor) error {
		scanExample(visitor)
		visitor.VisitOrder(2, &ledgerrpc.OpenOrder{Remaining: 1})
		return nil
	}
	require.NoError(t, certificate.CheckShards(protocoltest.NewFixtureNetwork(), []int{0, 1, 3}, scan))
	require.ErrorIs(t, certificate.CheckShards(protocoltest.NewFixtureNetwork(), []int{2}, scan), ErrMismatch)
}

func TestAccountProofShowsOneBalanceAndNoOther(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	certificate := newExample(network)
	prover, err := certificate.NewProver(network, scanExampleWithoutError)
	require.NoError(t, err)
	otherProver, err := NewCertificate(network, protocol.ResultHeader{Batch: 150}, protocol.Hash{2}, scanExample).NewProver(network, scanExampleWithoutError)
	require.NoError(t, err)
	for _, id := range []protocol.AccountID{0, 50*subtreeLeafCount - 1, 50*subtreeLeafCount + 9, exampleAccountCount - 2} {
		proof, err := prover.ProveAccount(id)
		require.NoError(t, err)
		require.Contains(t, proof.Accounts, Account{id, protocol.TraderID(id / 100), []Holding{{1, 100 + int64(id)}}})
		for _, account := range proof.Accounts {
			require.EqualValues(t, id/100, account.Owner)
		}
		require.NoError(t, proof.Verify(network, &certificate.Header, certificate.Signatures))
		proof.Accounts[0].Holdings[0].Amount++
		require.Error(t, proof.Verify(network, &certificate.Header, certificate.Signatures))

		other, err := otherProver.ProveAccount(id)
		require.NoError(t, err)
		require.NotEqual(t, proof.Path[0], other.Path[0], "the neighbor's leaf does not depend on the salt key")
	}
	_, err = prover.ProveAccount(exampleAccountCount)
	require.ErrorContains(t, err, "does not exist")
}

func TestRootsOmitTheWithdrawalsOfOrdersBeforeARecovery(t *testing.T) {
	const lastBatch, resumeBatch = 50, 100
	recovered := protocoltest.NewNetwork(protocoltest.NewGenesis())
	protocoltest.Amend(recovered, resumeBatch, protocol.Recovery{LastBatch: lastBatch, ResumeBatch: resumeBatch}.Change())
	for batch, expected := range map[uint64]uint64{lastBatch: 0, resumeBatch - 1: resumeBatch, 2 * resumeBatch: resumeBatch, resumeBatch + protocol.WithdrawalTransitionBatches: 0} {
		require.Equal(t, expected, findFirstFlaggedBatch(recovered, batch), "batch %d", batch)
	}
}

func TestOrdersShareLeavesFromRules5(t *testing.T) {
	const trader, orderCount = 2, 130
	for rules, leafOrderCount := range map[protocol.RulesVersion]int{protocol.Rules4: 1, protocol.Rules5: 64} {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.RulesVersion = rules
		network, saltKey := protocoltest.NewNetwork(genesis), protocol.Hash{1}
		var rows [][]byte
		certificate := NewCertificate(network, protocol.ResultHeader{Batch: 150}, saltKey, func(visitor Visitor) {
			for _, id := range []byte{trader, trader + byte(genesis.Parameters.ShardCount)} {
				visitor.VisitTrader(protocol.TraderID(id), &ledgerrpc.Trader{})
				rows = append(rows, new(ledgerrpc.Trader).Append([]byte{4, id}))
				for index := range orderCount {
					order := &ledgerrpc.OpenOrder{Order: protocol.Order{ClientOrderID: uint64(index), Quantity: 9}, Batch: 6, Remaining: 4}
					visitor.VisitOrder(protocol.TraderID(id), order)
					if index%leafOrderCount == 0 {
						rows = append(rows, nil)
					}
					rows[len(rows)-1] = order.Append(append(rows[len(rows)-1], 5, id))
				}
			}
		})
		block, err := aes.NewCipher(saltKey[:])
		require.NoError(t, err)
		var leaves []protocol.Hash
		for index, row := range rows {
			salt := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, trader), uint64(index))
			block.Encrypt(salt, salt)
			leaves = append(leaves, sha256.Sum256(slices.Concat([]byte{0}, salt, row)))
		}
		require.Equal(t, merkle.NewTree(leaves).Root(), certificate.ShardRoots[trader], "rules %d", rules)
	}
}
