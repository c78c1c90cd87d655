package protocol_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
)

var (
	sampleOrder = protocol.Order{
		ClientOrderID: 300, Account: 5, Instrument: 7, Side: protocol.SideSell,
		TimeInForce: protocol.GoodTillTime, Price: 10_050, Quantity: 12, ExpiryMS: 1_800_000_000_000,
	}
	sampleAsset      = protocol.Asset{Symbol: "EUR", Decimals: 2, IssuerAccount: 9}
	sampleInstrument = protocol.Instrument{Symbol: "AAA-EUR", Base: 1, Quote: 3, LotUnits: 10, TickUnits: 5, FeeRatePPM: 250}
	sampleOperations = []protocol.Operation{
		{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{ClientOrderID: 1, Account: 2, Instrument: 3, Price: 4, Quantity: 5}},
		{Kind: protocol.OperationCancelOrder, TargetOrderID: math.MaxUint64},
		{Kind: protocol.OperationReplaceOrder, TargetOrderID: 1, TargetQuantity: 5, Order: sampleOrder},
		{Kind: protocol.OperationCancelAll},
		{Kind: protocol.OperationCancelAll, FilterByAccount: true, Account: 2, FilterByInstrument: true, Instrument: 3},
		{Kind: protocol.OperationSetDeadManSwitch, TimeoutMS: 5000},
		{Kind: protocol.OperationTransfer, Account: 2, Destination: 4, Asset: 1, Amount: 1000},
		{Kind: protocol.OperationIssue, Destination: 4, Asset: 1, Amount: 1000},
		{Kind: protocol.OperationRedeem, Account: 2, Asset: 1, Amount: 1000},
		{Kind: protocol.OperationCreateAccount},
		{Kind: protocol.OperationAddKey, Key: protocol.PublicKey{1}, TradeOnly: true},
		{Kind: protocol.OperationRevokeKey, Key: protocol.PublicKey{2}},
		{Kind: protocol.OperationRegisterTrader, Key: protocol.PublicKey{3}},
		{Kind: protocol.OperationRegisterAsset, NewAsset: &sampleAsset},
		{Kind: protocol.OperationListInstrument, NewInstrument: &sampleInstrument},
		{Kind: protocol.OperationSetHalt, Instrument: 3, Halted: true},
	}
)

func TestBodyFixture(t *testing.T) {
	body := protocol.AppendBody(nil, sampleOperations...)
	fixture.CheckBytes(t, "body", body)
	decoded, err := protocol.DecodeBody(nil, body)
	require.NoError(t, err)
	require.Equal(t, sampleOperations, decoded)
}

var rules2Operations = []protocol.Operation{
	{Kind: protocol.OperationTransfer, Account: 2, Destination: 4, Asset: 1, Amount: 1000, MovementID: 300, Reference: "Rechnung 7ä"},
	{Kind: protocol.OperationIssue, Destination: 4, Asset: 1, Amount: 1000, MovementID: 1},
	{Kind: protocol.OperationRedeem, Account: 2, Asset: 1, Amount: 1000, Reference: "r"},
	{Kind: protocol.OperationSetLimit, Trader: 3, Limit: protocol.Limit{Kind: protocol.LimitOpenOrders, Value: 500}},
}

func TestRules2BodyFixture(t *testing.T) {
	body := protocol.AppendBody(nil, rules2Operations...)
	fixture.CheckBytes(t, "body_rules2", body)
	decoded, err := protocol.DecodeBody(nil, body)
	require.NoError(t, err)
	require.Equal(t, rules2Operations, decoded)
	for rules, operations := range map[protocol.RulesVersion][]protocol.Operation{protocol.Rules1: sampleOperations, protocol.Rules2: decoded} {
		for _, operation := range operations {
			require.Equal(t, rules, operation.GetMinRules())
		}
	}
}

func TestLongestOperationsFitOneSlot(t *testing.T) {
	for _, operation := range []protocol.Operation{
		{Kind: protocol.OperationReplaceOrder, TargetOrderID: math.MaxUint64, TargetQuantity: -1, Order: protocol.Order{
			ClientOrderID: math.MaxUint64, Account: math.MaxUint64, Instrument: math.MaxUint32,
			TimeInForce: protocol.GoodTillTime, Price: -1, Quantity: -1, ExpiryMS: -1,
		}},
		{
			Kind: protocol.OperationTransfer, Account: math.MaxUint64, Destination: math.MaxUint64, Asset: math.MaxUint32, Amount: -1,
			MovementID: math.MaxUint64, Reference: strings.Repeat("A", protocol.MaxReferenceBytes),
		},
		{Kind: protocol.OperationListInstrument, NewInstrument: &protocol.Instrument{
			Symbol: strings.Repeat("A", protocol.MaxSymbolBytes), Base: math.MaxUint32, Quote: math.MaxUint32,
			LotUnits: -1, TickUnits: -1, FeeRatePPM: math.MaxUint32,
		}},
	} {
		require.LessOrEqual(t, len(protocol.AppendBody(nil, operation)), protocol.MaxBodyBytesPerSlot)
	}
}

func TestDecodeBodyRejectsInvalidStructure(t *testing.T) {
	tooMany := slices.Repeat([]protocol.Operation{{Kind: protocol.OperationCreateAccount}}, protocol.MaxBodyOperations+1)
	for expected, body := range map[string][]byte{
		"format version is 2":            {2, byte(protocol.OperationCreateAccount)},
		"expected 1 bytes":               protocol.AppendBody(nil),
		"operation kind 99 is undefined": {protocol.BodyVersion, 99},
		"side 4 is undefined":            protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{Side: 4}}),
		"neither an ID nor a reference":  {protocol.BodyVersion, 0x80 + byte(protocol.OperationIssue), 1, 1, 1, 0, 0},
		"without control characters":     protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationIssue, Reference: "a\nb"}),
		"bytes of UTF-8":                 protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationIssue, Reference: "\xff"}),
		"1 trailing bytes":               protocol.AppendBody(nil, tooMany...),
	} {
		_, err := protocol.DecodeBody(nil, body)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzBodyIsCanonical(f *testing.F) {
	f.Add(protocol.AppendBody(nil, sampleOperations...))
	f.Add(protocol.AppendBody(nil, rules2Operations...))
	f.Add(protocol.AppendBody(nil, rules5Operations...))
	f.Fuzz(func(t *testing.T, body []byte) {
		if operations, err := protocol.DecodeBody(nil, body); err == nil {
			require.Equal(t, body, protocol.AppendBody(nil, operations...))
		}
	})
}
