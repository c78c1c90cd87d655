package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/knownissue"
)

func TestProofPrintsTheFieldsOfAFeeRefund(t *testing.T) {
	refund := client.FeeRefund{ClientOrderID: 7, Account: 2, Asset: 3, Amount: 1500, MakerAmount: 1000}
	_, details := describeRecord(&client.Record{Kind: client.RecordFeeRefund, Refund: refund})
	// The fields have the names that they have in a fill and a movement.
	knownissue.ExpectFailure(t, 3409, func(t testing.TB) {
		for _, field := range []string{"units=1500 ", "order=7 ", "account=2 ", "asset=3 "} {
			require.Contains(t, details.String(), field)
		}
	})
}
