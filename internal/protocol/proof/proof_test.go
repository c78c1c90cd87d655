package proof_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/proof"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

var saltKey = protocol.Hash(bytes.Repeat([]byte("SALT"), 8))

// newSlice returns a slice of shard 1 of 4, with one movement of each trader.
func newSlice(traderCount int) []byte {
	slice := []byte{protocol.ProvableSliceVersion}
	for trader := uint32(1); trader < 4*uint32(traderCount); trader += 4 {
		record := protocol.Record{Kind: protocol.RecordMovement, Movement: protocol.Movement{Kind: 1, Amount: -5, Reference: fmt.Sprint("reference ", trader)}}
		slice = protocol.AppendSection(slice, protocol.SectionTrader, trader, record.Append(nil))
	}
	return append(slice, saltKey[:protocol.SaltBytes]...)
}

func isTrader5(section *protocol.Section) bool { return section.ID == 5 }

func proveRecords(t *testing.T, network *protocol.Network) []byte {
	empty := []byte{protocol.ProvableSliceVersion}
	shardSlices := [][]byte{empty, newSlice(5), empty, empty}
	entry := ledgerrpc.NewEntry(protocol.ResultHeader{Batch: 9, TimeMS: 1000}, shardSlices, ledgerrpc.NewSliceTree(network, shardSlices))
	entry.Certificate.Signatures = protocoltest.SignQuorum(network, 9, entry.Certificate.Header.Digest(network))
	proven, err := proof.ProveSections(&entry.Slices[1], isTrader5)
	require.NoError(t, err)
	sections := protocol.NewSliceReader(proven)
	require.True(t, sections.Next())
	return proof.EncodeRecords(entry.Certificate.Append(nil), []proof.Section{{Proven: sections.Records}})
}

func proveBalances(t *testing.T, network *protocol.Network) []byte {
	scan := func(visitor shardstate.Visitor) {
		for id := range protocol.AccountID(40) {
			visitor.VisitAccount(&shardstate.Account{ID: id, Owner: protocol.TraderID(id / 8), Holdings: []shardstate.Holding{{Asset: 1, Amount: 100 + int64(id)}}})
		}
	}
	certificate := shardstate.NewCertificate(network, protocol.ResultHeader{Batch: 9}, saltKey, scan)
	certificate.Signatures = protocoltest.SignQuorum(network, 9, certificate.Header.Digest(network))
	prover, err := certificate.NewProver(network, func(visitor shardstate.Visitor) error { scan(visitor); return nil })
	require.NoError(t, err)
	accounts, err := prover.ProveAccount(13)
	require.NoError(t, err)
	return proof.EncodeBalances(certificate, accounts)
}

func TestProofDisclosesOneTrader(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	records, balances := proveRecords(t, network), proveBalances(t, network)
	fixture.CheckBytes(t, "records", records)
	fixture.CheckBytes(t, "balances", balances)
	require.Equal(t, 1, bytes.Count(records, []byte("reference")))
	require.NotContains(t, string(records)+string(balances), "SALT")
	statement, err := proof.Verify(network, balances)
	require.NoError(t, err)
	require.Equal(t, []shardstate.Account{
		{ID: 9, Owner: 1, Holdings: []shardstate.Holding{{Asset: 1, Amount: 109}}}, {ID: 13, Owner: 1, Holdings: []shardstate.Holding{{Asset: 1, Amount: 113}}},
	}, statement.Accounts)
}

func TestNoChangedProofShowsAnotherStatement(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	for _, original := range [][]byte{proveRecords(t, network), proveBalances(t, network)} {
		expected, err := proof.Verify(network, original)
		require.NoError(t, err)
		for i := range original {
			_, err := proof.Verify(network, original[:i])
			require.Error(t, err, "length %d", i)
			changed := slices.Clone(original)
			changed[i] ^= 1
			// The leaf count of a state tree is not signed, and some other counts give the same path.
			if statement, err := proof.Verify(network, changed); err == nil {
				require.Equal(t, expected, statement, "byte %d", i)
			}
		}
		_, err = proof.Verify(network, append(original, 0, 0))
		require.Error(t, err)
	}
}

func BenchmarkProveSections(b *testing.B) {
	for _, traderCount := range []int{10, 1250} {
		b.Run(fmt.Sprint(traderCount, " sections"), func(b *testing.B) {
			slice := &ledgerrpc.Slice{Shard: 1, Data: newSlice(traderCount)}
			for b.Loop() {
				_, err := proof.ProveSections(slice, isTrader5)
				require.NoError(b, err)
			}
		})
	}
}
