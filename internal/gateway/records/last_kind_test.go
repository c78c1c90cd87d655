package records

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/proof"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestRequestWithoutLastRecordKindGetsTrueReasons(t *testing.T) {
	const code = protocol.ResultPriceOutsideBand
	var expected []byte
	for _, record := range []protocol.Record{
		{Kind: protocol.RecordOutcome, Outcome: protocol.Outcome{Status: protocol.OutcomeApplied, Results: []protocol.ResultCode{code}}},
		{Kind: protocol.RecordOrderRejected, Rejection: protocol.OrderRejection{Operation: protocol.OperationPlaceOrder, Code: code}},
		{Kind: protocol.RecordOrderClosed, Closure: protocol.OrderClosure{Reason: protocol.CloseDelisted}},
	} {
		expected = record.Append(expected)
	}
	withLaterKind := (&protocol.Record{Kind: protocol.RecordExcusedMiss}).Append(slices.Clone(expected))
	slice := protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 1, withLaterKind)
	view, err := NewView(&ledgerclient.Batch{Slices: [][]byte{slice}})
	require.NoError(t, err)
	selection := &Selection{Traders: []protocol.TraderID{1}, ExcludedKinds: GetUnknownKinds(0), Canonical: true}
	fragment, err := new(Encoder).EncodeFragment(view, selection, 0)
	require.NoError(t, err)
	var batch kiwarav1.SettledBatch
	require.NoError(t, batch.UnmarshalVT(fragment.Body))
	require.Equal(t, expected, batch.Traders[0].CanonicalRecords)
}

var extendedRecords = []protocol.Record{
	{Kind: protocol.RecordOutcome, Outcome: protocol.Outcome{Status: protocol.OutcomeApplied, Results: []protocol.ResultCode{protocol.ResultWouldCross, protocol.ResultApprovalPending}}},
	{Kind: protocol.RecordOrderRejected, Rejection: protocol.OrderRejection{Operation: protocol.OperationPlaceOrder, Code: protocol.ResultWouldCross}},
	{Kind: protocol.RecordKeyAdded, Key: protocol.TraderKey{TradeOnly: true, Scope: &protocol.KeyScope{LastAccount: 9}}},
	{Kind: protocol.RecordLimitChanged, Limit: protocol.Limit{Kind: protocol.LimitFeeDiscountPPM, Value: 1}},
}

// baseRecords is what a client of rules 4 gets of extendedRecords.
var baseRecords = []protocol.Record{
	{Kind: protocol.RecordOutcome, Outcome: protocol.Outcome{Status: protocol.OutcomeApplied, Results: []protocol.ResultCode{protocol.ResultInvalidPrice, protocol.ResultNotAuthorized}}},
	{Kind: protocol.RecordOrderRejected, Rejection: protocol.OrderRejection{Operation: protocol.OperationPlaceOrder, Code: protocol.ResultInvalidPrice}},
	{Kind: protocol.RecordKeyAdded, Key: protocol.TraderKey{TradeOnly: true}},
}

func joinRecords(records ...protocol.Record) (encoded []byte) {
	for _, record := range records {
		encoded = record.Append(encoded)
	}
	return encoded
}

func TestExtensionsAboveLastRecordKindAreOmitted(t *testing.T) {
	slice := protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 1, joinRecords(extendedRecords...))
	view, err := NewView(&ledgerclient.Batch{Slices: [][]byte{slice}})
	require.NoError(t, err)
	for excludedKinds, expected := range map[uint64][]protocol.Record{
		GetUnknownKinds(uint32(protocol.RecordStatusChanged)):     baseRecords,
		GetUnknownKinds(uint32(protocol.GetLastRecordKind())):     extendedRecords,
		^uint64(1 << protocol.RecordOutcome):                      baseRecords[:1],
		^(1<<protocol.RecordOutcome | protocol.ExtensionKindMask): extendedRecords[:1],
	} {
		fragment, err := new(Encoder).EncodeFragment(view, &Selection{Traders: []protocol.TraderID{1}, ExcludedKinds: excludedKinds, Canonical: true}, 0)
		require.NoError(t, err)
		var batch kiwarav1.SettledBatch
		require.NoError(t, batch.UnmarshalVT(fragment.Body))
		require.Equal(t, joinRecords(expected...), batch.Traders[0].CanonicalRecords, "excluded kinds %x", excludedKinds)
	}
}

func TestProofWithAKindAboveLastRecordKindIsAnError(t *testing.T) {
	encodeProof := func(records ...protocol.Record) error {
		slice := protocol.AppendSection([]byte{protocol.ProvableSliceVersion}, protocol.SectionTrader, 1, joinRecords(records...))
		slice = append(slice, make([]byte, protocol.SaltBytes)...)
		proven, err := proof.ProveSections(&ledgerrpc.Slice{Data: slice}, func(*protocol.Section) bool { return true })
		require.NoError(t, err)
		view, err := NewView(&ledgerclient.Batch{Slices: [][]byte{proven}})
		require.NoError(t, err)
		selection := &Selection{Traders: []protocol.TraderID{1}, ExcludedKinds: GetUnknownKinds(uint32(protocol.RecordStatusChanged)), Proofs: true, RefusesUnknownProofs: true}
		_, err = new(Encoder).EncodeFragment(view, selection, 0)
		return err
	}
	require.NoError(t, encodeProof(baseRecords...))
	for _, record := range append(slices.Clone(extendedRecords), protocol.Record{Kind: protocol.RecordOrderIDUsed}) {
		err := encodeProof(baseRecords[0], record)
		require.ErrorContains(t, err, "upgrade the client", record.Kind)
		require.False(t, ConvertError(err).IsTransient())
	}
}
