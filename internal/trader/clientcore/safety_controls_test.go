package clientcore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestBlockDoesNotWaitForTheQuotaOfItsOwnClient(t *testing.T) {
	h := startLargeSubmission(t, protocol.MaxBodyOperations, newPlaceOrder(1))
	protocoltest.Amend(h.core.view.network, 21, protocol.SetParameters("rules_version", "6"))
	block, _, err := h.core.Submit(1, 0, protocol.Operation{Kind: protocol.OperationSetAccountStatus, Account: 2, Flag: protocol.AccountBlocked, Enabled: true})
	require.NoError(t, err)
	for batch := range uint64(3) {
		h.cutBatchWith(startBatch+1+batch, protocol.VerdictAdmitted)
	}
	knownissue.ExpectFailure(t, 3570, func(t testing.TB) {
		require.True(t, block.isSealed(), "the block is still queued behind the client's orders")
	})
}
