package protocol_test

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// rules5Operations are also in the tests of the TypeScript SDK.
var rules5Operations = []protocol.Operation{
	{Kind: protocol.OperationOpenSession, SessionID: 0x0102030405060708, Generation: 300},
	{Kind: protocol.OperationSessionRequest, Generation: 300, GuardedCount: 2, Reference: "\x00\xffA"},
	{Kind: protocol.OperationPlaceUniqueOrder, Order: sampleOrder},
	{Kind: protocol.OperationAmendOrder, TargetOrderID: 300, Revision: &protocol.OrderRevision{
		Quantity: protocol.Decimal{Mantissa: 15, Scale: 1}, Price: protocol.Decimal{Mantissa: 10_025, Scale: 2}, OpenQuantity: protocol.Decimal{Mantissa: 2},
	}},
	{Kind: protocol.OperationSetLimit, Trader: 3, Limit: protocol.Limit{Kind: protocol.LimitUniqueOrderIDs, Value: 500}},
}

func TestRules5BodyFixture(t *testing.T) {
	body := protocol.AppendBody(nil, rules5Operations...)
	fixture.CheckBytes(t, "body_rules5", body)
	packed, _ := protocol.PackBody(nil, body)
	fixture.CheckBytes(t, "packed_body_rules5", packed)
	decoded, err := protocol.DecodeBody(nil, body)
	require.NoError(t, err)
	require.Equal(t, rules5Operations, decoded)
	for _, operation := range decoded {
		require.Equal(t, protocol.Rules5, operation.GetMinRules())
	}
}

func TestRules5RecordsFixture(t *testing.T) {
	records := []protocol.Record{
		{Kind: protocol.RecordOrderIDUsed, UsedID: protocol.UsedOrderID{ClientOrderID: 300, FirstBatch: 7}},
		{Kind: protocol.RecordSessionOpened, Session: protocol.Session{ID: 0x0102030405060708, Generation: 300, RequestCount: 5}},
		{Kind: protocol.RecordSessionRequest, Request: protocol.SessionRequest{SessionID: 0x0102030405060708, RequestCount: 6, OperationCount: 2, Reference: "\x00\xffA"}},
	}
	var encoded []byte
	for _, record := range records {
		var reader protocol.RecordReader
		reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: record.Append(nil)})
		require.True(t, reader.Next())
		require.Equal(t, record, reader.Record)
		encoded = record.Append(encoded)
	}
	fixture.CheckBytes(t, "records_rules5", encoded)
}

func TestLaterLimitsFixture(t *testing.T) {
	limits := protocol.Limits{protocol.LimitQuotaSlots: protocol.MaxLimitValue, protocol.LimitHistoryRate: 3, protocol.LimitUniqueOrderIDs: 500}
	encoded := limits.Append(nil)
	fixture.CheckBytes(t, "limits_rules5", encoded)
	decoder := codec.NewDecoder(encoded)
	require.Equal(t, limits, protocol.ReadLimits(decoder))
	require.NoError(t, decoder.Finish())

	const listBytes = 4
	for _, list := range [][]byte{{0}, {1, 8, 0}, {1, 7, 1}, {2, 8, 1, 8, 1}, {1, 99, 1}} {
		decoder = codec.NewDecoder(append(encoded[:len(encoded)-listBytes], list...))
		protocol.ReadLimits(decoder)
		require.Error(t, decoder.Finish(), "list %v", list)
	}
}

func TestDecodeBodyRejectsInvalidRequests(t *testing.T) {
	cancel, request := protocol.Operation{Kind: protocol.OperationCancelOrder}, protocol.Operation{Kind: protocol.OperationSessionRequest, GuardedCount: 1}
	unknownFlag := protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationAmendOrder, Revision: &protocol.OrderRevision{}})
	unknownFlag[3] = 2
	for expected, body := range map[string][]byte{
		"guards operation 2, but there are 2": protocol.AppendBody(nil, cancel, request),
		"operation 1 is session_request":      protocol.AppendBody(nil, request, request, cancel),
		"operation 1 is open_session":         protocol.AppendBody(nil, request, protocol.Operation{Kind: protocol.OperationOpenSession}),
		"operation 1 is transfer":             protocol.AppendBody(nil, request, protocol.Operation{Kind: protocol.OperationTransfer}),
		"count of a session_request is 0":     protocol.AppendBody(nil, protocol.Operation{Kind: request.Kind}, cancel),
		"has 85 bytes, expected at most 84":   protocol.AppendBody(nil, protocol.Operation{Kind: request.Kind, GuardedCount: 1, Reference: strings.Repeat("A", 85)}, cancel),
		"generation is 1099511627776":         protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationOpenSession, Generation: 1 << 40}),
		"flags of amend_order are 0x2":        unknownFlag,
	} {
		_, err := protocol.DecodeBody(nil, body)
		require.ErrorContains(t, err, expected)
	}
}

func TestPackedLengthOfARequestHidesItsValues(t *testing.T) {
	measure := func(operations ...protocol.Operation) int {
		requirePackedRoundTrip(t, operations...)
		packed, _ := protocol.PackBody(nil, protocol.AppendBody(nil, operations...))
		return len(packed)
	}
	for width := range 33 {
		order := protocol.Order{
			ClientOrderID: math.MaxUint64, Account: 1<<30 - 1, Instrument: 1<<24 - 1, Quantity: 1 << width, Price: protocol.MaxOrderUnits >> width, ExpiryMS: math.MaxInt64,
		}
		require.Equal(t, 33, measure(protocol.Operation{Kind: protocol.OperationPlaceUniqueOrder, Order: order}))
		order.TimeInForce = protocol.GoodTillTime
		require.Equal(t, 42, measure(protocol.Operation{Kind: protocol.OperationPlaceUniqueOrder, Order: order}))
		amend := protocol.Operation{Kind: protocol.OperationAmendOrder, TargetOrderID: math.MaxUint64 >> width, Revision: &protocol.OrderRevision{}}
		request := protocol.Operation{
			Kind: protocol.OperationSessionRequest, Generation: protocol.MaxSessionGeneration >> width, GuardedCount: 1, Reference: strings.Repeat("A", protocol.MaxSessionReferenceBytes),
		}
		require.Equal(t, 95+40, measure(request, amend))
	}
	source := protocoltest.OperationSource{Random: rand.New(rand.NewPCG(1, 2))}
	for range 2000 {
		requirePackedRoundTrip(t, source.DrawRules5Operations(1, 100, 1000)...)
	}
}

func TestParseDecimal(t *testing.T) {
	for text, expected := range map[string]string{
		"1": "1", "100.2500": "100.25", ".5": "0.5", "7.": "7", "00.001": "0.001", "100": "100", "1844674407.3709551615000": "1844674407.3709551615",
	} {
		value, err := protocol.ParseDecimal(text)
		require.NoError(t, err)
		require.Equal(t, expected, value.String())
	}
	for _, text := range []string{"", ".", "0", "0.00", "-1", "+1", "1e3", "1_0", "1.2.0", " 1", "18446744073709551616", "0." + strings.Repeat("0", 255) + "1"} {
		_, err := protocol.ParseDecimal(text)
		require.ErrorContains(t, err, "not a positive decimal number", text)
	}
}
