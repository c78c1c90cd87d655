package ingest

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// acknowledgedCut is a verified notice with everything that is derived from it. It is
// immutable, except that commitments passes to the revealPacker.
type acknowledgedCut struct {
	verdictTree
	// matcher sent the notice.
	matcher int
	// sessions is in the order of their first envelopes.
	sessions    []sessionLeaves
	commitments commitments
	// admittedUnits is commitments.countUnits() before any reveal.
	admittedUnits int
	badSigners    []protocol.TraderID
}

// verdictTree proves the verdicts of one gateway's envelopes in one cut.
type verdictTree struct {
	notice      *protocol.CutNotice
	envelopeIDs []protocol.Hash
	tree        *merkle.Tree
}

// sessionLeaves is one session's part of a cut.
type sessionLeaves struct {
	session *session.Session
	indexes []int
	// admittedCount counts the envelopes that this cut admitted.
	admittedCount int
	// slotCount bounds the operations of all the envelopes.
	slotCount int
}

// verifyCut verifies an encoded notice against the chunks that it includes. Without
// chunks it verifies only the certified head. It runs off the event loop.
func verifyCut(config Config, payload []byte, chunks []*pendingChunk) (*acknowledgedCut, error) {
	notice, err := protocol.DecodeCutNotice(payload)
	if err != nil {
		return nil, err
	}
	if int(notice.Cut.Gateway) != config.Index {
		return nil, fmt.Errorf("notice is for gateway %d, expected %d", notice.Cut.Gateway, config.Index)
	}
	cut := &acknowledgedCut{verdictTree: verdictTree{notice: notice}}
	if len(chunks) == 0 {
		return cut, notice.Verify(config.Network)
	}
	submissions := make([]*Submission, 0, len(notice.Verdicts))
	for _, chunk := range chunks {
		submissions = append(submissions, chunk.submissions...)
	}
	if len(notice.Verdicts) != len(submissions) {
		return nil, fmt.Errorf("notice has %d verdicts, expected %d", len(notice.Verdicts), len(submissions))
	}
	steps := []func(){
		func() { err = cut.buildTree(config.Network, listEnvelopeIDs(submissions)) },
		func() {
			cut.sessions, cut.badSigners = groupLeaves(notice, submissions), listBadSigners(notice.Verdicts, submissions)
		},
		func() {
			cut.commitments = listCommitments(notice, submissions)
			cut.admittedUnits = cut.commitments.countUnits()
		},
	}
	parallel.Run(len(steps), len(steps), func(step int) { steps[step]() })
	return cut, err
}

func listEnvelopeIDs(submissions []*Submission) []protocol.Hash {
	ids := make([]protocol.Hash, len(submissions))
	for i, included := range submissions {
		ids[i] = included.id
	}
	return ids
}

// buildTree verifies t.notice, which has a verdict for each of envelopeIDs. No signature
// covers the verdicts directly, so it rebuilds the tree from them.
func (t *verdictTree) buildTree(network *protocol.Network, envelopeIDs []protocol.Hash) error {
	if err := t.notice.Verify(network); err != nil {
		return err
	}
	leaves := slices.Clone(envelopeIDs)
	parallel.ForEachRange(len(leaves), func(start, end int) {
		protocol.ReplaceWithCutLeaves(network, leaves[start:end], t.notice.Verdicts[start:end])
	})
	if t.envelopeIDs, t.tree = envelopeIDs, merkle.NewTree(leaves); t.tree.Root() != t.notice.Cut.Root {
		return fmt.Errorf("verdicts lead to root %s, expected %s", t.tree.Root(), t.notice.Cut.Root)
	}
	return nil
}

func groupLeaves(notice *protocol.CutNotice, submissions []*Submission) (groups []sessionLeaves) {
	const maxInitialGroups = 2048
	groups = make([]sessionLeaves, 0, min(len(submissions), maxInitialGroups))
	groupIndexes := make(map[*session.Session]int, cap(groups))
	leafGroups, leafCounts := make([]int32, len(submissions)), make([]int, 0, cap(groups))
	for leafIndex, included := range submissions {
		index, found := groupIndexes[included.session]
		if !found {
			index = len(groups)
			groupIndexes[included.session], groups = index, append(groups, sessionLeaves{session: included.session})
			leafCounts = append(leafCounts, 0)
		}
		leafGroups[leafIndex] = int32(index)
		leafCounts[index]++
		groups[index].slotCount += 1 << included.envelope.SizeClass
		if isAdmittedByCut(notice, leafIndex) {
			groups[index].admittedCount++
		}
	}
	// The groups share one allocation.
	unused := make([]int, len(submissions))
	for index, count := range leafCounts {
		groups[index].indexes, unused = unused[:0:count], unused[count:]
	}
	for leafIndex, index := range leafGroups {
		groups[index].indexes = append(groups[index].indexes, leafIndex)
	}
	return groups
}

func isAdmittedByCut(notice *protocol.CutNotice, leafIndex int) bool {
	return notice.Verdicts[leafIndex] == protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: notice.Certificate.Header.Batch}
}

// sendAcknowledgments sends each session template with its leaves and its credit. It runs off the event loop.
// deferral may be nil. onWritten follows the write of each acknowledgment that starts a trader's time to reveal.
func (t *verdictTree) sendAcknowledgments(sessions []sessionLeaves, template *kiwarav1.Acknowledgments, grant *flow.Grant, deferral *session.Deferral, onWritten func(*session.Session)) {
	message := &kiwarav1.Acknowledgments{GatewayProof: template.GatewayProof, NextCut: template.NextCut, Credit: DescribeGrant(grant)}
	wrapper := &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Acknowledgments{Acknowledgments: message}}
	getSession := func(index int) *session.Session { return sessions[index].session }
	session.VisitPrefetched(len(sessions), getSession, func(index int) {
		leaves := &sessions[index]
		// The operations that have waited longest settle first. A busy client has held its first one for a while.
		leaves.session.SetDeliveryRank(t.notice.Certificate.Header.Batch, uint32(leaves.indexes[0]/max(leaves.slotCount, 1)))
		t.setLeaves(message, leaves.indexes)
		switch {
		case deferral != nil && leaves.canDefer():
			leaves.session.DeferMessage(deferral, encodeLeaves(message))
		case t.notice.Certificate.Header.Epoch == 0:
			leaves.session.SendMessage(0, wrapper)
			leaves.session.Flush(func() { onWritten(leaves.session) })
		default:
			leaves.session.SendMessage(0, wrapper)
		}
	})
}

func (t *verdictTree) setLeaves(message *kiwarav1.Acknowledgments, indexes []int) {
	message.LeafIndexes, message.EnvelopeIds, message.Proof = message.LeafIndexes[:0], message.EnvelopeIds[:0], message.Proof[:0]
	message.Verdicts, message.VerdictBatches = message.Verdicts[:0], message.VerdictBatches[:0]
	for _, index := range indexes {
		verdict := t.notice.Verdicts[index]
		message.LeafIndexes, message.EnvelopeIds = append(message.LeafIndexes, uint32(index)), append(message.EnvelopeIds, t.envelopeIDs[index][:]...)
		message.Verdicts, message.VerdictBatches = append(message.Verdicts, kiwarav1.Verdict(verdict.Code)), append(message.VerdictBatches, verdict.Batch)
	}
	for _, hash := range t.tree.AppendProof(make([]protocol.Hash, 0, 128), indexes...) {
		message.Proof = append(message.Proof, hash[:]...)
	}
}
