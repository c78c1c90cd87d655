package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
)

// buildOpenings returns each operation that opens an order. The tests of the TypeScript SDK have the post-only ones.
func buildOpenings(isPostOnly bool) []protocol.Operation {
	order := sampleOrder
	order.PostOnly = isPostOnly
	revision := protocol.OrderRevision{Quantity: protocol.Decimal{Mantissa: 2}, Price: protocol.Decimal{Mantissa: 3}, PostOnly: isPostOnly}
	return []protocol.Operation{
		{Kind: protocol.OperationPlaceOrder, Order: order}, {Kind: protocol.OperationReplaceOrder, TargetOrderID: 9, Order: order},
		{Kind: protocol.OperationPlaceUniqueOrder, Order: order}, {Kind: protocol.OperationAmendOrder, TargetOrderID: 9, Revision: &revision},
	}
}

func TestPostOnlyFixture(t *testing.T) {
	operations := buildOpenings(true)
	body := protocol.AppendBody(nil, operations...)
	fixture.CheckBytes(t, "body_post_only", body)
	packed, _ := protocol.PackBody(nil, body)
	fixture.CheckBytes(t, "packed_body_post_only", packed)
	decoded, err := protocol.DecodeBody(nil, body)
	require.NoError(t, err)
	require.Equal(t, operations, decoded)
	requirePackedRoundTrip(t, operations...)
	for _, operation := range decoded {
		require.Equal(t, protocol.Rules5, operation.GetMinRules())
	}
}

func TestPostOnlyChangesNoLength(t *testing.T) {
	for index, operation := range buildOpenings(true) {
		flagged, plain := protocol.AppendBody(nil, operation), protocol.AppendBody(nil, buildOpenings(false)[index])
		require.Len(t, flagged, len(plain))
		flagged, _ = protocol.PackBody(nil, flagged)
		plain, _ = protocol.PackBody(nil, plain)
		require.Len(t, flagged, len(plain))
	}
}

func TestRecordCannotBePostOnly(t *testing.T) {
	record := protocol.Record{Kind: protocol.RecordOrderOpened, Order: buildOpenings(true)[0].Order}
	var reader protocol.RecordReader
	reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: record.Append(nil)})
	require.False(t, reader.Next())
	require.ErrorContains(t, reader.Err(), "side 3 is undefined")
}

// Such a body was invalid under rules 3 and 4, whose results must not change.
func TestPostOnlyEntryCannotCompleteALiteral(t *testing.T) {
	for _, isPostOnly := range []bool{false, true} {
		order := protocol.AppendBody(nil, buildOpenings(isPostOnly)[0])
		missingKeyBytes := len(protocol.PublicKey{}) - len(order[1:])
		literal := append([]byte{byte(1 + missingKeyBytes), byte(protocol.OperationRevokeKey)}, make([]byte, missingKeyBytes)...)
		packed, _ := protocol.PackBody(literal, order)
		body, isValid := protocol.UnpackBody(nil, packed)
		require.Equal(t, !isPostOnly, isValid)
		decoded, err := protocol.DecodeBody(nil, body)
		require.NoError(t, err)
		require.Len(t, decoded, 1)
	}
}
