package clientcore

import (
	"encoding/hex"
	"encoding/json"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

type object = map[string]any

// listVectorBodies covers every operation kind. The TypeScript tests build the same operations.
func listVectorBodies() [][]protocol.Operation {
	key := protocoltest.DeriveKey("trader", 1).PublicKey()
	replacement := protocol.Order{
		ClientOrderID: 1<<64 - 1, Account: 1 << 40, Instrument: 2999, Side: protocol.SideSell,
		TimeInForce: protocol.GoodTillTime, Price: 128, Quantity: 1 << 32, ExpiryMS: 1_800_000_060_000,
	}
	return [][]protocol.Operation{
		{newPlaceOrder(1)},
		{
			newCancelOrder(1),
			{Kind: protocol.OperationCancelAll, FilterByInstrument: true, Instrument: 7},
			{Kind: protocol.OperationSetDeadManSwitch, TimeoutMS: 5000},
		},
		{
			{Kind: protocol.OperationReplaceOrder, TargetOrderID: 1, TargetQuantity: 300, Order: replacement},
			{Kind: protocol.OperationCancelAll, FilterByAccount: true, Account: 2},
			{Kind: protocol.OperationTransfer, Account: 2, Destination: 3, Asset: 1, Amount: 500},
			{Kind: protocol.OperationIssue, Destination: 3, Asset: 1, Amount: 500},
			{Kind: protocol.OperationRedeem, Account: 2, Asset: 1, Amount: 500},
			{Kind: protocol.OperationCreateAccount},
			{Kind: protocol.OperationAddKey, Key: key, TradeOnly: true},
			{Kind: protocol.OperationRevokeKey, Key: key},
			{Kind: protocol.OperationRegisterTrader, Key: key},
			{Kind: protocol.OperationRegisterAsset, NewAsset: &protocol.Asset{Symbol: "CCC", Decimals: 8, IssuerAccount: 300}},
			{Kind: protocol.OperationListInstrument, NewInstrument: &protocol.Instrument{Symbol: "CCC-USD", Base: 3, LotUnits: 1000, TickUnits: 5, FeeRatePPM: 250}},
			{Kind: protocol.OperationSetHalt, Instrument: 2, Halted: true},
		},
	}
}

// TestVectors compares what a Core sends and verifies with the test vectors that all SDKs share.
func TestVectors(t *testing.T) {
	h := newHarness(t, Config{BundleInterval: -1})
	var envelopes []*Envelope
	for _, operations := range listVectorBodies() {
		envelopes = append(envelopes, h.submitOperations(1, operations...))
	}
	frame := encodeFrame(t, newVerdicts(101, protocol.VerdictAdmitted, envelopes...))
	h.HandleFrame(frame)

	var described []object
	for _, envelope := range envelopes {
		reveal := envelope.buildReveal()
		described = append(described, object{
			"nonce": strconv.FormatUint(envelope.Nonce, 10), "expiry_batch": envelope.ExpiryBatch,
			"salt": hex.EncodeToString(envelope.salt[:]), "body": hex.EncodeToString(envelope.Body),
			"commitment": envelope.Commitment, "id": envelope.ID, "envelope": hex.EncodeToString(envelope.Append(nil)),
			"handle": envelope.FormatHandle(testNetwork, OperationRange{0, len(envelope.Tags)}),
			"reveal": hex.EncodeToString(reveal.Append(nil)), "acknowledgment": envelope.BuildAcknowledgment(testNetwork),
		})
	}
	seed, credential := h.core.roster.findTrader(1).Key.Seed(), collectSent(h, (*kiwarav1.ClientMessage).GetAuthenticate)[0].Credentials[0]
	text, err := json.MarshalIndent(object{
		"network": object{
			"version": testNetwork.Version, "id": testNetwork.ID, "matchers": testNetwork.Matchers, "gateways": testNetwork.Gateways,
		},
		"trader": object{"id": 1, "seed": hex.EncodeToString(seed[:]), "key": hex.EncodeToString(credential.Key)},
		"authentication": object{
			"gateway": 0, "challenge": protocol.Hash{}, "signature": hex.EncodeToString(credential.Signature),
		},
		"amendments":            newAmendedNetwork(t).Amendments,
		"envelopes":             described,
		"acknowledgments_frame": hex.EncodeToString(frame),
	}, "", "  ")
	require.NoError(t, err)
	fixture.CheckText(t, "vectors.json", string(text)+"\n")
}
