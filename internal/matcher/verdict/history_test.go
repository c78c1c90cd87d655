package verdict_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// historyDigests has the hashes of every cut root, and of every snapshot, of a random history.
type historyDigests struct{ roots, snapshots []byte }

// decideRandomHistory sends retries, reused nonces and overtaken envelopes. The rules rise by one every rulesBatches, up to lastRules.
// A second state, which is restored from each of its snapshots, must agree with the first.
func decideRandomHistory(t *testing.T, lastRules protocol.RulesVersion) historyDigests {
	const batchCount, rulesBatches, resentCount = 300, 15, 60
	amended, random := protocoltest.NewFixtureNetwork(), rand.New(rand.NewPCG(5, 6))
	for rules := protocol.Rules2; rules <= lastRules; rules++ {
		protocoltest.Amend(amended, uint64(rules-1)*rulesBatches, protocol.SetParameters("rules_version", fmt.Sprint(rules)))
	}
	amended.Parameters = network.Parameters
	continuous, restored := verdict.New(amended, protocoltest.NewGenesis()), verdict.New(amended, protocoltest.NewGenesis())
	roots, snapshots := sha256.New(), sha256.New()
	var sealed []protocol.Envelope
	for batch := uint64(1); batch <= batchCount; batch++ {
		chunk := &protocol.Chunk{ChunkHeader: protocol.ChunkHeader{Kind: protocol.ChunkCommit}}
		for range random.IntN(20) {
			trader := random.IntN(3)
			envelope := protocol.Envelope{
				Trader: protocol.TraderID(trader), Key: protocoltest.DeriveKey("trader", trader).PublicKey(), Commitment: protocol.Hash{byte(random.IntN(3))},
				Nonce: batch + random.Uint64N(12) + random.Uint64N(30)/29<<62, ExpiryBatch: batch + random.Uint64N(maxExpiry+1),
			}
			if amended.RulesAt(batch) >= protocol.Rules4 {
				envelope.IsGatewayBound, envelope.ClientID = true, random.Uint32N(4)
			}
			sealed = append(sealed, envelope)
			chunk.Envelopes = append(chunk.Envelopes, sealed[max(0, len(sealed)-1-random.IntN(2)*random.IntN(resentCount))])
		}
		checked := verdict.HashChunk(amended, chunk)
		checked.AdoptSignatures(nil)
		gateways := []verdict.GatewayChunks{{Chunks: []*verdict.CheckedChunk{checked}}}
		root := continuous.Decide(verdict.Terms{}, gateways).Header.Root
		require.Equal(t, root, restored.Decide(verdict.Terms{}, gateways).Header.Root, "batch %d", batch)
		roots.Write(root[:])
		continuous.Commit()
		restored.Commit()
		if expected, actual := continuous.RecordResult(batch, nil), restored.RecordResult(batch, nil); expected != nil {
			require.Equal(t, expected.Append(nil), actual.Append(nil), "batch %d", batch)
			snapshots.Write(expected.Append(nil))
			var err error
			restored, err = verdict.Restore(amended, actual.Append(nil))
			require.NoError(t, err)
		}
	}
	return historyDigests{roots.Sum(nil), snapshots.Sum(nil)}
}

// The fixtures were recorded with the nonce table of release 0.5.0.
func TestReleasedRulesKeepTheirVerdictsAndSnapshots(t *testing.T) {
	t.Parallel()
	for rules := protocol.Rules1; rules <= protocol.Rules4; rules++ {
		digests := decideRandomHistory(t, rules)
		fixture.CheckBytes(t, fmt.Sprintf("history_rules_%d", rules), append(digests.roots, digests.snapshots...))
	}
}

func TestRules5ChangeTheSnapshotsButNoVerdict(t *testing.T) {
	t.Parallel()
	previous, current := decideRandomHistory(t, protocol.Rules4), decideRandomHistory(t, protocol.Rules5)
	require.Equal(t, previous.roots, current.roots)
	require.NotEqual(t, previous.snapshots, current.snapshots)
}
