package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestCreatedAccountIsYieldedOnce(t *testing.T) {
	var records TraderRecords
	for _, account := range []AccountID{16, 17, 18, 18, 16} {
		record := protocol.Record{Kind: RecordAccountCreated, Account: account}
		records.Encoded = record.Append(records.Encoded)
	}
	var accounts []AccountID
	for record := range records.All() {
		accounts = append(accounts, record.Account)
	}
	require.Equal(t, []AccountID{16, 17, 18}, accounts)
}
