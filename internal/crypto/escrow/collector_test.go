package escrow_test

import (
	"crypto/ecdh"
	"crypto/hpke"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func newCollector(network *protocol.Network, secret byte) *escrow.Collector {
	return escrow.NewCollector(network, testEpoch, 1, protocoltest.DeriveKey("trader", 1), [32]byte{5: secret})
}

func grantSubkeys(network *protocol.Network, matcher int, epoch uint32, request *escrow.SubkeyRequest) *escrow.SubkeyResponse {
	return &escrowtest.NewKeyring(network, epoch, matcher).GrantSubkeys(network, protocoltest.DeriveKey("matcher", matcher), 1, *request)[0]
}

func TestCollectorIgnoresAgreeingWrongSubkeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, matcherCount := range []int{4, 7, 7, 7, 10} {
		network := protocoltest.NewNetwork(escrowtest.NewGenesis(matcherCount))
		collector := newCollector(network, 1)
		for position, matcher := range random.Perm(matcherCount) {
			require.Nil(t, collector.GetSubkeys())
			response := grantSubkeys(network, matcher, testEpoch, &collector.Request)
			if position < network.MaxFaulty() {
				response = grantSubkeys(network, matcher, testEpoch+1, &collector.Request)
			}
			require.NoError(t, collector.Add(network, 1, response))
			require.NoError(t, collector.Add(network, 1, response), "a duplicate")
		}
		require.Equal(t, escrowtest.NewSubkeys(network, testEpoch, 1, collector.Request.Key), collector.GetSubkeys())
	}
}

func TestCollectorRejectsForgedResponses(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	collector := newCollector(network, 1)
	replayed := grantSubkeys(network, 0, testEpoch, &newCollector(network, 2).Request)
	require.ErrorContains(t, collector.Add(network, 1, replayed), "is for request")
	replayed.RequestDigest = collector.RequestDigest
	require.ErrorContains(t, collector.Add(network, 1, replayed), "signature of matcher 0 is invalid")
	renamed := grantSubkeys(network, 0, testEpoch, &collector.Request)
	renamed.Matcher = 1
	require.ErrorContains(t, collector.Add(network, 1, renamed), "signature of matcher 1 is invalid")
	renamed.Status = escrow.SubkeysOverloaded
	require.EqualError(t, collector.Add(network, 1, renamed), "matcher 1 refused the subkey request: overloaded")
	renamed.Matcher = 7
	require.ErrorContains(t, collector.Add(network, 1, renamed), "matcher is 7")

	for matcher := range network.Quorum() {
		require.NoError(t, collector.Add(network, 1, grantSubkeys(network, matcher, testEpoch, &collector.Request)))
	}
	require.Equal(t, escrowtest.NewSubkeys(network, testEpoch, 1, collector.Request.Key), collector.GetSubkeys())
}

func TestSmallOrderRecipientIsRefused(t *testing.T) {
	require.Equal(t, escrow.SubkeysInvalidRequest, grantSubkeys(protocoltest.NewFixtureNetwork(), 0, testEpoch, &escrow.SubkeyRequest{Epoch: testEpoch}).Status)
}

func listRequesters(count int) (requesters []escrow.Requester) {
	for trader := range count {
		requesters = append(requesters, escrow.Requester{Trader: protocol.TraderID(trader), Key: protocoltest.DeriveKey("trader", trader)})
	}
	return requesters
}

func listRequests(collectors []*escrow.Collector) (requests []escrow.SubkeyRequest) {
	for _, collector := range collectors {
		requests = append(requests, collector.Request)
	}
	return requests
}

// listDeliveries returns every matcher's response to each of collectors, ordered by collector.
func listDeliveries(network *protocol.Network, collectors []*escrow.Collector) []escrow.Delivery {
	matcherCount := len(network.Matchers)
	deliveries := make([]escrow.Delivery, len(collectors)*matcherCount)
	for matcher := range matcherCount {
		responses := escrowtest.NewKeyring(network, testEpoch, matcher).GrantSubkeys(network, protocoltest.DeriveKey("matcher", matcher), 1, listRequests(collectors)...)
		for i, collector := range collectors {
			deliveries[i*matcherCount+matcher] = escrow.Delivery{Collector: collector, Response: &responses[i]}
		}
	}
	return deliveries
}

func TestAddResponsesUsesSurplusResponsesAfterBadOnes(t *testing.T) {
	network, requesters := protocoltest.NewFixtureNetwork(), listRequesters(4)
	collectors := append(escrow.NewCollectors(network, testEpoch, [32]byte{5: 1}, requesters[:3]...), escrow.NewCollectors(network, testEpoch, [32]byte{5: 2}, requesters[3])...)
	deliveries := listDeliveries(network, collectors)
	// The first trader gets two invalid signatures, the second two agreeing lies, and the third one lie three times.
	deliveries[0].Response.Signature[0]++
	deliveries[1].Response.EncryptedKeys[40]++
	deliveries[7].Response = grantSubkeys(network, 0, testEpoch+1, &collectors[1].Request)
	deliveries[8].Response = grantSubkeys(network, 1, testEpoch+1, &collectors[1].Request)
	deliveries[14].Response = grantSubkeys(network, 0, testEpoch+1, &collectors[2].Request)
	deliveries = slices.Insert(deliveries, 14, deliveries[14], deliveries[14])
	escrow.AddResponses(network, 1, deliveries)
	for i := range deliveries {
		require.Equal(t, i < 2, deliveries[i].Err != nil, "delivery %d: %v", i, deliveries[i].Err)
	}
	for i, collector := range collectors {
		require.Equal(t, escrowtest.NewSubkeys(network, testEpoch, requesters[i].Trader, collector.Request.Key), collector.GetSubkeys())
	}
}

// Clients of earlier releases decrypt with crypto/hpke.
func TestGrantedSubkeysOpenWithTheStandardHPKEOnlyForTheirRequest(t *testing.T) {
	network, requesters, secrets := protocoltest.NewFixtureNetwork(), listRequesters(3), [][32]byte{{5: 1}, {5: 1}, {5: 2}}
	requests := []escrow.SubkeyRequest{{Epoch: testEpoch}}
	for i, requester := range requesters {
		requests = append(requests, escrow.NewCollector(network, testEpoch, requester.Trader, requester.Key, secrets[i]).Request)
	}
	responses := escrowtest.NewKeyring(network, testEpoch, 0).GrantSubkeys(network, protocoltest.DeriveKey("matcher", 0), 1, requests...)
	require.Equal(t, escrow.SubkeysInvalidRequest, responses[0].Status, "a recipient of small order")
	requests, responses = requests[1:], responses[1:]
	for i, response := range responses {
		var expected []byte
		for _, setIndex := range escrow.ListHeldSetIndexes(network, 0) {
			expected = append(expected, escrowtest.NewSubkeys(network, testEpoch, requests[i].Trader, requests[i].Key).Keys[setIndex][:]...)
		}
		for opener := range requests {
			privateKey, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(secrets[opener][:])
			require.NoError(t, err)
			plaintext, err := hpke.Open(privateKey, hpke.HKDFSHA256(), hpke.AES128GCM(), responses[opener].RequestDigest[:], response.EncryptedKeys)
			require.Equal(t, opener == i, err == nil)
			require.Equal(t, opener == i, slices.Equal(expected, plaintext))
		}
	}
}

func TestEachResponseHasItsOwnEphemeralKey(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	requests := listRequests(escrow.NewCollectors(network, testEpoch, [32]byte{5: 1}, listRequesters(16)...))
	requests = append(requests, requests[0])
	ephemeralKeys := map[escrow.RecipientKey]bool{}
	for _, response := range escrowtest.NewKeyring(network, testEpoch, 0).GrantSubkeys(network, protocoltest.DeriveKey("matcher", 0), 1, requests...) {
		ephemeralKeys[escrow.RecipientKey(response.EncryptedKeys)] = true
	}
	require.Len(t, ephemeralKeys, len(requests))
}

func TestRecipientOpensTheStandardHPKE(t *testing.T) {
	recipient, digest, key := escrow.NewRecipient([32]byte{5: 1}), protocol.Hash{1}, escrow.Key{2}
	public := recipient.PublicKey()
	publicKey, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(public[:])
	require.NoError(t, err)
	encrypted, err := hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.AES128GCM(), digest[:], key[:])
	require.NoError(t, err)
	keys, err := recipient.DecryptKeys(digest, encrypted, 1)
	require.NoError(t, err)
	require.Equal(t, []escrow.Key{key}, keys)

	_, err = recipient.DecryptKeys(digest, encrypted[:10], 1)
	require.EqualError(t, err, "the encrypted keys have 10 bytes, expected 64")
	clear(encrypted[:32])
	_, err = recipient.DecryptKeys(digest, encrypted, 1)
	require.ErrorContains(t, err, "low order point")
}
