package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestFeeRefundIsATransferFromTheFeeAccount(t *testing.T) {
	catalog, err := client.NewCatalog(&kiwarav1.Catalog{Assets: []*kiwarav1.Asset{{Symbol: "USD", Decimals: 2}}})
	require.NoError(t, err)
	formatter := rowFormatter{table: Transfers, catalog: catalog, batch: 7, time: "T", feeAccount: 1}
	record := protocol.Record{Kind: protocol.RecordFeeRefund, Refund: protocol.FeeRefund{ClientOrderID: 9, Account: 6, Amount: 1200}}
	text, err := formatter.formatSlice(protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 3, record.Append(nil)))
	require.NoError(t, err)
	require.Equal(t, "T,7,fee_refund,3,1,6,USD,12.00,7-3-9,\n", string(text))
}
