package protocol_test

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
)

func TestExtendedRecordsFixture(t *testing.T) {
	results := []protocol.ResultCode{protocol.ResultOK, protocol.ResultWouldCross, protocol.ResultApprovalPending}
	var encoded []byte
	for _, record := range []protocol.Record{
		{Kind: protocol.RecordOutcome, Outcome: protocol.Outcome{Nonce: 1, Status: protocol.OutcomeApplied, Results: results}},
		{Kind: protocol.RecordOrderRejected, Rejection: protocol.OrderRejection{ClientOrderID: 2, Operation: protocol.OperationPlaceOrder, Code: protocol.ResultWouldCross}},
		{Kind: protocol.RecordLimitChanged, Limit: protocol.Limit{Kind: protocol.LimitFeeDiscountPPM, Value: 1000}},
		{Kind: protocol.RecordKeyRevoked, Key: protocol.TraderKey{Key: protocol.PublicKey{3}, ReadOnly: true, Scope: &protocol.KeyScope{LastAccount: 9}}},
	} {
		var reader protocol.RecordReader
		reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: record.Append(nil)})
		require.True(t, reader.Next(), reader.Err())
		require.Equal(t, record, reader.Record)
		require.Equal(t, byte(reader.ExtensionKind), record.Append(nil)[reader.ExtensionOffset])
		require.Len(t, record.Append(nil), reader.Offset())
		encoded = record.Append(encoded)
	}
	fixture.CheckBytes(t, "records_extended", encoded)
}

func TestEachExtendedRecordHasOneEncoding(t *testing.T) {
	key := "07" + strings.Repeat("00", len(protocol.PublicKey{}))
	for name, text := range map[string]string{
		"would_cross without an extension":   "0302011d",
		"an extension that changes no code":  "030201092309",
		"an extension of another base code":  "03020108231d",
		"an extension without a record":      "231d",
		"a scope without an extension":       key + "030009000000",
		"a scope of a full key":              key + "00210009000000",
		"a later limit without an extension": "100a01",
		"an earlier limit in an extension":   "220101",
	} {
		records, err := hex.DecodeString(text)
		require.NoError(t, err)
		var reader protocol.RecordReader
		reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: records})
		for reader.Next() {
			continue
		}
		require.Error(t, reader.Err(), name)
	}
}

func TestOnlyAClientSkipsTheKindsOfLaterReleases(t *testing.T) {
	later := []byte{byte(protocol.GetLastRecordKind()) + 1, 2, 0xff, 0xff}
	known := (&protocol.Record{Kind: protocol.RecordAccountCreated, Account: 5}).Append(nil)
	section := &protocol.Section{Kind: protocol.SectionTrader, Records: slices.Concat(later, later, known, later)}
	var reader protocol.RecordReader
	reader.Reset(section)
	require.True(t, reader.NextKnown())
	require.EqualValues(t, 5, reader.Account)
	require.False(t, reader.NextKnown())
	require.NoError(t, reader.Err())

	reader.Reset(section)
	require.False(t, reader.Next())
	require.Error(t, reader.Err())

	reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: later[:3]})
	require.False(t, reader.NextKnown())
	require.Error(t, reader.Err())
}
