package matcher

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/opening/escrow"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func (c *testCluster) readLoggedKeys(index int, batch uint64) *store.BatchKeys {
	archive, err := store.OpenReader(c.disks[index].Root(), ordering.NewStoreVerifier(c.network))
	require.NoError(c.t, err)
	keys, err := archive.ReadKeys(batch)
	require.NoError(c.t, err)
	return keys
}

// The delays put the power loss in each stage from the proposal to the result.
func TestEscrowedOrderSurvivesAPowerLossAfterWhichTwoMatchersStayDown(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 16*time.Millisecond; delay += nodetest.WorkDuration {
		c := newEscrowCluster(t, 7)
		order := c.gateways[0].placeOrder()
		c.waitUntil("a proposal", func() bool { return c.matchers[0].orderer.Proposal() != nil })
		c.RunFor(delay)
		c.stopMatchers(0, 1)
		c.restartMatchers(2, 3, 4, 5, 6)
		require.True(t, c.waitUntilSettled(order), "power loss %s after the proposal", delay)
		c.requireTrading()
	}
}

func TestResultIsSignedOnlyAfterItsKeysAreSynced(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	c.disks[3].SetHook(func(_ memoryfs.Operation, path string) error {
		if strings.Contains(path, "keys/") {
			return errors.New("the key log is not writable")
		}
		return nil
	})
	order := c.gateways[0].placeOrder()
	require.True(t, c.waitUntilSettled(order))
	c.RunFor(time.Second)
	require.Equal(t, order.verdict.Batch-1, c.matchers[3].Status().Batch)
	c.disks[3].SetHook(nil)
	c.requireInService(3)
}

func TestRestartedMatchersWithLoggedKeysRepeatTheirShares(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	c.interceptVectors(peers.KindShares, func(packet *nodetest.Packet, _ *escrow.VectorPart) bool { return isMatcherIn(packet.To, 2, 3) })
	order := c.gateways[0].placeOrder()
	c.waitUntilAcknowledged(order)
	c.RunFor(time.Second)
	c.stopMatchers(0, 1)
	c.restartMatchers(2, 3)
	c.RunFor(time.Second)
	require.GreaterOrEqual(t, c.matchers[2].Status().Batch, order.verdict.Batch)
	require.Less(t, c.settledBatch, order.verdict.Batch)
	c.Intercept = nil
	require.True(t, c.waitUntilSettled(order))
}

// A peer that restarts faster repeats its shares while this matcher reads its disk, and would be bypassed for unexpected ones.
func TestRestartedMatcherExpectsSharesBeforeItReadsItsDisk(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	c.gateways[0].copyCount = 100
	c.waitUntilAcknowledged(c.gateways[0].placeOrder())
	c.stopMatchers(0)
	disk := c.disks[0].Crash(nil)
	var environment *nodetest.Environment
	var bytesAtDiskOperations []int
	var mutex sync.Mutex
	disk.SetHook(func(memoryfs.Operation, string) error {
		mutex.Lock()
		defer mutex.Unlock()
		bytesAtDiskOperations = append(bytesAtDiskOperations, environment.ExpectedBytes[peers.KindShares])
		return nil
	})
	c.StartNode(node.Matcher(0), func(started *nodetest.Environment) node.Core {
		environment = started
		return New(Config{Genesis: c.genesis, Network: c.network, Key: protocoltest.DeriveKey("matcher", 0), FS: disk.Root()}, started)
	})
	bytesPerEnvelope := (len(c.matchers) - 1) * crypto.KeyBytes
	require.GreaterOrEqual(t, bytesAtDiskOperations[0], c.network.Parameters.GatewayBatchEnvelopes*bytesPerEnvelope)
	require.GreaterOrEqual(t, environment.ExpectedBytes[peers.KindShares]-bytesAtDiskOperations[0], c.gateways[0].copyCount*bytesPerEnvelope)
}

func TestTwoWipedMatchersFetchTheirKeysAndResume(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	c.tradeForBatches(3 * testSnapshotInterval)
	c.startMatcher(2, memoryfs.New())
	c.startMatcher(3, memoryfs.New())
	c.waitUntil("a ready matcher", func() bool { return c.matchers[2].Status().Ready })
	c.requireInService(3)
}

func TestLaggingMatcherAcceptsOnlyTheKeyVectorOfThreePeers(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	c.stopMatchers(6)
	c.tradeForBatches(2)
	c.interceptVectors(peers.KindEnvelopeKeys, func(packet *nodetest.Packet, part *escrow.VectorPart) bool {
		if isMatcherIn(packet.From, 0, 1) {
			part.Data[0]++
		} else {
			packet.Delay *= 10
		}
		return !isMatcherIn(packet.From, 2)
	})
	missedBatch := c.settledBatch
	c.alsoDropPackets(func(packet *nodetest.Packet) bool {
		return packet.Kind == peers.KindShares || packet.Kind == peers.KindSnapshotOffer
	})
	c.restartMatchers(6)
	c.waitUntil("a replay", func() bool { return c.matchers[6].Status().Batch >= missedBatch })
	require.Equal(t, c.readLoggedKeys(5, missedBatch), c.readLoggedKeys(6, missedBatch))
	c.Intercept = nil
	c.requireInService(6)
}

func TestLaggingMatcherIgnoresAReplacedKey(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	member := c.network.Matchers[2]
	member.Key = protocoltest.DeriveKey("replacement", 2).PublicKey()
	amended, err := c.network.Amend(protocoltest.SignAmendment(c.network, node.Matcher(2), member, c.settledBatch+3))
	require.NoError(t, err)
	c.network.NetworkFile = amended.NetworkFile
	c.tradeForBatches(3 * testSnapshotInterval)
	c.stopMatchers(6)
	c.tradeForBatches(2)
	c.interceptVectors(peers.KindEnvelopeKeys, func(packet *nodetest.Packet, part *escrow.VectorPart) bool {
		if !isMatcherIn(packet.From, 0, 1) {
			packet.Delay *= 10
			return !isMatcherIn(packet.From, 2)
		}
		part.Data[0]++
		if receiver, forged := c.matchers[packet.To.Index], part.Encode(); isMatcherIn(packet.To, 6) {
			receiver.environment.After(0, func() { receiver.HandleMessage(node.Matcher(2), node.Message{Kind: packet.Kind, Payload: forged}) })
		}
		return true
	})
	missedBatch := c.settledBatch
	c.alsoDropPackets(func(packet *nodetest.Packet) bool {
		return packet.Kind == peers.KindShares || packet.Kind == peers.KindSnapshotOffer
	})
	c.restartMatchers(6)
	c.waitUntil("a replay", func() bool { return c.matchers[6].Status().Batch >= missedBatch })
	require.Equal(t, c.readLoggedKeys(5, missedBatch), c.readLoggedKeys(6, missedBatch))
}

func (c *testCluster) replayBatch(index int, batch uint64) protocol.ResultHeader {
	opened, err := replay.OpenDirectory(c.genesis, c.network, c.disks[index].Root())
	require.NoError(c.t, err)
	for {
		result, err := opened.ClearNextBatch()
		require.NoError(c.t, err)
		if result.Header.Batch == batch {
			return result.Header
		}
	}
}

func TestReplayDecryptsWithTheLoggedKeysAndDetectsAChangedOne(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	c.waitUntilStable(2 * testSnapshotInterval)
	c.requireTrading()
	batch := c.settledBatch
	c.settleBatches(1)
	require.Equal(t, c.results[batch], c.replayBatch(0, batch))

	keys := c.readLoggedKeys(0, batch)
	keys.Keys[0]++
	c.matchers[0].store.Keys.Put(keys)
	c.RunFor(10 * nodetest.WorkDuration)
	require.NotEqual(t, c.results[batch], c.replayBatch(0, batch))
}

func TestDataDirectoryHoldsEnvelopeKeysButNoShareOrMasterKey(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	order := c.gateways[0].placeOrder()
	c.waitUntilSettled(order)
	var content []byte
	for _, name := range []string{"chunks", "votes", "keys", "snapshots", "escrow"} {
		directory, err := c.disks[0].Root().Sub(name)
		require.NoError(t, err)
		fileNames, err := directory.List()
		require.NoError(t, err)
		for _, fileName := range fileNames {
			file, err := directory.Open(fileName)
			require.NoError(t, err)
			data, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt32))
			require.NoError(t, err)
			content = append(content, data...)
		}
	}
	key, share := c.gateways[0].subkeys.DeriveEnvelopeKey(order.envelope.Commitment), crypto.Key{}
	c.matchers[0].epochs.GetKeyring(1).ComputeShares(c.network, []protocol.Envelope{order.envelope}, share[:])
	require.True(t, bytes.Contains(content, key[:]))
	require.False(t, bytes.Contains(content, share[:]))
	// A master key is recognized by the subkey that it gives.
	var candidates []crypto.Key
	for offset := range len(content) - crypto.KeyBytes + 1 {
		candidates = append(candidates, crypto.Key(content[offset:]))
	}
	derivedSubkeys := crypto.DeriveSubkeys(c.network, 1, candidates, order.envelope.Trader, order.envelope.Key)
	require.Len(t, c.gateways[0].subkeys.Keys, 21)
	for _, subkey := range c.gateways[0].subkeys.Keys {
		require.False(t, slices.Contains(derivedSubkeys, subkey) || slices.Contains(candidates, subkey))
	}
}

func TestPausedLeaderDelaysABatchByOneViewTimeout(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	c.settleBatches(1)
	leader, parameters := c.matchers[0].collectDetails().Leader, &c.network.Parameters
	c.dropPackets(func(packet *nodetest.Packet) bool {
		return isMatcherIn(packet.From, leader) || isMatcherIn(packet.To, leader)
	})
	startedAt, batchCount := c.Now(), 3*len(c.matchers)
	var totalDelay time.Duration
	for batch := range batchCount {
		c.requireTrading()
		totalDelay += c.Now() - startedAt - time.Duration(batch+1)*parameters.BatchInterval() - 5*nodetest.WorkDuration
	}
	require.Less(t, totalDelay, 3*parameters.ViewTimeout()/2)
}

func TestFlippedBitInEveryKeyLogLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := newEscrowCluster(t, 7)
		c.requireTrading()
		for _, disk := range c.disks {
			require.NotEmpty(t, disk.FlipBitIn(rand.New(rand.NewPCG(seed, 0)), "keys"))
		}
		c.restartMatchers(0, 1, 2, 3, 4, 5, 6)
		c.requireInService(0)
	}
}
