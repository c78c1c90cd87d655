package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var rules2Records = []protocol.Record{
	{Kind: protocol.RecordLimitChanged, Limit: protocol.Limit{Kind: protocol.LimitHistoryRate, Value: 4096}},
	{Kind: protocol.RecordMovement, Movement: protocol.Movement{
		Kind: protocol.MovementTransfer, Account: 5, Counterparty: 9, Asset: 1, Amount: -350, ID: 77, Reference: "invoice 12",
	}},
}

func encodeProvableSlice(saltKey [protocol.SaltBytes]byte) []byte {
	opened := protocol.Record{Kind: protocol.RecordOrderOpened, Order: sampleOrder}
	slice := protocol.AppendSection([]byte{protocol.ProvableSliceVersion}, protocol.SectionTrader, 3, rules2Records[0].Append(nil))
	slice = protocol.AppendSection(slice, protocol.SectionTraderPart, 2, rules2Records[1].Append(nil))
	return append(protocol.AppendSection(slice, protocol.SectionOrderChanges, 3, opened.Append(nil)), saltKey[:]...)
}

func TestProvableSliceFixture(t *testing.T) {
	slice := encodeProvableSlice([protocol.SaltBytes]byte{1})
	leaf := protocol.SliceLeaf(protocoltest.NewFixtureNetwork(), 3, slice)
	fixture.CheckBytes(t, "provable_slice_and_leaf", slices.Concat(slice, leaf[:]))
	var visited []string
	require.NoError(t, protocol.VisitRecords(slice, func(_ *protocol.Section, record *protocol.Record) { visited = append(visited, record.String()) }))
	require.Equal(t, []string{rules2Records[0].String(), rules2Records[1].String()}, visited)
}

func TestSectionProofBindsItsSectionAndShard(t *testing.T) {
	network, slice := protocoltest.NewFixtureNetwork(), encodeProvableSlice([protocol.SaltBytes]byte{1})
	tree, err := protocol.NewSectionTree(slice)
	require.NoError(t, err)
	resalted, err := protocol.NewSectionTree(encodeProvableSlice([protocol.SaltBytes]byte{2}))
	require.NoError(t, err)
	for index, sections := 0, protocol.NewSliceReader(slice); sections.Next(); index++ {
		proof := tree.ProveSection(index)
		leaf, err := proof.ComputeSliceLeaf(network, 3, sections.Encoded)
		require.NoError(t, err)
		require.Equal(t, protocol.SliceLeaf(network, 3, slice), leaf)
		require.NotEqual(t, protocol.SliceLeaf(network, 2, slice), leaf)
		require.NotEqual(t, resalted.ProveSection(index).Path[0], proof.Path[0], "a neighbor's leaf depends on the salt key")
		_, err = proof.ComputeSliceLeaf(network, 3, sections.Encoded[1:])
		require.Error(t, err)
	}
}

func TestLongSectionHasAProof(t *testing.T) {
	network, slice := protocoltest.NewFixtureNetwork(), []byte{protocol.ProvableSliceVersion}
	for id, length := range []int{10, 1 << 17, 10, 1 << 18} {
		slice = protocol.AppendSection(slice, protocol.SectionTrader, uint32(id), slices.Repeat([]byte{byte(id)}, length))
	}
	slice = append(slice, make([]byte, protocol.SaltBytes)...)
	tree, err := protocol.NewSectionTree(slice)
	require.NoError(t, err)
	for index, sections := 0, protocol.NewSliceReader(slice); sections.Next(); index++ {
		proof := tree.ProveSection(index)
		leaf, err := proof.ComputeSliceLeaf(network, 3, sections.Encoded)
		require.NoError(t, err)
		require.Equal(t, protocol.SliceLeaf(network, 3, slice), leaf)
	}
}

func TestSliceLeafCoversEveryByte(t *testing.T) {
	network, slice := protocoltest.NewFixtureNetwork(), encodeProvableSlice([protocol.SaltBytes]byte{1})
	leaf := protocol.SliceLeaf(network, 0, slice)
	for offset := range slice {
		changed := slices.Clone(slice)
		changed[offset] ^= 3
		require.NotEqual(t, leaf, protocol.SliceLeaf(network, 0, changed), "offset %d", offset)
		require.NotEqual(t, leaf, protocol.SliceLeaf(network, 0, slice[:offset]), "length %d", offset)
	}
	require.Zero(t, protocol.SliceLeaf(network, 0, slice[:1+protocol.SaltBytes]), "an empty slice has no salt key")
}
