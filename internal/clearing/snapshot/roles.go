package snapshot

import (
	"bytes"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const minProposalBytes = 36

// copyProposals omits the expired ones, because replicas remove those at different times.
func copyProposals(current *state.State) state.Proposals {
	proposals := maps.Clone(current.Proposals)
	proposals.RemoveExpired(current.LastHeader.TimeMS)
	return proposals
}

func (s *Snapshot) appendRoles(buffer []byte) []byte {
	buffer = codec.AppendCount(s.roles.Append(buffer), len(s.proposals))
	for _, id := range slices.SortedFunc(maps.Keys(s.proposals), func(a, b protocol.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		buffer = new(s.proposals[id]).Append(append(buffer, id[:]...))
	}
	return buffer
}

func (r *restorer) readRoles() {
	r.Roles = protocol.ReadRoleTable(r.decoder)
	for range r.decoder.Count(minProposalBytes) {
		id := r.decoder.Hash()
		r.Proposals[id] = protocol.ReadProposal(r.decoder)
	}
}
