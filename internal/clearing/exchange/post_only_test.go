package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func setPostOnly(operation protocol.Operation) protocol.Operation {
	if operation.Kind == protocol.OperationAmendOrder {
		operation.Revision.PostOnly = true
	} else {
		operation.Order.PostOnly = true
	}
	return operation
}

func TestPostOnlyReadsOnlyPublishedLimits(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.expectResults("ok ok", 1, setPostOnly(placeOrder(1, 2, buy, 1, 99)), setPostOnly(placeOrder(2, 2, sell, 1, 101)))

	// The ask is cancelled, and a sealed one at 100 arrives, in the batch of the post-only orders.
	h.submit(1, cancelOrder(2), placeOrder(3, 2, sell, 1, 100))
	h.expectResults("would_cross would_cross ok", 2,
		setPostOnly(placeOrder(4, 4, buy, 1, 101)), setPostOnly(placeOrder(5, 4, sell, 1, 99)), setPostOnly(placeOrder(6, 4, buy, 1, 100)))
	require.Equal(t, []uint64{1}, h.listOpenOrderIDs())
}

func TestPostOnlyIsNotStored(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.submit(1, placeOrder(1, 2, sell, 1, 101))
	h.expectResults("ok", 2, setPostOnly(placeOrder(2, 4, buy, 1, 99)))
	unique := setPostOnly(placeOrder(3, 4, buy, 1, 101))
	unique.Kind = protocol.OperationPlaceUniqueOrder
	h.expectResults("would_cross would_cross would_cross", 2,
		setPostOnly(replaceOrder(2, placeOrder(2, 4, buy, 1, 101))), setPostOnly(amendOrder(2, "1", "1.01", "")), unique)
	require.Equal(t, []uint64{1, 2}, h.listOpenOrderIDs())
	h.expectResults("ok", 2, amendOrder(2, "1", "1.01", ""))
	require.Empty(t, h.listOpenOrderIDs())
}

func TestPostOnlyIsMalformedBeforeRules5(t *testing.T) {
	t.Parallel()
	h := newHarness(t, useRules(protocol.Rules4))
	require.Equal(t, protocol.OutcomeMalformed, h.expectResults("", 1, setPostOnly(placeOrder(1, 2, buy, 1, 99))).Status)
}
