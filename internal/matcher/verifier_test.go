package matcher

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/daemon/limits"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
)

// requireSignatureVerdicts submits valid and forged envelopes in chunks that are
// large enough for shared verification, and checks their verdicts.
func (c *testCluster) requireSignatureVerdicts() {
	gateway := c.gateways[0]
	gateway.copyCount = chunks.MinSharedEnvelopes
	expected := map[*testOrder]protocol.VerdictCode{}
	for range 10 {
		valid := gateway.placeOrder()
		forged := valid.envelope
		forged.Nonce++
		expected[valid], expected[gateway.commitEnvelope(forged, valid.reveal)] = protocol.VerdictAdmitted, protocol.VerdictBadSignature
		c.RunFor(10 * nodetest.MessageDelay)
	}
	c.waitUntilSettled(gateway.orders[len(gateway.orders)-1])
	for order, code := range expected {
		require.Equal(c.t, code, order.verdict.Code)
	}
}

func (c *testCluster) requireAdoptionRatio(matcherCount int, expected float64) {
	c.requireSignatureVerdicts()
	var adoptedCount, verifiedCount uint64
	for index := range matcherCount {
		adoptedCount += c.getCounter(index, "adopted_signatures")
		verifiedCount += c.getCounter(index, "verified_signatures")
	}
	require.InDelta(c.t, expected, float64(adoptedCount)/float64(verifiedCount), 0.001)
}

func TestMatchersAdoptEachOthersSignatureChecks(t *testing.T) {
	t.Parallel()
	newTestCluster(t).requireAdoptionRatio(7, 4.0/3)
}

func TestAMatcherThatFetchesItsChunksAdoptsTheSignatureChecks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.dropPackets(func(packet *nodetest.Packet) bool {
		return packet.Kind == node.KindChunk && packet.From.Role == node.RoleGateway && isMatcherIn(packet.To, 3)
	})
	c.requireSignatureVerdicts()
	require.NotZero(t, c.getCounter(3, "adopted_signatures"))
}

func TestMatcherThatCatchesUpAdoptsOnlyStoredChecksOnWhichThreePeersAgree(t *testing.T) {
	t.Parallel()
	const lateMatcher = 3
	for _, test := range []struct {
		silent     []int
		mustVerify bool
	}{{nil, false}, {[]int{5}, false}, {[]int{5, 6}, true}} {
		c := newTestCluster(t)
		c.stopMatchers(lateMatcher)
		c.requireSignatureVerdicts()
		c.dropPackets(func(packet *nodetest.Packet) bool {
			if packet.Kind == peers.KindStoredChecks && isMatcherIn(packet.From, 0, 1) {
				checks, err := chunks.DecodeStoredChecks(packet.Payload)
				require.NoError(t, err)
				for i := range checks {
					check, _ := chunks.DecodeSignatureCheck(checks[i])
					checks[i] = chunks.SignatureCheck{Chunk: check.Chunk, InvalidIndexes: []uint16{1}}.Encode()
				}
				packet.Payload = chunks.EncodeStoredChecks(checks)
			}
			return packet.Kind == peers.KindStoredChecks && isMatcherIn(packet.From, test.silent...)
		})
		c.gateways[0].copyCount = 1
		c.restartMatchers(lateMatcher)
		c.requireInService(lateMatcher)
		require.Equal(t, test.mustVerify, c.getCounter(lateMatcher, "verified_signatures") >= chunks.MinSharedEnvelopes, "matchers %v are silent", test.silent)
		require.Equal(t, test.mustVerify, c.getCounter(lateMatcher, "adopted_signatures") == 0, "matchers %v are silent", test.silent)
	}
}

func TestRestartReusesTheStoredSignatureChecks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.requireSignatureVerdicts()
	c.restartMatchers(0)
	c.settleBatches(2)
	require.True(t, c.matchers[0].certifiers[certify.SubjectResult].IsCertified(c.settledBatch))
	require.Zero(t, c.getCounter(0, "verified_signatures"))
}

func TestTwoLyingOrSilentVerifiersChangeNoVerdict(t *testing.T) {
	t.Parallel()
	// A verifier reads its peers' checks in the order of their indexes.
	for _, test := range []struct {
		faulty   []int
		isSilent bool
	}{{[]int{0, 1}, false}, {[]int{5, 6}, false}, {[]int{0, 1}, true}} {
		c := newTestCluster(t)
		c.dropPackets(func(packet *nodetest.Packet) bool {
			if packet.Kind != peers.KindSignatureCheck || !isMatcherIn(packet.From, test.faulty...) {
				return false
			}
			check, err := chunks.DecodeSignatureCheck(packet.Payload)
			require.NoError(t, err)
			packet.Payload = chunks.SignatureCheck{Chunk: check.Chunk, InvalidIndexes: []uint16{1}}.Encode()
			return test.isSilent
		})
		c.requireSignatureVerdicts()
	}
}

func TestTheMatchersThatRemainShareTheSignatureChecks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.stopMatchers(5, 6)
	c.requireAdoptionRatio(5, 2.0/3)
}

func TestNobodyKeepsWaitingForAMatcherThatChecksOnlyInventedChunks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.dropPackets(func(packet *nodetest.Packet) bool {
		if packet.Kind == peers.KindSignatureCheck && isMatcherIn(packet.From, 0) {
			packet.Payload = chunks.SignatureCheck{}.Encode()
		}
		return false
	})
	for range 8 {
		c.requireSignatureVerdicts()
	}
	overdueCount := c.getCounter(4, "overdue_signature_checks")
	require.Positive(t, overdueCount)
	for range 4 {
		c.requireSignatureVerdicts()
	}
	require.Equal(t, overdueCount, c.getCounter(4, "overdue_signature_checks"))
}

func TestRepeatedChunkRaisesNoLimit(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	var chunk node.Message
	c.dropPackets(func(packet *nodetest.Packet) bool {
		if packet.Kind == node.KindChunk && packet.From == node.Gateway(0) && len(packet.Payload) > len(chunk.Payload) {
			chunk = packet.Message
		}
		return false
	})
	expectedBytes := c.GetEnvironment(node.Matcher(0)).ExpectedBytes
	initialBytes := expectedBytes[peers.KindSignatureCheck]
	c.requireSignatureVerdicts()
	checkBytes := expectedBytes[peers.KindSignatureCheck]
	require.Greater(t, checkBytes, initialBytes)
	c.matchers[0].HandleMessage(node.Gateway(0), chunk)
	c.RunFor(10 * nodetest.MessageDelay)
	require.Equal(t, checkBytes, expectedBytes[peers.KindSignatureCheck])
}

func TestRepeatedReportsOfAStallAreExpected(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.requireTrading()
	c.stopMatchers(4, 5, 6)
	for range 200 {
		c.gateways[0].placeOrder()
		c.RunFor(nodetest.MessageDelay)
	}
	reportBytes := 0
	c.dropPackets(func(packet *nodetest.Packet) bool {
		if packet.Kind == peers.KindReport && packet.To == node.Matcher(0) {
			reportBytes += len(packet.Payload)
		}
		return false
	})
	expectedBytes := c.GetEnvironment(node.Matcher(0)).ExpectedBytes
	initialBytes := expectedBytes[peers.KindReport]
	c.RunFor(5 * time.Second)
	require.Positive(t, reportBytes)
	require.Greater(t, expectedBytes[peers.KindReport]-initialBytes, reportBytes)
}

// No peer expects the checks of chunks that reach one matcher and extend no chain, and an excess would delay that matcher's votes.
func TestFaultyGatewayCannotPushAMatchersChecksAboveTheirLimit(t *testing.T) {
	t.Parallel()
	const burstIntervals = 10
	for _, test := range []struct{ chunkCount, envelopeCount int }{{600, chunks.MinSharedEnvelopes}, {100, protocol.MaxChunkEnvelopes}} {
		c := newTestCluster(t)
		c.requireTrading()
		var sent limits.Rate
		c.dropPackets(func(packet *nodetest.Packet) bool {
			if packet.Kind == peers.KindSignatureCheck && isMatcherIn(packet.To, 3) {
				sent.Count++
				sent.Bytes += len(packet.Payload)
			}
			return false
		})
		gateway := c.gateways[0]
		forged, _ := gateway.sealOrder()
		// This scalar is out of range, so the verification is quick.
		forged.Signature[len(forged.Signature)-1] = 0xff
		for header := gateway.header; header.Sequence < gateway.header.Sequence+uint64(test.chunkCount); {
			header.Sequence++
			chunk := protocol.NewCommitChunk(c.network, gateway.key, header, slices.Repeat([]protocol.Envelope{forged}, test.envelopeCount))
			c.matchers[0].HandleMessage(node.Gateway(0), node.Message{Kind: node.KindChunk, Payload: chunk.Encoded})
		}
		c.RunFor(limits.ComputeInterval(&c.network.Parameters))
		rate := limits.NewTable(&c.network.Parameters)[limits.Route{From: node.RoleMatcher, To: node.RoleMatcher, Kind: peers.KindSignatureCheck}].Rate
		require.Positive(t, sent.Count)
		require.LessOrEqual(t, sent.Count, burstIntervals*rate.Count)
		require.LessOrEqual(t, sent.Bytes, burstIntervals*rate.Bytes)
	}
}
