package records

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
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
