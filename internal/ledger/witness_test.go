package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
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
	require.Equal(t, []int{0, 1}, survey.ListAwaitedLedgers())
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

func TestNewLedgerProcessWithADeadSiblingEndsTheSurvey(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	h.stopLedgers(2)
	member, key := h.Network.GetMember(node.Ledger(0)), protocoltest.DeriveKey("replacement", 0)
	member.Key, member.Address = key.PublicKey(), "replacement.example:7000"
	protocoltest.Amend(h.Network, 3, h.Network.ProposeMemberChange(node.Ledger(0), member))
	h.settleBatches(15, recoveryTimeout)
	h.stopMatchers()
	h.RunFor(batchInterval)
	h.StartNode(node.Ledger(0), func(environment *nodetest.Environment) node.Core {
		h.nodes[0] = New(environment, Config{Genesis: h.Genesis, Network: h.Network, Index: 0, Key: key, FS: memoryfs.New().Root()})
		return h.nodes[0]
	})
	isComplete := h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete)
	require.EqualValues(t, 15, h.getAppliedBatch(0))
	knownissue.ExpectFailure(t, 792, func(t testing.TB) { require.True(t, isComplete) })
}

func TestLateMajorityOfNewHostsEndsTheSurvey(t *testing.T) {
	h := newMovingHarness(t, 3, 4, 5)
	h.stopLedgers(3, 4, 5)
	h.settleBatches(15, recoveryTimeout)
	h.stopMatchers()
	h.RunFor(batchInterval)
	h.startLedger(3, memoryfs.New())
	h.startLedger(4, memoryfs.New())
	survey := h.startSurvey()
	isComplete := h.RunUntil(recoveryTimeout, survey.IsComplete)
	knownissue.ExpectFailure(t, 793, func(t testing.TB) { require.True(t, isComplete) })
	h.restartLedgers(3, 4)
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
}
