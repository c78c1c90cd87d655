package records

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestOldClientsGetOnlyTheEnumValuesOfRules1(t *testing.T) {
	encodeRecords := func(code protocol.ResultCode, reason protocol.CloseReason) []byte {
		encoded := (&protocol.Record{Kind: protocol.RecordOutcome, Outcome: protocol.Outcome{Status: 1, Results: []protocol.ResultCode{code}}}).Append(nil)
		encoded = (&protocol.Record{Kind: protocol.RecordOrderRejected, Rejection: protocol.OrderRejection{Operation: 1, Code: code}}).Append(encoded)
		return (&protocol.Record{Kind: protocol.RecordOrderClosed, Closure: protocol.OrderClosure{Reason: reason}}).Append(encoded)
	}
	for code := protocol.ResultPriceOutsideBand; !strings.Contains(code.String(), "("); code++ {
		require.NotEqual(t, protocol.ResultOK, rules1Codes[code])
		slice := protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 1, encodeRecords(code, protocol.CloseDelisted))
		view, err := NewView(&ledgerclient.Batch{Slices: [][]byte{slice}})
		require.NoError(t, err)
		selection := &Selection{Traders: []protocol.TraderID{1}, ExcludedKinds: GetUnknownKinds(0), Canonical: true, KnowsOnlyRules1: true}
		fragment, err := new(Encoder).EncodeFragment(view, selection, 0)
		require.NoError(t, err)
		var batch kiwarav1.SettledBatch
		require.NoError(t, batch.UnmarshalVT(fragment.Body))
		require.Equal(t, encodeRecords(rules1Codes[code], protocol.CloseCancelled), batch.Traders[0].CanonicalRecords)
	}
}
