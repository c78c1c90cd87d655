package matcher

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// replaceAllKeys replaces the matchers' keys gapBatches apart, and reports whether batches settle after the last handover.
// Each new process starts with an empty disk startDelayBatches intervals after the old one exits, by the rule of the daemon.
func replaceAllKeys(t *testing.T, gapBatches uint64) bool {
	const startDelayBatches = 3
	// No block holds the amendments, so the new processes must replay the chain instead of restoring a snapshot.
	genesis := protocoltest.NewGenesis()
	// An escrow batch takes one block, so abstentions last longest.
	genesis.Parameters.SnapshotIntervalBatches, genesis.Parameters.RevealMode = 1000, protocol.RevealEscrow
	c := startClusterWithOwnParameters(t, genesis)
	effectiveBatches := map[int]uint64{}
	for index, member := range c.network.Matchers {
		member.Key, effectiveBatches[index] = protocoltest.DeriveKey("replacement", index).PublicKey(), 10+uint64(index)*gapBatches
		member.Address = fmt.Sprint("replacement.example:", 7000+index)
		protocoltest.Amend(c.network, effectiveBatches[index], c.network.ProposeMemberChange(node.Matcher(index), member))
	}
	c.Intercept = func(packet *nodetest.Packet) bool {
		if _, isOld := effectiveBatches[packet.From.Index]; packet.From.Role == node.RoleMatcher && !isOld {
			packet.KeyEpoch = 1
		}
		return true
	}
	lastBatch := effectiveBatches[len(c.matchers)-1] + 2*protocol.KeyHandoverBatches
	interval := c.network.Parameters.BatchInterval()
	startSteps := map[int]uint64{}
	for step := range 2 * lastBatch {
		c.RunFor(interval)
		for index, matcher := range c.matchers {
			voterBatch := c.network.GetVoterBatch(index, matcher.orderer.Finalized().CutBatch, protocol.KeyHandoverBatches)
			if effectiveBatch, isOld := effectiveBatches[index]; isOld && voterBatch >= effectiveBatch {
				delete(effectiveBatches, index)
				c.stopMatchers(index)
				startSteps[index] = step + startDelayBatches
			} else if !isOld && step == startSteps[index] {
				c.startMatcher(index, memoryfs.New(), func(config *Config) { config.Key = protocoltest.DeriveKey("replacement", index) })
			}
		}
		if c.settledBatch >= lastBatch {
			return true
		}
	}
	return false
}

// Only release 0.4.0 finalizes such amendments.
func TestNetworkSurvivesKeyReplacementsInConsecutiveBatches(t *testing.T) {
	t.Parallel()
	require.True(t, replaceAllKeys(t, 1))
}
