package gateway

import (
	"fmt"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// acknowledgedCut is a verified notice with everything that the event loop needs from it.
type acknowledgedCut struct {
	notice *protocol.CutNotice
	// sessions and traders are in the order of their first envelopes.
	sessions []sessionLeaves
	traders  []traderTotal
	members  members
}

// sessionLeaves is one session's part of a cut.
type sessionLeaves struct {
	session *Session
	indexes []int
	// frame holds the Acknowledgments of the leaves at indexes.
	frame []byte
}

type traderTotal struct {
	trader *traderState
	usage
	badSignatureCount int
}

// acknowledgeCut verifies an encoded notice and builds the acknowledgments of the
// chunks that it includes. Without chunks it verifies only the certified head. It
// runs off the event loop.
func acknowledgeCut(config Config, payload []byte, chunks []*pendingChunk) (*acknowledgedCut, error) {
	notice, err := protocol.DecodeCutNotice(payload)
	if err != nil {
		return nil, err
	}
	if int(notice.Cut.Gateway) != config.Index {
		return nil, fmt.Errorf("notice is for gateway %d, expected %d", notice.Cut.Gateway, config.Index)
	}
	cut := &acknowledgedCut{notice: notice}
	if len(chunks) == 0 {
		return cut, notice.Verify(config.Network)
	}
	submissions := make([]*submission, 0, len(notice.Verdicts))
	for _, chunk := range chunks {
		submissions = append(submissions, chunk.submissions...)
	}
	if len(notice.Verdicts) != len(submissions) {
		return nil, fmt.Errorf("notice has %d verdicts, expected %d", len(notice.Verdicts), len(submissions))
	}
	var tree *merkle.Tree
	steps := []func(){
		func() { tree, err = verifyVerdicts(config.Network, notice, submissions) },
		func() { cut.groupSubmissions(submissions) },
		func() { cut.members = listMembers(notice, submissions) },
	}
	if parallel.Run(len(steps), len(steps), func(step int) { steps[step]() }); err != nil {
		return nil, err
	}
	encodedProof := notice.GatewayProof.Append(nil)
	parallel.ForEach(len(cut.sessions), func(i int) {
		message := buildAcknowledgments(tree, notice, submissions, cut.sessions[i].indexes)
		message.GatewayProof = encodedProof
		cut.sessions[i].frame = encodeFrame(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Acknowledgments{Acknowledgments: message}})
	})
	return cut, nil
}

// verifyVerdicts verifies notice and returns its tree. No signature covers the
// verdicts directly, so it rebuilds the tree from them.
func verifyVerdicts(network *protocol.Network, notice *protocol.CutNotice, submissions []*submission) (*merkle.Tree, error) {
	if err := notice.Verify(network); err != nil {
		return nil, err
	}
	leaves := make([]protocol.Hash, len(submissions))
	parallel.ForEachRange(len(leaves), func(start, end int) {
		for i := start; i < end; i++ {
			leaves[i] = submissions[i].id
		}
		protocol.ReplaceWithCutLeaves(network, leaves[start:end], notice.Verdicts[start:end])
	})
	tree := merkle.NewTree(leaves)
	if tree.Root() != notice.Cut.Root {
		return nil, fmt.Errorf("verdicts lead to root %s, expected %s", tree.Root(), notice.Cut.Root)
	}
	return tree, nil
}

// groupSubmissions fills the sessions and traders of c.
func (c *acknowledgedCut) groupSubmissions(submissions []*submission) {
	sessionIndexes, traderIndexes := map[*Session]int{}, make(map[*traderState]int, len(submissions)/4)
	for i, included := range submissions {
		leaves := findGroup(&c.sessions, sessionIndexes, included.session)
		leaves.session, leaves.indexes = included.session, append(leaves.indexes, i)

		total := findGroup(&c.traders, traderIndexes, included.trader)
		total.trader = included.trader
		total.addScaled(getUsage(&included.envelope), 1)
		if c.notice.Verdicts[i].Code == protocol.VerdictBadSignature {
			total.badSignatureCount++
		}
	}
}

// listMembers returns the submissions that the batch of notice admitted.
func listMembers(notice *protocol.CutNotice, submissions []*submission) members {
	admitted := protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: notice.Certificate.Header.Batch}
	listed := make(members, len(submissions))
	for i, included := range submissions {
		if notice.Verdicts[i] == admitted {
			listed[member{included.envelope.Trader, included.envelope.Commitment}] = included.envelope.SizeClass
		}
	}
	return listed
}

// findGroup returns the element of groups that indexes maps key to, which it
// appends if there is none.
func findGroup[Key comparable, Group any](groups *[]Group, indexes map[Key]int, key Key) *Group {
	index, found := indexes[key]
	if !found {
		var group Group
		index = len(*groups)
		indexes[key], *groups = index, append(*groups, group)
	}
	return &(*groups)[index]
}

func buildAcknowledgments(tree *merkle.Tree, notice *protocol.CutNotice, submissions []*submission, indexes []int) *kiwarav1.Acknowledgments {
	proof := tree.Prove(indexes...)
	message := &kiwarav1.Acknowledgments{
		LeafIndexes:    make([]uint32, len(indexes)),
		EnvelopeIds:    make([]byte, 0, len(indexes)*len(protocol.Hash{})),
		Verdicts:       make([]kiwarav1.Verdict, len(indexes)),
		VerdictBatches: make([]uint64, len(indexes)),
		Proof:          make([]byte, 0, len(proof)*len(protocol.Hash{})),
	}
	for i, index := range indexes {
		message.LeafIndexes[i] = uint32(index)
		message.EnvelopeIds = append(message.EnvelopeIds, submissions[index].id[:]...)
		message.Verdicts[i], message.VerdictBatches[i] = kiwarav1.Verdict(notice.Verdicts[index].Code), notice.Verdicts[index].Batch
	}
	for i := range proof {
		message.Proof = append(message.Proof, proof[i][:]...)
	}
	return message
}
