package recover

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const lastSegmentName = "inputs/000000000061"

func TestPlanAdoptsNoAmendmentThatAStoreHasAdded(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(78)
	unsubmitted := protocoltest.SignLiveAmendment(c.Network, 1000, protocol.SetParameters("reveal_window_ms", "180"))
	addAmendment := func(store *memorystore.Store) {
		isAttached := false
		c.editBlocks(store, lastSegmentName, func(block *consensus.Block) {
			if !isAttached && len(block.Payload) > 0 {
				block.Payload, isAttached = sequencer.AttachAmendment(block.Payload, unsubmitted), true
			}
		})
	}
	addAmendment(c.stores[0])
	plan := buildSignedPlan(t, c.newRequest(LostEverything))
	require.Len(t, plan.Plan.Amendments, 1, "only the recovery")
	require.EqualValues(t, 70, plan.Plan.LastBatch)

	addAmendment(c.stores[1])
	require.ErrorContains(t, tryBuildPlan(t, new(c.newRequest(LostEverything))), "nothing shows that the network has adopted it")
}

func TestPlanKeepsAPendingAmendmentOrEndsBeforeIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	submitAmendment := func(batch, effectiveBatch uint64, windowMS string) *protocol.LiveAmendment {
		c.runUntilBatch(batch)
		amendment := protocoltest.SignLiveAmendment(c.Network, effectiveBatch, protocol.SetParameters("reveal_window_ms", windowMS))
		for index := range c.Network.Matchers {
			c.SendMessage(node.Gateway(0), node.Matcher(index), node.Message{Kind: node.KindAmendmentProposal, Payload: amendment.Append(nil)})
		}
		return amendment
	}
	// Only a network's first amendment shows in the results, which state their voters from then on.
	submitAmendment(2, 30, "170")
	pending := submitAmendment(62, 1000, "180")
	c.runUntilBatch(78)
	intact, err := c.stores[0].Get(lastSegmentName)
	require.NoError(t, err)
	removeAmendment := func(store *memorystore.Store) {
		c.editBlocks(store, lastSegmentName, func(block *consensus.Block) { _, block.Payload, _ = sequencer.SplitPayload(block.Payload) })
	}
	removeAmendment(c.stores[0])
	plan := buildSignedPlan(t, c.newRequest(LostEverything))
	require.True(t, plan.Plan.Amendments[1].HasSameContent(pending))
	require.EqualValues(t, 70, plan.Plan.LastBatch)

	removeAmendment(c.stores[1])
	plan = buildSignedPlan(t, c.newRequest(LostEverything))
	require.EqualValues(t, 60, plan.Plan.LastBatch)
	require.ErrorContains(t, plan.EndReason, "batches 61 to 70, or their blocks are altered")

	// Matchers of release 0.4.0 archive no finalizations.
	require.NoError(t, c.stores[0].Put(lastSegmentName, intact))
	c.removeObjects(func(name string) bool { return strings.HasSuffix(name, ".finalization") })
	request := c.newRequest(LostEverything)
	require.ErrorContains(t, tryBuildPlan(t, &request), "--accept-amendment "+pending.Digest(c.Network).String())
	request.AcceptedAmendments = []protocol.Hash{pending.Digest(c.Network)}
	require.True(t, buildSignedPlan(t, request).Plan.Amendments[1].HasSameContent(pending))
}
