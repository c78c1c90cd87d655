package sequencer

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// The versions of an encoded State: without Epochs and Voters, with only Epochs, and with Voters.
const (
	stateVersion       = 1
	escrowStateVersion = 2
	votersStateVersion = 3
)

// Head is the end of a gateway's included chain.
type Head struct {
	protocol.ChainHead
	// Digest is that of the last included chunk, and zero before the first.
	Digest protocol.Hash
}

// isExtendedBy reports whether the commit chunk directly follows h.
func (h *Head) isExtendedBy(chunk *Reference) bool {
	return chunk.Incarnation == h.Incarnation && chunk.Sequence == h.NextSequence && chunk.Previous == h.Digest
}

// newHead returns the Head that ends with the commit chunk.
func newHead(chunk *Reference) Head {
	return Head{protocol.ChainHead{Incarnation: chunk.Incarnation, NextSequence: chunk.Sequence + 1}, chunk.Digest}
}

// State is the result of applying a sequence of markers. It is an immutable
// value, and the zero State precedes the first marker.
type State struct {
	// CutBatch and ClosedBatch are the batches of the last cut and the last close. An escrow
	// batch has no close marker, and counts as closed once every earlier batch is.
	CutBatch, ClosedBatch uint64
	// TimeMS is the time of CutBatch in Unix milliseconds. It never decreases.
	TimeMS int64
	// Amendments holds the live amendments of all blocks so far.
	Amendments []protocol.LiveAmendment
	// Epochs is the escrow schedule as of CutBatch.
	Epochs escrow.Schedule
	// Voters is that of CutBatch.
	Voters VoterSchedule
	// heads is indexed by gateway, up to the last one that has an included chunk.
	heads []Head
}

// Decision is the outcome of one marker.
type Decision struct {
	MarkerID
	// Chunks is sorted by gateway, and a cut's then in chain order.
	Chunks []Reference
	// SaltSecret is a cut's protocol.BatchInput.SaltSecret.
	SaltSecret protocol.Hash
}

// GetHead returns the end of the included chain of gateway.
func (s State) GetHead(gateway int) Head {
	if gateway >= len(s.heads) {
		return Head{}
	}
	return s.heads[gateway]
}

// HasApplied reports whether s includes the marker id.
func (s State) HasApplied(id MarkerID) bool {
	if id.Phase == PhaseCut {
		return id.Batch <= s.CutBatch
	}
	return id.Batch <= s.ClosedBatch
}

// IsObsolete reports whether no marker after s can select the chunk with header.
func (s State) IsObsolete(header *protocol.ChunkHeader) bool {
	if header.Kind == protocol.ChunkReveal {
		return header.Batch <= s.ClosedBatch
	}
	head := s.GetHead(int(header.Gateway))
	return header.Incarnation < head.Incarnation || (header.Incarnation == head.Incarnation && header.Sequence < head.NextSequence)
}

// IsDueReveal reports whether header is that of a reveal chunk while traders reveal, or an earlier batch awaits its close.
func (s State) IsDueReveal(header *protocol.ChunkHeader) bool {
	return header.Kind == protocol.ChunkReveal && header.Batch > s.ClosedBatch && (s.Epochs.GetCurrent() == 0 || s.ClosedBatch < s.CutBatch)
}

// Apply returns the state after markers and one Decision for each. It fails
// unless cuts and closes are each consecutive and every close follows its cut.
func (s State) Apply(network *protocol.Network, markers []Marker) (State, []Decision, error) {
	decisions := make([]Decision, len(markers))
	for i, marker := range markers {
		switch id := marker.ID(); {
		case id == CutOf(s.CutBatch+1):
			candidates := removeUnregistered(network, id.Batch, marker.selectListed(network.MaxFaulty()+1))
			decisions[i] = Decision{id, s.selectChains(candidates, network.Parameters.GatewayBatchEnvelopes), marker.hashSignatures()}
			s.CutBatch, s.TimeMS = id.Batch, max(s.TimeMS, marker.getMedianClockMS())
			s.Epochs = s.Epochs.ApplyCut(network, id.Batch, marker.listDefinitions())
			s.Voters = s.Voters.applyCut(network, marker, len(s.Amendments) > 0)
			s.heads = advanceHeads(s.heads, decisions[i].Chunks)
		case id == CloseOf(s.ClosedBatch+1) && id.Batch <= s.CutBatch:
			decisions[i] = Decision{MarkerID: id, Chunks: removeUnregistered(network, id.Batch, marker.selectListed(1))}
			s.ClosedBatch = id.Batch
		default:
			return State{}, nil, fmt.Errorf("%s cannot follow cut %d and close %d", id, s.CutBatch, s.ClosedBatch)
		}
		for s.ClosedBatch < s.CutBatch && s.Epochs.GetCurrentAt(s.ClosedBatch+1) != 0 {
			s.ClosedBatch++
		}
	}
	return s, decisions, nil
}

// removeUnregistered removes the chunks of gateways that join the network after batch, or are revoked in it.
func removeUnregistered(network *protocol.Network, batch uint64, chunks []Reference) []Reference {
	gatewayCount := network.GatewayCountAt(batch)
	return slices.DeleteFunc(chunks, func(chunk Reference) bool {
		return int(chunk.Gateway) >= gatewayCount || network.IsGatewayRevoked(int(chunk.Gateway), batch)
	})
}

// selectChains returns the sorted candidates that extend each gateway's chain
// by at most maxEnvelopes envelopes.
func (s State) selectChains(candidates []Reference, maxEnvelopes int) []Reference {
	selected := make([]Reference, 0, len(candidates))
	for group := range groupByGateway(candidates) {
		head := findChainStart(s.GetHead(int(group[0].Gateway)), group)
		envelopeCount := 0
		for i := range group {
			if !head.isExtendedBy(&group[i]) {
				continue
			}
			if envelopeCount += group[i].Size; envelopeCount > maxEnvelopes {
				break
			}
			selected, head = append(selected, group[i]), newHead(&group[i])
		}
	}
	return selected
}

// findChainStart returns the start of the highest incarnation above head whose
// first chunk is among candidates, or else head.
func findChainStart(head Head, candidates []Reference) Head {
	for i := range candidates {
		start := Head{ChainHead: protocol.ChainHead{Incarnation: candidates[i].Incarnation}}
		if start.Incarnation > head.Incarnation && start.isExtendedBy(&candidates[i]) {
			head = start
		}
	}
	return head
}

// advanceHeads returns a copy of heads that ends with the included chunks.
func advanceHeads(heads []Head, included []Reference) []Head {
	heads = slices.Clone(heads)
	for chain := range groupByGateway(included) {
		last := &chain[len(chain)-1]
		heads = append(heads, make([]Head, max(0, int(last.Gateway)+1-len(heads)))...)
		heads[last.Gateway] = newHead(last)
	}
	return heads
}

// groupByGateway yields each gateway's part of sorted references.
func groupByGateway(references []Reference) iter.Seq[[]Reference] {
	return func(yield func([]Reference) bool) {
		start := 0
		for end := 1; end <= len(references); end++ {
			if end < len(references) && references[end].Gateway == references[start].Gateway {
				continue
			}
			if !yield(references[start:end]) {
				return
			}
			start = end
		}
	}
}

// Append appends the canonical bytes of s.
func (s State) Append(buffer []byte) []byte {
	buffer = appendAmendmentPrefix(buffer, s.Amendments)
	versionOffset := len(buffer)
	buffer = binary.AppendUvarint(binary.AppendUvarint(append(buffer, stateVersion), s.CutBatch), s.ClosedBatch)
	buffer = codec.AppendCount(binary.AppendVarint(buffer, s.TimeMS), len(s.heads))
	for _, head := range s.heads {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, head.Incarnation), head.NextSequence)
		buffer = append(buffer, head.Digest[:]...)
	}
	hasEpochs := !s.Epochs.IsZero()
	if s.Voters.IsSet {
		buffer[versionOffset] = votersStateVersion
		buffer = codec.AppendBool(s.Voters.append(buffer), hasEpochs)
	} else if hasEpochs {
		buffer[versionOffset] = escrowStateVersion
	}
	if hasEpochs {
		buffer = s.Epochs.Append(buffer)
	}
	return buffer
}

// ReadState reads what State.Append wrote.
func ReadState(decoder *codec.Decoder) State {
	amendments := readAmendmentPrefix(decoder)
	state := readMarkerState(decoder)
	state.Amendments = amendments
	return state
}

func readMarkerState(decoder *codec.Decoder) State {
	version := decoder.VersionUpTo(votersStateVersion)
	state := State{CutBatch: decoder.Uvarint(), ClosedBatch: decoder.Uvarint(), TimeMS: decoder.Varint()}
	for range decoder.Int(protocol.MaxGateways) {
		position := protocol.ChainHead{Incarnation: decoder.Uvarint(), NextSequence: decoder.Uvarint()}
		state.heads = append(state.heads, Head{position, decoder.Hash()})
	}
	hasEpochs := version == escrowStateVersion
	if version == votersStateVersion {
		state.Voters, hasEpochs = readVoterSchedule(decoder), decoder.Bool()
	}
	if hasEpochs {
		state.Epochs = escrow.ReadSchedule(decoder, state.CutBatch)
	}
	return state
}
