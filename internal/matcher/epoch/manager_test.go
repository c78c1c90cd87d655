package epoch

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestFirstEpochStartsForEachNetworkSize(t *testing.T) {
	for _, matcherCount := range []int{4, 5, 7, 10} {
		c := newTestCluster(t, newNetwork(matcherCount))
		require.Contains(t, c.matchers[0].FindUnreadyReason(), "first escrow epoch")
		c.cutUntil(1)
		require.False(t, c.state.Epochs.Admits(0) || c.state.Epochs.Admits(1))
		c.cutUntil(2)
		require.True(t, c.state.Epochs.Admits(1))
		c.requireEpochOpens(1)
		c.filter = func(packet *nodetest.Packet) bool {
			require.Failf(t, "a message follows the setup", "kind %d", packet.Kind)
			return false
		}
		c.cutUntil(5)
		for _, matcher := range c.matchers {
			require.Empty(t, matcher.rejections)
		}
	}
	_, err := escrowtest.NewGenesis(13).NewNetwork()
	require.ErrorContains(t, err, "13")
}

func TestAbsentAndWipedMatchersFetchTheirKeys(t *testing.T) {
	c := newTestCluster(t, newNetwork(7), 0, 3)
	c.cutUntil(2)
	c.requireEpochOpens(1)
	for _, pair := range [][]int{{0, 3}, {1, 2}, {4, 5}} {
		for _, index := range pair {
			c.startMatcher(index, memoryfs.New(), c.state)
			require.Equal(t, "fetching 15 keys of escrow epoch 1 from the other matchers", c.matchers[index].FindUnreadyReason())
			require.Equal(t, 15, c.matchers[index].CountMissingKeys())
		}
		c.RunFor(10 * time.Millisecond)
		c.requireEpochOpens(1)
	}
}

func TestSetupSurvivesMessageLossAndPowerLoss(t *testing.T) {
	c := newTestCluster(t, newNetwork(7))
	c.filter = func(*nodetest.Packet) bool { return c.random.IntN(3) > 0 }
	for c.state.Epochs.GetCurrent() == 0 {
		require.Less(t, c.state.CutBatch, uint64(50))
		index := c.random.IntN(7)
		c.startMatcher(index, c.matchers[index].disk.Crash(c.random), c.state)
		c.cutUntil(c.state.CutBatch + 1)
	}
	c.RunFor(2 * time.Second)
	c.requireEpochOpens(1)
}

func TestSignedKeysSurvivePowerLossWithoutTheirDealers(t *testing.T) {
	c := newTestCluster(t, newNetwork(7), 5, 6)
	disks := map[int]*memoryfs.Disk{5: memoryfs.New(), 6: memoryfs.New()}
	c.filter = func(packet *nodetest.Packet) bool {
		if packet.Kind == peers.KindDealingSignature {
			disks[packet.From.Index] = c.matchers[packet.From.Index].disk.Crash(c.random)
		}
		return true
	}
	c.cutUntil(1)
	c.StopNode(node.Matcher(0))
	c.StopNode(node.Matcher(1))
	for index := 2; index < 7; index++ {
		c.startMatcher(index, disks[index], c.state)
	}
	c.cutUntil(2)
	c.requireEpochOpens(1)
}

func TestFullDiskDefersSignatures(t *testing.T) {
	c := newTestCluster(t, newNetwork(7), 5, 6)
	c.matchers[4].disk.SetCapacity(0)
	c.cutUntil(3)
	require.Empty(t, c.state.Epochs.Epochs)
	c.matchers[4].disk.SetCapacity(math.MaxInt)
	c.cutUntil(5)
	c.requireEpochOpens(1)
}

func TestMasterKeysDoNotFollowFromTheNodeKey(t *testing.T) {
	c := newTestCluster(t, newNetwork(7))
	first := c.matchers[0].setup.own.Hashes
	c.RunFor(10 * time.Millisecond)
	c.startMatcher(0, c.matchers[0].disk.Crash(c.random), c.state)
	require.Equal(t, first, c.matchers[0].setup.own.Hashes, "a restarted dealer repeats its dealing")
	c.startMatcher(0, memoryfs.New(), c.state)
	for _, hash := range c.matchers[0].setup.own.Hashes {
		require.NotContains(t, first, hash)
	}
}

func TestDealingIsSentOnlyAfterItsKeysAreSynced(t *testing.T) {
	c := newTestCluster(t, newNetwork(7), 0)
	fullDisk, dealingCount := memoryfs.New(), 0
	fullDisk.SetCapacity(0)
	c.filter = func(packet *nodetest.Packet) bool {
		if packet.Kind == peers.KindDealing && packet.From.Index == 0 {
			dealingCount++
		}
		return true
	}
	c.startMatcher(0, fullDisk, c.state)
	c.RunFor(time.Second)
	require.Zero(t, dealingCount)
	fullDisk.SetCapacity(math.MaxInt)
	c.RunFor(time.Second)
	require.NotZero(t, dealingCount)
}

func TestDealersThatAreWipedDuringSetupDealAgain(t *testing.T) {
	c := newTestCluster(t, newNetwork(7))
	c.filter = func(packet *nodetest.Packet) bool { return packet.Kind != peers.KindDealingSignature }
	for index := range c.matchers {
		c.RunFor(time.Second)
		c.startMatcher(index, memoryfs.New(), c.state)
	}
	c.filter = nil
	c.cutUntil(5)
	c.requireEpochOpens(1)
	for _, matcher := range c.matchers {
		require.Empty(t, matcher.rejections)
	}
}

func TestDealerCannotFillTheKeyStore(t *testing.T) {
	c := newTestCluster(t, newNetwork(7), 2, 3, 4, 5, 6)
	countKeys := func() int {
		c.startMatcher(0, memoryfs.New(), c.state)
		c.RunFor(time.Second)
		return len(c.matchers[1].store.keys)
	}
	for range maxDealingsPerDealer {
		countKeys()
	}
	require.Equal(t, countKeys(), countKeys())
}

func TestKeyFileIsEncryptedAndRefetchedIfCorrupt(t *testing.T) {
	c := newTestCluster(t, newNetwork(7))
	c.cutUntil(2)
	data, err := storage.ReadFile(c.matchers[3].store.directory, keyFileName)
	require.NoError(t, err)
	require.NotEmpty(t, c.matchers[3].store.keys)
	for _, stored := range c.matchers[3].store.keys {
		require.False(t, bytes.Contains(data, stored.key[:]))
	}
	c.startMatcher(3, c.matchers[3].disk, c.state)
	require.NotNil(t, c.matchers[3].GetKeyring(1))
	c.matchers[3].disk.FlipBit(c.random)
	c.startMatcher(3, c.matchers[3].disk, c.state)
	require.Nil(t, c.matchers[3].GetKeyring(1))
	c.cutUntil(3)
	c.requireEpochOpens(1)
}

func TestTransientReadErrorOnFiveMatchersDestroysNoKey(t *testing.T) {
	c := newTestCluster(t, newNetwork(7))
	c.cutUntil(2)
	for _, unreadablePrefix := range []string{keyDirectory, keyDirectory, ""} {
		for index := range 5 {
			c.matchers[index].disk.UnreadablePrefix = unreadablePrefix
			c.startMatcher(index, c.matchers[index].disk, c.state)
		}
		c.RunFor(3 * time.Second)
	}
	c.requireEpochOpens(1)
}

// rewriteDealing changes the hashes of a proposed dealing, and signs it as its dealer.
func (c *testCluster) rewriteDealing(packet *nodetest.Packet, change func(hashes []protocol.Hash)) {
	if packet.Kind == peers.KindDealing {
		dealing, err := DecodeDealing(c.network, packet.Payload)
		require.NoError(c.t, err)
		change(dealing.Hashes)
		dealing.Signatures = protocol.Signatures{c.network.SignAsMatcher(c.getNodeKey(packet.From.Index), packet.From.Index, 1, dealing.Digest(c.network))}
		packet.Payload = dealing.Append(nil)
	}
}

// replaceKeys makes a packet of master keys carry getKey of each hash.
func (c *testCluster) replaceKeys(packet *nodetest.Packet, getKey func(protocol.Hash) escrow.Key) {
	if packet.Kind == peers.KindMasterKeys {
		response, err := decodeKeyResponse(c.network, packet.Payload)
		require.NoError(c.t, err)
		var keys []escrow.Key
		for _, hash := range response.Hashes {
			keys = append(keys, getKey(hash))
		}
		response.EncryptedKeys, err = escrow.EncryptKeys(c.matchers[packet.To.Index].fetcher.recipient.PublicKey(), response.RequestDigest, keys)
		require.NoError(c.t, err)
		packet.Payload = response.Append(nil)
	}
}

func (c *testCluster) listDealers(epoch uint32) (dealers []uint8) {
	for _, key := range c.state.Epochs.FindEpoch(epoch).Keys {
		dealers = append(dealers, key.Dealer)
	}
	slices.Sort(dealers)
	return slices.Compact(dealers)
}

func TestTwoFaultyDealersCannotPreventTheEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		rewrite         func(c *testCluster, packet *nodetest.Packet) bool
		expectedDealers []uint8
	}{
		"equivocation": {func(c *testCluster, packet *nodetest.Packet) bool {
			if dealer := packet.From.Index; packet.To.Index >= 4 {
				otherKey := escrow.Key{7}
				other := escrow.NewDealing(c.network, dealer, 1, 1, func(escrow.KeyID) escrow.Key { return otherKey })
				for _, reference := range other.ListKeys(c.network) {
					c.matchers[dealer].store.addKey(reference, otherKey, 1)
				}
				c.rewriteDealing(packet, func(hashes []protocol.Hash) { copy(hashes, other.Hashes) })
			}
			return true
		}, []uint8{2, 3, 4}},
		"wrong keys": {func(c *testCluster, packet *nodetest.Packet) bool {
			c.replaceKeys(packet, func(protocol.Hash) escrow.Key { return escrow.Key{1} })
			return true
		}, []uint8{2, 3, 4}},
		"keys for three correct matchers, until the epoch is defined": {func(c *testCluster, packet *nodetest.Packet) bool {
			return packet.Kind != peers.KindMasterKeys || (packet.To.Index <= 4 && c.state.CutBatch == 0)
		}, []uint8{0, 1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, newNetwork(7))
			c.filter = func(packet *nodetest.Packet) bool { return packet.From.Index > 1 || test.rewrite(c, packet) }
			c.cutUntil(2)
			require.Equal(t, test.expectedDealers, c.listDealers(1))
			c.requireEpochOpens(1)
		})
	}
}

func TestCopiedHashIsNotCertified(t *testing.T) {
	c := newTestCluster(t, newNetwork(7))
	// The last hash of both dealers is that of the set of matchers 5 and 6.
	copied, signers := c.matchers[1].setup.own.Hashes[14], map[int]bool{}
	c.filter = func(packet *nodetest.Packet) bool {
		if packet.From.Index == 0 {
			c.rewriteDealing(packet, func(hashes []protocol.Hash) { hashes[14] = copied })
		} else if packet.To.Index == 0 && packet.Kind == peers.KindDealingSignature {
			signers[packet.From.Index] = true
		}
		return true
	}
	c.RunFor(time.Second)
	require.Equal(t, map[int]bool{5: true, 6: true}, signers)
}

func TestKeyIsServedOnlyToItsHolders(t *testing.T) {
	c := newTestCluster(t, newNetwork(7))
	c.cutUntil(2)
	for _, reference := range selectHeld(c.state.Epochs.FindEpoch(1).Keys, 0) {
		require.Equal(t, reference.Set.IsHeldBy(3), c.requestMasterKeys(3, 0, c.getNodeKey(3), []escrow.KeyReference{reference}))
	}
	require.ErrorContains(t, errors.Join(c.matchers[0].rejections...), "which it does not hold")
	require.False(t, c.requestMasterKeys(3, 0, c.getNodeKey(4), selectHeld(c.state.Epochs.FindEpoch(1).Keys, 3)))
}

func TestReplacedKeyGetsNoKeyOfTheNextEpoch(t *testing.T) {
	c, oldKey := newTestCluster(t, replaceKey(t, newNetwork(7), 6, 10)), protocoltest.DeriveKey("matcher", 6)
	c.cutUntil(5)
	earlierState := c.state
	c.cutUntil(12)
	require.Equal(t, uint32(2), c.state.Epochs.GetCurrent())
	require.Equal(t, 15, c.matchers[6].CountMissingKeys(), "the process of the old key")
	c.startMatcher(6, c.matchers[6].disk, c.state)
	c.cutUntil(13)
	c.requireEpochOpens(1)
	c.requireEpochOpens(2)

	held := selectHeld(c.state.Epochs.FindEpoch(2).Keys, 6)
	require.True(t, c.requestMasterKeys(6, 0, c.getNodeKey(6), held))
	require.False(t, c.requestMasterKeys(6, 0, oldKey, held))
	c.startMatcher(0, c.matchers[0].disk, earlierState)
	require.False(t, c.requestMasterKeys(6, 0, oldKey, held), "a server that replays from before the replacement")
}

func TestReplacementDuringSetupAbandonsThatEpoch(t *testing.T) {
	c := newTestCluster(t, replaceKey(t, replaceKey(t, newNetwork(7), 6, 10), 5, 12))
	c.cutUntil(9)
	c.filter = func(packet *nodetest.Packet) bool { return packet.Kind != peers.KindDealingSignature }
	c.cutUntil(10)
	abandoned := escrowtest.NewDefinition(c.network, 10)
	c.cutUntil(11)
	require.Nil(t, c.state.Epochs.ApplyCut(c.network, 12, []escrow.Definition{abandoned}).FindEpoch(2))
	c.filter = nil
	c.startMatcher(5, memoryfs.New(), c.state)
	c.startMatcher(6, memoryfs.New(), c.state)
	c.cutUntil(13)
	require.Equal(t, uint32(3), c.state.Epochs.GetCurrent())
	require.False(t, c.state.Epochs.Admits(2))
	c.requireEpochOpens(1)
	c.requireEpochOpens(3)
}

func TestScheduleAndPruningFollowTheAmendments(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	protocoltest.Amend(network, 20, protocol.SetParameters("reveal_mode", "escrow"))
	protocoltest.Amend(network, 30, protocol.Change{Kind: protocol.ChangeEscrowEpoch})
	protocoltest.Amend(network, 350, protocol.SetParameters("reveal_mode", "trader"))
	protocoltest.Amend(network, 352, protocol.SetParameters("reveal_mode", "escrow"))
	protocoltest.Amend(network, 370, protocol.SetParameters("reveal_mode", "trader"))
	c := newTestCluster(t, network)
	changes, previous := map[uint64]string{}, ""
	for batch := uint64(1); batch <= 385; batch++ {
		c.cutUntil(batch)
		c.matchers[3].Prune(batch, c.state.Epochs)
		var admitted, stored []uint32
		for epoch := range uint32(4) {
			if c.state.Epochs.Admits(epoch) {
				admitted = append(admitted, epoch)
			}
			if c.matchers[3].store.hasEpoch(epoch) {
				stored = append(stored, epoch)
			}
		}
		current := c.state.Epochs.GetCurrent()
		if description := fmt.Sprint("current ", current, ", admitted ", admitted, ", stored ", stored); description != previous {
			if changes[batch], previous = description, description; current != 0 {
				c.RunFor(10 * time.Millisecond)
				c.requireEpochOpens(current)
			}
		}
	}
	require.Equal(t, map[uint64]string{
		1:   "current 0, admitted [0], stored []",
		19:  "current 0, admitted [0], stored [1]",
		21:  "current 1, admitted [1], stored [1]",
		29:  "current 1, admitted [1], stored [1 2]",
		31:  "current 2, admitted [1 2], stored [1 2]",
		331: "current 2, admitted [2], stored [1 2]",
		340: "current 2, admitted [2], stored [2]",
		350: "current 0, admitted [0], stored [2]",
		351: "current 0, admitted [0], stored [2 3]",
		353: "current 3, admitted [3], stored [2 3]",
		359: "current 3, admitted [3], stored [3]",
		370: "current 0, admitted [0], stored [3]",
		379: "current 0, admitted [0], stored []",
	}, changes)
	c.startMatcher(3, c.matchers[3].disk, c.state)
	require.Empty(t, c.matchers[3].store.keys)
}
