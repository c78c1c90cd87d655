package portfolio

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

func TestOrderKeepsTheLargestExpiry(t *testing.T) {
	request := protocol.Order{TimeInForce: protocol.GoodTillTime, ExpiryMS: math.MaxInt64, Price: 1, Quantity: 1}
	var o Order
	o.SetRequest(&request, 1, protocol.LatestRules)
	require.Equal(t, request, o.GetRequest())

	o.SetRequest(&request, 1, protocol.Rules3)
	require.Equal(t, protocol.GoodTillCancelled, o.GetRequest().TimeInForce, "the results of rules 3 are frozen")
	knownissue.ExpectFailure(t, 331, func(t testing.TB) { require.Equal(t, request, o.GetRequest()) })
}
