package gateway

import (
	"fmt"

	"kiwara.example/kiwara/internal/merkle"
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
	if err = notice.Verify(config.Network); err != nil {
		return nil, err
	}
	cut := &acknowledgedCut{notice: notice}
	if len(chunks) == 0 {
		return cut, nil
	}
	submissions := make([]*submission, 0, len(notice.Verdicts))
	for _, chunk := range chunks {
		submissions = append(submissions, chunk.submissions...)
	}
	tree, err := rebuildTree(config.Network, notice, submissions)
	if err != nil {
		return nil, err
	}
	cut.groupSubmissions(submissions)
	encodedProof := notice.GatewayProof.Append(nil)
	for i := range cut.sessions {
		message := buildAcknowledgments(tree, notice, submissions, cut.sessions[i].indexes)
		message.GatewayProof = encodedProof
		cut.sessions[i].frame = encodeFrame(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Acknowledgments{Acknowledgments: message}})
	}
	return cut, nil
}

// rebuildTree authenticates the verdicts of notice, which no signature covers directly.
func rebuildTree(network *protocol.Network, notice *protocol.CutNotice, submissions []*submission) (*merkle.Tree, error) {
	if len(notice.Verdicts) != len(submissions) {
		return nil, fmt.Errorf("notice has %d verdicts, expected %d", len(notice.Verdicts), len(submissions))
	}
	leaves := make([]protocol.Hash, len(submissions))
	for i, included := range submissions {
		leaves[i] = protocol.CutLeaf(network, included.id, notice.Verdicts[i])
	}
	tree := merkle.NewTree(leaves)
	if tree.Root() != notice.Cut.Root {
		return nil, fmt.Errorf("verdicts lead to root %s, expected %s", tree.Root(), notice.Cut.Root)
	}
	return tree, nil
}

// groupSubmissions fills the sessions, traders and members of c.
func (c *acknowledgedCut) groupSubmissions(submissions []*submission) {
	admitted := protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: c.notice.Certificate.Header.Batch}
	sessionIndexes, traderIndexes := map[*Session]int{}, make(map[*traderState]int, len(submissions)/4)
	c.members = make(members, len(submissions))
	for i, included := range submissions {
		leaves := findGroup(&c.sessions, sessionIndexes, included.session)
		leaves.session, leaves.indexes = included.session, append(leaves.indexes, i)

		total := findGroup(&c.traders, traderIndexes, included.trader)
		total.trader = included.trader
		total.addScaled(getUsage(&included.envelope), 1)
		if verdict := c.notice.Verdicts[i]; verdict == admitted {
			c.members[member{included.envelope.Trader, included.envelope.Commitment}] = included.envelope.SizeClass
		} else if verdict.Code == protocol.VerdictBadSignature {
			total.badSignatureCount++
		}
	}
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
