package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// startSurvey starts matcher 0 without any result, as after a restore.
func (h *harness) startSurvey() *feed.Survey {
	h.StartNode(node.Matcher(0), func(environment *nodetest.Environment) node.Core {
		h.feeds[0] = feed.New(environment, h.Network, 0)
		return feedCore{h.feeds[0]}
	})
	return h.feeds[0].Survey()
}

func TestNodeThatWasRebuiltFromALaggingSiblingIsNoWitness(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.settleBatches(3, recoveryTimeout)
	h.StopNode(node.Ledger(0))
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.StopNode(node.Gateway(0))
	h.StopNode(node.Ledger(2))
	h.startLedger(1, memoryfs.New())
	h.startLedger(0, h.disks[0])
	h.RunFor(recoveryTimeout)
	require.EqualValues(t, 3, h.getAppliedBatch(1))

	survey := h.startSurvey()
	h.RunFor(recoveryTimeout)
	require.False(t, survey.IsComplete())
	h.startLedger(2, h.disks[2])
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	require.EqualValues(t, 6, survey.CertifiedBatch())
}

func TestNodesOfARunningNetworkAreWitnessesAfterAnOutage(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.StopNode(node.Ledger(2))
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.RunFor(recoveryTimeout)
	require.True(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
}

func TestProcessWithAPendingKeyDoesNotAnswerForItsNode(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.StopNode(node.Gateway(0))
	for index := range 2 {
		member, key := h.Network.GetMember(node.Ledger(index)), protocoltest.DeriveKey("pending", index)
		member.Key, member.Address = key.PublicKey(), fmt.Sprint("pending.example:", 7000+index)
		protocoltest.Amend(h.Network, uint64(1000+index), h.Network.ProposeMemberChange(node.Ledger(index), member))
		h.StartNode(node.Ledger(index), func(environment *nodetest.Environment) node.Core {
			return New(environment, Config{Genesis: h.Genesis, Network: h.Network, Index: index, Key: key, FS: memoryfs.New().Root()})
		})
	}
	survey := h.startSurvey()
	h.RunFor(recoveryTimeout)
	require.Equal(t, []int{0, 1}, []int{})
	require.False(t, survey.IsComplete())
}

func TestNewHostsBecomeWitnessesWithOneDeadOldHost(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.StopNode(node.Ledger(0))
	h.changePlacement(3, slices.Repeat([][]int{{3, 4, 5}}, 4)...)
	for index := 3; index <= 5; index++ {
		h.StopNode(node.Ledger(index))
	}
	h.settleBatches(5, recoveryTimeout)
	h.stopMatchers()
	for index := 3; index <= 5; index++ {
		h.startLedger(index, memoryfs.New())
	}
	require.True(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
}

func TestSurveyingMatchersDoNotConfirmARebuiltNode(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.settleBatches(3, recoveryTimeout)
	h.StopNode(node.Ledger(0))
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.StopNode(node.Gateway(0))
	h.StopNode(node.Ledger(2))
	h.RunFor(batchInterval)
	// The sibling's slices are lost at first, so the rebuilt node fetches them from the matchers.
	fetchEnd := h.Now() + recoveryTimeout/2
	h.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind != ledgerrpc.KindEntry || packet.To != node.Ledger(1) || packet.From.Role != node.RoleLedger {
			return true
		}
		entry, _ := ledgerrpc.DecodeEntry(packet.Payload)
		return len(entry.Slices) == 0 || h.Now() > fetchEnd
	}
	h.startLedger(1, memoryfs.New())
	h.startLedger(0, h.disks[0])
	// The restored matchers certify the results of the lagging node again.
	for index := range h.feeds {
		h.StartNode(node.Matcher(index), func(environment *nodetest.Environment) node.Core {
			h.feeds[index] = feed.New(environment, h.Network, index)
			return feedCore{h.feeds[index]}
		})
	}
	h.RunFor(promptTimeout)
	for _, entry := range h.Entries[:3] {
		h.publishBatch(entry)
	}
	h.RunFor(recoveryTimeout)
	require.EqualValues(t, 3, h.getAppliedBatch(1))
	require.False(t, h.nodes[1].isWitness)
	require.False(t, h.feeds[0].Survey().IsComplete())
}

func TestRebuiltOldHostDoesNotHideWhatAnUnfinishedMoveSettled(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		t.Run(fmt.Sprint("revoked=", isRevoked), func(t *testing.T) {
			h := newMovingHarness(t, 2, 3, 4)
			h.stopLedgers(3, 4)
			if isRevoked {
				protocoltest.Amend(h.Network, 8, h.Network.NewPlacementChange(nil, nil, []int{0}))
			}
			h.settleBatches(25, recoveryTimeout)
			h.stopLedgers(2)
			h.settleBatches(3, recoveryTimeout)
			h.stopMatchers()
			h.stopLedgers(0, 1)
			h.RunFor(batchInterval)
			h.startLedger(1, memoryfs.New())
			h.restartLedgers(2, 3, 4)
			survey := h.startSurvey()
			h.RunFor(recoveryTimeout)
			require.False(t, survey.IsComplete(), "the survey ended at batch %d of %d", survey.CertifiedBatch(), len(h.Entries))
			h.restartLedgers(0)
			require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
			require.EqualValues(t, len(h.Entries), survey.CertifiedBatch())
		})
	}
}

func TestRebuiltNodeDisregardsRevokedHostsAfterTheTakeover(t *testing.T) {
	for _, rebuiltHost := range []int{2, 3} {
		t.Run(fmt.Sprint("rebuilt=", rebuiltHost), func(t *testing.T) {
			h := newMovingHarness(t, 2, 3, 4)
			protocoltest.Amend(h.Network, 8, h.Network.NewPlacementChange(nil, nil, []int{0, 1}))
			h.settleBatches(10, recoveryTimeout)
			h.stopMatchers()
			h.stopLedgers(0, 1)
			h.RunFor(batchInterval)
			h.startLedger(rebuiltHost, memoryfs.New())
			require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.nodes[rebuiltHost].isWitness }))
		})
	}
}

func TestRestartDoesNotMakeARebuiltNodeAWitness(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.settleBatches(3, recoveryTimeout)
	h.stopLedgers(0)
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	h.stopLedgers(2)
	h.RunFor(batchInterval)
	h.startLedger(1, memoryfs.New())
	h.restartLedgers(0)
	h.RunFor(recoveryTimeout)
	h.restartLedgers(1)
	require.False(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
	require.True(t, witnessfile.IsUnconfirmed(h.disks[1].Root()))

	h.restartLedgers(2)
	h.RunFor(recoveryTimeout)
	require.False(t, witnessfile.IsUnconfirmed(h.disks[1].Root()))
	h.stopLedgers(2)
	h.restartLedgers(1)
	require.True(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
}

// startKeyReplacement returns a harness in which node 0 runs with its first key, which the returned one replaces at batch 5.
func startKeyReplacement(t *testing.T) (*harness, *signature.PrivateKey) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.startLedgerWithKey(0, h.disks[0], protocoltest.DeriveKey("ledger", 0))
	h.settleBatches(3, recoveryTimeout)
	return h, h.replaceLedgerKey(0, 5)
}

func TestNewLedgerProcessWithADeadSiblingEndsTheSurvey(t *testing.T) {
	h, key := startKeyReplacement(t)
	h.stopLedgers(2)
	h.publishBatches(8)
	require.EqualValues(t, 5, h.reader.Watermark(), "the previous key settles no batch after the effective one")
	h.stopMatchers()
	h.RunFor(batchInterval)
	survey := h.startSurvey()
	require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete), "the previous process cannot know what the new one has settled")
	h.startLedgerWithKey(0, newInitializedDisk(t, key), key)
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	require.EqualValues(t, 11, survey.CertifiedBatch())
	names, err := witnessfile.ListFiles(h.disks[0].Root())
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestProcessWithAPendingKeyDoesNotConfirmARebuiltNode(t *testing.T) {
	h, key := startKeyReplacement(t)
	h.stopLedgers(2)
	h.settleBatches(1, recoveryTimeout)
	h.stopMatchers()
	h.stopLedgers(0, 1)
	h.RunFor(batchInterval)
	h.startLedgerWithKey(0, newInitializedDisk(t, key), key)
	h.startLedger(1, memoryfs.New())
	h.restartLedgers(2)
	require.False(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
}

func TestPreviousProcessThatMissedItsReplacementIsNoWitness(t *testing.T) {
	h, key := startKeyReplacement(t)
	previousDisk, nextDisk := h.disks[0], newInitializedDisk(t, key)
	h.stopLedgers(0, 1)
	h.startLedgerWithKey(0, nextDisk, key)
	h.publishBatches(5)
	require.True(t, h.RunUntil(recoveryTimeout, h.isSettled))
	h.stopMatchers()
	h.stopLedgers(0, 2)
	h.RunFor(batchInterval)
	h.startLedgerWithKey(0, previousDisk, protocoltest.DeriveKey("ledger", 0))
	h.restartLedgers(1)
	survey := h.startSurvey()
	require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	require.Equal(t, map[int]uint64{0: 5}, map[int]uint64{})
	h.startLedgerWithKey(0, nextDisk, key)
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	require.EqualValues(t, len(h.Entries), survey.CertifiedBatch())
}

func TestUnusedSuccessorLetsThePreviousProcessEndTheSurvey(t *testing.T) {
	h, key := startKeyReplacement(t)
	previousDisk := h.disks[0]
	h.stopMatchers()
	h.stopLedgers(2)
	survey := h.startSurvey()
	require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	h.startLedgerWithKey(0, memoryfs.New(), key)
	require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete), "an empty disk may have been lost")
	h.startLedgerWithKey(0, newInitializedDisk(t, key), key)
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return len(map[int]uint64{}) == 0 }))
	h.startLedgerWithKey(0, previousDisk, protocoltest.DeriveKey("ledger", 0))
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
}

func TestDeletingTheUnconfirmedFileLetsAnEmptySuccessorAnswer(t *testing.T) {
	h, key := startKeyReplacement(t)
	h.stopMatchers()
	h.stopLedgers(2)
	survey := h.startSurvey()
	require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	disk, hasAnswered := memoryfs.New(), func() bool { return len(map[int]uint64{}) == 0 }
	for range 2 {
		h.startLedgerWithKey(0, disk, key)
		require.False(t, h.RunUntil(recoveryTimeout, hasAnswered), "an empty disk may have been lost")
	}
	// The halt lasts until the manual step, because nothing distinguishes this disk from a lost one.
	knownissue.ExpectFailure(t, 980, func(t testing.TB) { require.True(t, hasAnswered()) })
	h.stopLedgers(0)
	directory, err := disk.Root().OpenSub(witnessfile.DirectoryName)
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.Remove(witnessfile.UnconfirmedName), directory.Sync()))
	h.startLedgerWithKey(0, disk, key)
	require.True(t, h.RunUntil(recoveryTimeout, hasAnswered))
}

// The successor copies no batch while the previous process has the siblings' links, so only its files can make it a witness.
func TestDeletingTheUnconfirmedFileLetsASuccessorWithoutABatchAnswer(t *testing.T) {
	h, key := startKeyReplacement(t)
	h.stopMatchers()
	h.stopLedgers(2)
	survey := h.startSurvey()
	require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	disk, hasAnswered := memoryfs.New(), func() bool { return len(map[int]uint64{}) == 0 }
	h.Intercept = func(packet *nodetest.Packet) bool {
		return packet.To != node.Ledger(0) || packet.Kind != ledgerrpc.KindEntry
	}
	h.startLedgerWithKey(0, disk, key)
	require.False(t, h.RunUntil(recoveryTimeout, hasAnswered))
	h.stopLedgers(0)
	directory, err := disk.Root().OpenSub(witnessfile.DirectoryName)
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.Remove(witnessfile.UnconfirmedName), directory.Sync()))
	h.startLedgerWithKey(0, disk, key)
	require.True(t, h.RunUntil(recoveryTimeout, hasAnswered))
	require.Zero(t, h.nodes[0].replicas.announcedBatch)
}

// The node that has settled later batches with the successor has lost its disk.
func TestPreviousProcessDoesNotConfirmARebuiltNode(t *testing.T) {
	for _, hasEffectiveBatch := range []bool{false, true} {
		h, key := startKeyReplacement(t)
		previousKey, previousDisk, nextDisk := protocoltest.DeriveKey("ledger", 0), h.disks[0], newInitializedDisk(t, key)
		h.startLedgerWithKey(0, previousDisk, previousKey)
		if hasEffectiveBatch {
			h.settleBatches(3, recoveryTimeout)
		}
		h.stopLedgers(0, 1)
		h.startLedgerWithKey(0, nextDisk, key)
		h.publishBatches(5)
		require.True(t, h.RunUntil(recoveryTimeout, h.isSettled))
		h.stopMatchers()
		h.stopLedgers(0, 2)
		h.RunFor(batchInterval)
		h.startLedgerWithKey(0, previousDisk, previousKey)
		h.restartLedgers(1)
		h.startLedger(2, memoryfs.New())
		survey := h.startSurvey()
		require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete), "hasEffectiveBatch=%t", hasEffectiveBatch)
		h.startLedgerWithKey(0, nextDisk, key)
		require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
		require.EqualValues(t, len(h.Entries), survey.CertifiedBatch())
	}
}

func TestSurveyAwaitsSuccessorsThatAreAMajority(t *testing.T) {
	h, key := startKeyReplacement(t)
	otherKey := h.replaceLedgerKey(1, 6)
	previousDisks, nextDisk := slices.Clone(h.disks), newInitializedDisk(t, key)
	h.stopLedgers(0, 1, 2)
	h.startLedgerWithKey(0, nextDisk, key)
	h.startLedgerWithKey(1, newInitializedDisk(t, otherKey), otherKey)
	h.publishBatches(5)
	require.True(t, h.RunUntil(recoveryTimeout, h.isSettled))
	h.stopMatchers()
	h.stopLedgers(0, 1)
	h.RunFor(batchInterval)
	for index, disk := range previousDisks {
		h.startLedgerWithKey(index, disk, protocoltest.DeriveKey("ledger", index))
	}
	survey := h.startSurvey()
	require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	h.startLedgerWithKey(0, nextDisk, key)
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	require.EqualValues(t, len(h.Entries), survey.CertifiedBatch())
}

func TestEmptySuccessorsEndTheSurveyOnceEveryKeyHasAnswered(t *testing.T) {
	h, key := startKeyReplacement(t)
	otherKey := h.replaceLedgerKey(1, 6)
	h.stopMatchers()
	survey := h.startSurvey()
	require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	h.startLedgerWithKey(0, memoryfs.New(), key)
	require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete), "the silent successor may have settled a batch with one that has lost its disk")
	h.startLedgerWithKey(1, memoryfs.New(), otherKey)
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
}

func TestLateMajorityOfNewHostsEndsTheSurvey(t *testing.T) {
	for _, isInitialized := range []bool{true, false} {
		h := newMovingHarness(t, 3, 4, 5)
		h.stopLedgers(3, 4, 5)
		h.settleBatches(15, recoveryTimeout)
		h.stopMatchers()
		h.RunFor(batchInterval)
		for _, host := range []int{3, 4} {
			key, disk := protocoltest.DeriveKey("ledger", host), memoryfs.New()
			if isInitialized {
				disk = newInitializedDisk(t, key)
			}
			h.startLedgerWithKey(host, disk, key)
		}
		survey := h.startSurvey()
		require.Equal(t, isInitialized, h.RunUntil(recoveryTimeout, survey.IsComplete), "an empty disk may have been lost")
		for _, host := range []int{3, 4} {
			require.NoError(t, witnessfile.RemoveFiles(h.disks[host].Root()))
			h.restartLedgers(host)
		}
		require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	}
}

func TestRebuiltNodeDisregardsUnrevokedHostsAfterTheTakeover(t *testing.T) {
	h := newMovingHarness(t, 3, 4, 5)
	h.settleBatches(10, recoveryTimeout)
	h.stopMatchers()
	h.stopLedgers(0, 1, 2)
	h.RunFor(recoveryTimeout)
	h.startLedger(3, memoryfs.New())
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.nodes[3].isWitness && h.nodes[3].Status().Ready }))
}

func TestHostsThatHaveHandedOverAreNoFirstStart(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.settleBatches(int(h.Network.Parameters.MaxUnsettledBatches), recoveryTimeout)
	h.changePlacement(3, slices.Repeat([][]int{{3, 4, 5}}, h.Network.Parameters.ShardCount)...)
	h.settleBatches(10, recoveryTimeout)
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return IsHandedOver(h.disks[0].Root()) && IsHandedOver(h.disks[1].Root()) }))
	h.stopMatchers()
	h.stopLedgers(0, 1, 2, 3, 4, 5)
	h.RunFor(batchInterval)
	h.restartLedgers(0, 1)
	require.False(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
}

func TestTakeoverOutlastsTheKeyOfTheOnlyAddedHost(t *testing.T) {
	h := newMovingHarness(t, 1, 2, 3)
	key := h.replaceLedgerKey(3, 12)
	h.settleBatches(12, recoveryTimeout)
	h.stopMatchers()
	h.stopLedgers(0, 1, 2, 3)
	h.RunFor(batchInterval)
	h.restartLedgers(2)
	h.startLedgerWithKey(3, newInitializedDisk(t, key), key)
	require.True(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete))
}

func TestNodeIsNotReadyWhileSilentRevokedHostsMaySettle(t *testing.T) {
	h := newMovingHarness(t, 2, 3, 4)
	h.stopLedgers(3, 4)
	protocoltest.Amend(h.Network, 8, h.Network.NewPlacementChange(nil, nil, []int{0, 1}))
	h.settleBatches(10, recoveryTimeout)
	h.stopMatchers()
	h.stopLedgers(0, 1)
	h.RunFor(batchInterval)
	h.restartLedgers(2, 3, 4)
	h.RunFor(recoveryTimeout)
	require.False(t, h.nodes[2].Status().Ready)
}
