package protocol_test

import (
	"testing"

	"kiwara.example/kiwara/internal/protocol"
)

// The tests of the TypeScript SDK have the same values.
func TestFeeRefundFixture(t *testing.T) {
	refund := protocol.FeeRefund{ClientOrderID: 300, Account: 2, Asset: 1, Amount: 1200, MakerAmount: 1000}
	checkRecordFixture(t, "record_fee_refund", protocol.SectionTrader, protocol.Record{Kind: protocol.RecordFeeRefund, Refund: refund})
}
