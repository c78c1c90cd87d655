package exchange

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/snapshot"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newScarceHarness returns a harness of rules 1 in which funds run short, withholding is soon charged, quotas recover, and most
// accounts have no holding of some asset.
func newScarceHarness(t *testing.T, seed uint64) *harness {
	return newHarness(t, useRules1, func(genesis *protocol.Genesis) {
		amount := int64(1000 << (seed % 12))
		genesis.Allocations = []protocol.Allocation{
			{FirstAccount: 2, AccountCount: 7, AccountStride: 2, AssetCount: 1, Amount: amount},
			{FirstAccount: 3, AccountCount: 4, AccountStride: 4, AssetCount: 3, Amount: amount},
		}
		genesis.FeeAccount, genesis.Instruments[1].Quote = protocol.AccountID(5*seed%16), protocol.AssetID(seed%2)
		parameters := &genesis.Parameters
		parameters.MaxUnsettledBatches, parameters.FreeWithholdingIncidents, parameters.WithholdingWindowBatches = 2, 1, 8
		parameters.WithholdingFeePerSlot, parameters.MaxOpenOrdersPerTrader = 10, 100
	})
}

// submitRandomBatch submits many or few trading operations, and sometimes operations of every kind.
func (h *harness) submitRandomBatch(random *rand.Rand) {
	h.submitRandomEnvelopes(random, []int{0, 2, 5, 10, 30, 200}[random.IntN(6)])
	source := protocoltest.OperationSource{Random: random}
	for range []int{0, 0, 3, 40}[random.IntN(4)] {
		trader := protocol.TraderID(random.IntN(protocoltest.TraderCount))
		h.submit(trader, source.DrawOperation(trader, h.exchange.Header().TimeMS))
	}
}

// submitRules2Operations submits movements whose IDs collide, low limits and controls.
func (h *harness) submitRules2Operations(random *rand.Rand) {
	source := protocoltest.OperationSource{Random: random}
	for range []int{0, 0, 5, 30}[random.IntN(4)] {
		trader := protocol.TraderID(random.IntN(protocoltest.TraderCount))
		h.submit(trader, source.DrawRules2Operation(trader))
	}
	if random.IntN(3) == 0 {
		h.submit(h.genesis.Administrator, source.DrawControl(), source.DrawControl(), setMarket(protocol.SettingPauseMS, 500))
	} else if random.IntN(2) == 0 {
		h.submit(h.genesis.Administrator, setMarket(protocol.SettingDelisted, 0), setMarket(protocol.SettingMaxOrderValue, 0),
			protocol.Operation{Kind: protocol.OperationSetHalt})
	}
}

// digestUpgradedBatches clears batches that start under rules 1 and end under lastRules.
func digestUpgradedBatches(t *testing.T, lastRules protocol.RulesVersion) string {
	var digests strings.Builder
	for seed := range uint64(8) {
		random, h := rand.New(rand.NewPCG(seed, 3)), newScarceHarness(t, seed)
		h.exchange.batch.Network = newFixtureNetwork(t, h.genesis)
		h.upgradeRulesAt(10)
		if lastRules > protocol.Rules2 {
			protocoltest.Amend(h.exchange.batch.Network, 15, protocol.SetParameters("rules_version", fmt.Sprint(lastRules)))
		}
		for range 40 {
			h.submitRandomBatch(random)
			h.submitRules2Operations(random)
			h.clearBatch()
		}
		fmt.Fprintf(&digests, "seed %d: state %x, snapshot %x\n", seed, h.result.Header.StateDigest[:], sha256.Sum256(h.exchange.Snapshot().Append(nil)))
	}
	return digests.String()
}

// Release 0.3.0 wrote the first fixture, release 0.4.0 the second, and release 0.5.0 the third.
func TestUpgradedRandomBatchesFixture(t *testing.T) {
	t.Parallel()
	fixture.CheckText(t, "upgraded_random_batches.txt", digestUpgradedBatches(t, protocol.Rules2))
	fixture.CheckText(t, "rules3_random_batches.txt", digestUpgradedBatches(t, protocol.Rules3))
	fixture.CheckText(t, "rules4_random_batches.txt", digestUpgradedBatches(t, protocol.Rules4))
}

func TestRules4AgreeAcrossTheAmendment(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random, h := rand.New(rand.NewPCG(seed, 7)), newScarceHarness(t, seed)
		h.upgradeRulesAt(2)
		protocoltest.Amend(h.exchange.batch.Network, 3, protocol.SetParameters("rules_version", "3"))
		protocoltest.Amend(h.exchange.batch.Network, 10+seed, protocol.SetParameters("rules_version", "4"))
		speculating := h.restoreReplica(seed)
		for range 40 {
			h.submitRandomBatch(random)
			h.submitRules2Operations(random)
			restored, input := h.restoreReplica(seed), h.clearBatch()
			speculateRandomly(t, speculating, input, random)
			for _, replica := range []*Exchange{speculating, restored} {
				_, err := replica.ApplyBatch(input)
				require.NoError(t, err)
				require.Equal(t, h.exchange.Snapshot().Append(nil), replica.Snapshot().Append(nil), "seed %d, batch %d", seed, input.Batch)
			}
		}
	}
}

// Release 0.1.0 wrote the fixture. A state digest covers every earlier result.
func TestRandomBatchesFixture(t *testing.T) {
	t.Parallel()
	var digests strings.Builder
	for seed := range uint64(24) {
		random, h := rand.New(rand.NewPCG(seed, 1)), newScarceHarness(t, seed)
		h.exchange.batch.Network = newFixtureNetwork(t, h.genesis)
		for range 40 {
			h.submitRandomBatch(random)
			h.clearBatch()
		}
		fmt.Fprintf(&digests, "seed %d: state %x, snapshot %x\n", seed, h.result.Header.StateDigest[:], sha256.Sum256(h.exchange.Snapshot().Append(nil)))
	}
	fixture.CheckText(t, "random_batches.txt", digests.String())
}

// newFixtureNetwork has the parameters of genesis and a constant ID.
func newFixtureNetwork(t *testing.T, genesis *protocol.Genesis) *protocol.Network {
	network, err := protocol.NewNetwork(protocol.NetworkFile{Version: protocol.GenesisVersion, ID: protocol.Hash{1}, Topology: genesis.Topology})
	require.NoError(t, err)
	return network
}

func TestLaterBatchesChangeNoPendingSnapshot(t *testing.T) {
	for seed := range uint64(8) {
		random, h := rand.New(rand.NewPCG(seed, 5)), newScarceHarness(t, seed)
		h.upgradeRulesAt(10)
		replica, expected := h.restoreReplica(seed), map[*snapshot.Snapshot][]byte{}
		for range 30 {
			h.submitRandomBatch(random)
			h.submitRules2Operations(random)
			_, err := replica.ApplyBatch(h.clearBatch())
			require.NoError(t, err)
			snapshot := replica.Snapshot()
			if expected[snapshot] = h.exchange.Snapshot().Append(nil); random.IntN(8) == 0 {
				require.Equal(t, expected[snapshot], snapshot.Append(nil))
			}
		}
		for snapshot, encoded := range expected {
			require.Equal(t, encoded, snapshot.Append(nil))
			snapshot.Release()
			require.Panics(t, func() { snapshot.Append(nil) })
		}
		replica.batch.RemoveReleasedCopies()
		require.Empty(t, replica.batch.PendingCopies)
	}
}

// Run it with -race.
func TestSnapshotIsReadWhileBatchesRun(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		random, h := rand.New(rand.NewPCG(seed, 6)), newScarceHarness(t, seed)
		h.upgradeRulesAt(2)
		var readers sync.WaitGroup
		for range 30 {
			h.submitRandomBatch(random)
			h.submitRules2Operations(random)
			h.clearBatch()
			expected, snapshot := h.restoreReplica(seed).Snapshot().Append(nil), h.exchange.Snapshot()
			readers.Go(func() {
				defer snapshot.Release()
				for range 20 {
					assert.Equal(t, expected, snapshot.Append(nil))
					runtime.Gosched()
				}
			})
		}
		readers.Wait()
	}
}
