package clientcore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// countSubkeyRequests runs a client of the traders 1 to readOnlyCount + 1 for 10 s, of which only the last has a key that can trade.
// No matcher answers. It counts each trader's requests after the gateway has named the read-only keys.
func countSubkeyRequests(t *testing.T, readOnlyCount int) map[protocol.TraderID]int {
	config, authenticated := Config{Network: testNetwork, Gateways: []int{0}, DisableStandby: true, StallTimeout: time.Hour}, &kiwarav1.Authenticated{}
	for id := 1; id <= readOnlyCount+1; id++ {
		config.Traders = append(config.Traders, Trader{protocol.TraderID(id), protocoltest.DeriveKey("trader", id)})
		if id <= readOnlyCount {
			authenticated.ReadOnlyTraders = append(authenticated.ReadOnlyTraders, uint32(id))
		}
	}
	h := &harness{t: t, cutBatch: startBatch, epoch: 1, now: time.Unix(1_800_000_000, 0), random: rand.NewChaCha8([32]byte{})}
	var err error
	h.core, err = New(h, config, &ProofCache{})
	require.NoError(t, err)
	h.core.Start()
	h.acceptConnection()
	h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Authenticated{Authenticated: authenticated}})
	h.sent = nil
	h.advanceTime(10 * time.Second)
	require.Len(t, h.dialed, 1)

	requestCounts := map[protocol.TraderID]int{}
	for _, message := range collectSent(h, (*kiwarav1.ClientMessage).GetRequestSubkeys) {
		requests, err := escrow.DecodeSubkeyRequests(message.Requests)
		require.NoError(t, err)
		for _, request := range requests {
			requestCounts[request.Trader]++
		}
	}
	return requestCounts
}

// The client should not request subkeys for a read-only key, to which the matchers grant none.
func TestReadOnlyKeyRequestsNoSubkeys(t *testing.T) {
	requestCounts := countSubkeyRequests(t, 1)
	require.Positive(t, requestCounts[2])
	knownissue.ExpectFailure(t, 3116, func(t testing.TB) { require.Zero(t, requestCounts[1]) })
}

// The client should prefetch the subkeys of a trader that follows maxPrefetchCount read-only keys.
func TestReadOnlyKeysDoNotBlockThePrefetchOfAnotherTrader(t *testing.T) {
	requestCounts := countSubkeyRequests(t, maxPrefetchCount)
	knownissue.ExpectFailure(t, 3116, func(t testing.TB) { require.Positive(t, requestCounts[maxPrefetchCount+1]) })
}
