package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestNormalPathNeedsNoFetch(t *testing.T) {
	h := newHarness(t)
	h.Intercept = func(packet *nodetest.Packet) bool {
		require.NotEqual(t, ledgerrpc.KindFetch, packet.Kind, "fetch from %s to %s", packet.From, packet.To)
		return true
	}
	h.settleBatches(30, promptTimeout)
	require.Zero(t, h.GetEnvironment(node.Gateway(0)).Counters["ledger_fetches"])
	for _, matcherFeed := range h.feeds {
		require.EqualValues(t, 28, matcherFeed.Watermark(), "matchers are told of every fourth batch")
	}
	for index := range h.nodes {
		require.True(t, h.nodes[index].Status().Ready)
		h.requireHistory(index)
	}

	h.Intercept = nil // An idle node polls for certificates.
	h.RunFor(batchInterval*3/2 + promptTimeout)
	for _, matcherFeed := range h.feeds {
		require.EqualValues(t, 30, matcherFeed.Watermark(), "matchers are told of the last batch if none follows")
	}
}

func TestOneFaultyLedgerNodeDelaysNothing(t *testing.T) {
	for index := range 4 {
		faulty := node.Ledger(index)
		for name, injectFault := range map[string]func(*harness){
			"dead": func(h *harness) { h.StopNode(faulty) },
			"partitioned": func(h *harness) {
				h.Intercept = func(packet *nodetest.Packet) bool { return packet.From != faulty && packet.To != faulty }
			},
			"slow": func(h *harness) {
				h.Intercept = func(packet *nodetest.Packet) bool {
					if packet.From == faulty {
						packet.Delay += 150 * time.Millisecond
					}
					return true
				}
			},
		} {
			t.Run(faulty.String()+"/"+name, func(t *testing.T) {
				h := newHarness(t)
				injectFault(h)
				h.settleBatches(3, promptTimeout)
			})
		}
	}
}

func TestStalledShardHoldsBackTheWatermark(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(2, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool { return packet.To != node.Ledger(0) && packet.To != node.Ledger(1) }
	for range h.Network.Parameters.MaxUnsettledBatches {
		h.publishBatch(h.GenerateBatch())
		h.RunFor(batchInterval)
	}
	h.RunFor(time.Minute)
	require.Equal(t, []uint64{2, 12, 12, 2}, h.client.Replicas.ShardBatches())
	require.EqualValues(t, 2, h.client.Feed.TakenBatch())
	require.EqualValues(t, 2, h.feeds[0].Watermark())
	_, err := h.readBalances(3, 1, 2)
	require.ErrorContains(t, err, "batch 3 is not known to be settled")

	h.Intercept = nil
	require.True(t, h.RunUntil(2*batchInterval, h.isSettled))
}

// replaceSlice certifies entry with a single posting as the slice of shard 0.
func (h *harness) replaceSlice(entry *ledgerrpc.Entry, posting protocol.Posting) *ledgerrpc.Entry {
	shardSlices, record := ledgertest.ListSlices(entry), protocol.Record{Kind: protocol.RecordPosting, Posting: posting}
	owner := uint32(posting.Account / protocoltest.AccountsPerTrader)
	shardSlices[0] = protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, owner, record.Append(nil))
	return ledgertest.CertifyResult(h.Network, entry.Certificate.Header, shardSlices)
}

// settleDespiteWrongResults gives matchers 0 and 1 the result wrong, and the others entry.
func (h *harness) settleDespiteWrongResults(entry, wrong *ledgerrpc.Entry) {
	for matcher := range h.feeds {
		if matcher < 2 {
			h.addResult(matcher, wrong)
		} else {
			h.addResult(matcher, entry)
		}
	}
	h.publishCertificate(entry)
	require.True(h.t, h.RunUntil(60*time.Millisecond, h.isSettled))
	h.RunFor(batchInterval)
	for index := range h.nodes {
		h.requireHistory(index)
	}
}

func TestWrongResultsOfTwoMatchersAreReplaced(t *testing.T) {
	h := newHarness(t)
	entry := h.generateLargeBatch(pushedSliceBytes)
	h.settleDespiteWrongResults(entry, h.enlargeSlice(entry, 2*pushedSliceBytes))
	for index := range 2 {
		require.EqualValues(t, 1, h.GetEnvironment(node.Ledger(index)).Counters["ledger_wrong_results"])
	}
}

func TestWrongResultsThatAreTooSmallToPushAreReplaced(t *testing.T) {
	h := newHarness(t)
	entry := h.GenerateBatch()
	h.settleDespiteWrongResults(entry, h.replaceSlice(entry, protocol.Posting{Account: 4, Delta: 1, Balance: protocoltest.InitialBalance + 1}))
}

func TestInvalidEntriesAreRejected(t *testing.T) {
	for name, corruptEntry := range map[string]func(*protocol.Network, *ledgerrpc.Entry){
		"four signatures": func(_ *protocol.Network, b *ledgerrpc.Entry) {
			b.Certificate.Signatures = b.Certificate.Signatures[:4]
		},
		"five signatures from two signers": func(_ *protocol.Network, b *ledgerrpc.Entry) {
			copy(b.Certificate.Signatures[2:], slices.Repeat(b.Certificate.Signatures[1:2], 3))
		},
		"signer out of range":  func(_ *protocol.Network, b *ledgerrpc.Entry) { b.Certificate.Signatures[4].Signer = 7 },
		"changed batch number": func(_ *protocol.Network, b *ledgerrpc.Entry) { b.Certificate.Header.Batch++ },
		"cut signatures": func(network *protocol.Network, b *ledgerrpc.Entry) {
			b.Certificate.Signatures = protocoltest.SignQuorum(network, 1, network.Digest(protocol.DomainCut, b.Certificate.Header.Append(nil)))
		},
		"certificate of another network": func(_ *protocol.Network, b *ledgerrpc.Entry) {
			other := protocoltest.NewFixtureNetwork()
			b.Certificate.Signatures = protocoltest.SignQuorum(other, 1, b.Certificate.Header.Digest(other))
		},
		"changed slice": func(_ *protocol.Network, b *ledgerrpc.Entry) { b.Slices[0].Data = append(b.Slices[0].Data, 0) },
		"slice of another shard": func(_ *protocol.Network, b *ledgerrpc.Entry) {
			b.Slices[0].Shard, b.Slices[1].Shard = 1, 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			entry, err := ledgerrpc.DecodeEntry(h.GenerateBatch().Append(nil))
			require.NoError(t, err)
			corruptEntry(h.Network, entry)
			h.SendMessage(node.Matcher(0), node.Ledger(0), entry.Message())
			h.RunFor(promptTimeout)
			require.Zero(t, h.nodes[0].Status().Batch)
			require.EqualValues(t, 1, h.GetEnvironment(node.Ledger(0)).Counters["invalid_messages"])

			h.SendMessage(node.Matcher(1), node.Ledger(0), h.Entries[0].Message())
			h.RunFor(promptTimeout)
			require.EqualValues(t, 1, h.nodes[0].Status().Batch)
		})
	}
}

func TestInconsistentCertifiedResultStopsTheNode(t *testing.T) {
	for expectedError, buildEntry := range map[string]func(*harness) *ledgerrpc.Entry{
		"balance is negative": func(h *harness) *ledgerrpc.Entry {
			return h.replaceSlice(h.GenerateBatch(), protocol.Posting{Account: 4, Delta: -protocoltest.InitialBalance - 1, Balance: -1})
		},
		"previous balance is 1000000000, expected 4": func(h *harness) *ledgerrpc.Entry {
			return h.replaceSlice(h.GenerateBatch(), protocol.Posting{Account: 4, Delta: 1, Balance: 5})
		},
		"certified batch 1 follows header": func(h *harness) *ledgerrpc.Entry {
			return ledgertest.CertifyResult(h.Network, protocol.ResultHeader{Batch: 1}, ledgertest.ListSlices(h.GenerateBatch()))
		},
	} {
		t.Run(expectedError, func(t *testing.T) {
			h := newHarness(t)
			var failure error
			h.GetEnvironment(node.Ledger(0)).OnFail = func(err error) { failure = err }
			h.SendMessage(node.Matcher(0), node.Ledger(0), buildEntry(h).Message())
			h.RunFor(promptTimeout)
			require.ErrorContains(t, failure, expectedError)

			h.StartNode(node.Ledger(0), func(environment *nodetest.Environment) node.Core {
				environment.OnFail = func(err error) { require.ErrorContains(t, err, expectedError) }
				h.nodes[0] = New(environment, h.nodes[0].config)
				return h.nodes[0]
			})
			require.Zero(t, h.nodes[0].Status().Batch, "the restarted node accepted the batch")
		})
	}
}

func TestSettlementSurvivesLossAndReordering(t *testing.T) {
	h, random := newHarness(t), rand.New(rand.NewPCG(1, 2))
	h.Intercept = func(packet *nodetest.Packet) bool {
		packet.Delay = time.Duration(random.IntN(100)) * time.Millisecond
		return random.IntN(3) > 0
	}
	h.settleBatches(60, recoveryTimeout)
	for index := range h.nodes {
		h.waitUntilCurrent(index)
		h.requireHistory(index)
	}
}

func TestSliceAboveTheMessageLimitSettles(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.Intercept = func(packet *nodetest.Packet) bool { return len(packet.Payload) <= node.MaxPayloadBytes }
	h.publishBatch(h.generateLargeBatch(node.MaxPayloadBytes))
	require.True(t, h.RunUntil(batchInterval, h.isSettled))
}
