package ingest

import (
	"slices"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/flow"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// resendTracker acknowledges the envelopes that clients sent through another gateway before.
// If that gateway forwarded one and then failed, the acknowledgment of this gateway's copy comes
// a batch later, after the reveal window. So the tracker fetches the other gateway's part of
// the latest cut and of the next one, once for all clients.
type resendTracker struct {
	environment node.Environment
	network     *protocol.Network
	queue       node.Queue
	gate        *flow.Gate

	cutBatch uint64
	// firstMatcher sent the notice of cutBatch, and so has its certificate.
	firstMatcher int
	// lookups is indexed by gateway, and nil for those without a recent resend.
	lookups []*cutLookup
}

type resend struct {
	gateway     uint16
	session     *session.Session
	envelopeIDs []protocol.Hash
}

// cutLookup searches one gateway's part of the latest cut.
type cutLookup struct {
	// waiting has not been searched for, and arrived came after the cut.
	waiting, arrived []resend
	// askedMatchers have not replied.
	askedMatchers []int
	// found is nil until a reply has been verified.
	found *indexedTree
}

type indexedTree struct {
	verdictTree
	// admittedIndexes is keyed by envelope ID.
	admittedIndexes map[protocol.Hash]int
}

func (t *resendTracker) addResend(added resend) {
	lookup := t.lookups[added.gateway]
	if lookup == nil {
		lookup = t.startLookup(added.gateway, nil)
	}
	lookup.waiting, lookup.arrived = append(lookup.waiting, added), append(lookup.arrived, added)
	t.acknowledgeWaiting(lookup)
}

func (t *resendTracker) recordCut(batch uint64, matcher int) {
	t.cutBatch, t.firstMatcher = batch, matcher
	for gateway, previous := range t.lookups {
		if t.lookups[gateway] = nil; previous != nil && len(previous.arrived) > 0 {
			t.startLookup(uint16(gateway), previous.arrived)
		}
	}
}

// startLookup asks enough matchers that one is correct.
func (t *resendTracker) startLookup(gateway uint16, waiting []resend) *cutLookup {
	lookup := &cutLookup{waiting: waiting}
	request := node.Message{Kind: node.KindCutLeavesRequest, Payload: protocol.CutLeavesKey{Batch: t.cutBatch, Gateway: gateway}.Append(nil)}
	for offset := range t.network.MaxFaulty() + 1 {
		matcher := (t.firstMatcher + offset) % len(t.network.Matchers)
		lookup.askedMatchers = append(lookup.askedMatchers, matcher)
		t.environment.Send(node.Matcher(matcher), request)
	}
	t.lookups[gateway] = lookup
	return lookup
}

func (t *resendTracker) handleLeaves(matcher int, payload []byte) {
	key := protocol.ReadCutLeavesKey(codec.NewDecoder(payload))
	if key.Batch != t.cutBatch || int(key.Gateway) >= len(t.lookups) {
		return
	}
	lookup := t.lookups[key.Gateway]
	if lookup == nil || lookup.found != nil || !slices.Contains(lookup.askedMatchers, matcher) {
		return
	}
	lookup.askedMatchers = slices.DeleteFunc(lookup.askedMatchers, func(asked int) bool { return asked == matcher })
	var verified *indexedTree
	var err error
	t.queue.Run(func() { verified, err = verifyLeaves(t.network, payload) }, func() {
		if err != nil {
			node.RejectMessage(t.environment, node.Matcher(matcher), err)
			return
		}
		lookup.found = verified
		t.acknowledgeWaiting(lookup)
	})
}

// verifyLeaves runs off the event loop.
func verifyLeaves(network *protocol.Network, payload []byte) (*indexedTree, error) {
	leaves, err := protocol.DecodeCutLeaves(payload)
	if err != nil {
		return nil, err
	}
	tree := &indexedTree{verdictTree{notice: leaves.Notice}, make(map[protocol.Hash]int, len(leaves.EnvelopeIDs))}
	for index, verdict := range leaves.Notice.Verdicts {
		if verdict.Code == protocol.VerdictAdmitted {
			tree.admittedIndexes[leaves.EnvelopeIDs[index]] = index
		}
	}
	return tree, tree.buildTree(network, leaves.EnvelopeIDs)
}

func (t *resendTracker) acknowledgeWaiting(lookup *cutLookup) {
	if tree, waiting := lookup.found, lookup.waiting; tree != nil && len(waiting) > 0 {
		lookup.waiting = nil
		t.environment.Run(func() { tree.acknowledgeResends(waiting, t.gate.GetGrant()) }, nil)
	}
}

// acknowledgeResends runs off the event loop.
func (t *indexedTree) acknowledgeResends(resends []resend, grant *flow.Grant) {
	var sessions []sessionLeaves
	for _, current := range resends {
		var indexes []int
		for _, id := range current.envelopeIDs {
			if index, found := t.admittedIndexes[id]; found {
				indexes = append(indexes, index)
			}
		}
		if slices.Sort(indexes); len(indexes) > 0 {
			sessions = append(sessions, sessionLeaves{session: current.session, indexes: slices.Compact(indexes)})
		}
	}
	t.sendAcknowledgments(sessions, &kiwarav1.Acknowledgments{GatewayProof: t.notice.GatewayProof.Append(nil)}, grant, nil, func(*session.Session) {})
}
