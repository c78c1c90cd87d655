package rest

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/lab/modelexchange"
)

// docs/rest.md says that the comparison of keyed orders ignores expires_in, and does not say so of call_only.
func TestKeyedOrderComparisonIgnoresExpiresInButNotCallOnly(t *testing.T) {
	expiringOrder := formatOrder(`"expires_in":"60s"`)
	for name, test := range map[string]struct {
		first, retry   string
		expectedStatus int
	}{
		"retry omits expires_in": {expiringOrder, testOrder, http.StatusOK},
		"retry adds expires_in":  {testOrder, expiringOrder, http.StatusOK},
		"retry has call_only":    {expiringOrder, formatOrder(`"call_only":true`), http.StatusUnprocessableEntity},
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, func(t *testing.T, exchange *modelexchange.Exchange, b *modelBridge) {
				b.startRequest(test.first, "key").expectReply(http.StatusOK, `"open"`)
				retry := b.startRequest(test.retry, "key")
				<-retry.done
				require.Len(t, exchange.ListOpenOrders(modelTrader), 1)
				knownissue.ExpectFailure(t, 3525, func(t testing.TB) { require.Equal(t, test.expectedStatus, retry.Code, "%s", retry.Body) })
			})
		})
	}
}
