package ordering

import (
	"time"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/node"
)

// voteTimer measures, from the arrival of a proposal, how long its vote waits for the chunks.
type voteTimer struct {
	environment node.Environment
	proposedAt  time.Duration
	// validity is the last answer for the proposal.
	validity consensus.Validity
}

func (t *voteTimer) start() { t.proposedAt, t.validity = t.environment.Now(), consensus.Pending }

func (t *voteTimer) recordValidity(validity consensus.Validity) {
	if t.validity == consensus.Pending && validity != consensus.Pending {
		node.ObserveSince(t.environment, "proposal_stored", t.proposedAt)
	}
	if t.validity != consensus.Valid && validity == consensus.Valid {
		node.ObserveSince(t.environment, "proposal_durable", t.proposedAt)
	}
	t.validity = validity
}

// recordFinalization also ends the waits that the quorum has overtaken.
func (t *voteTimer) recordFinalization() {
	t.recordValidity(consensus.Valid)
	node.ObserveSince(t.environment, "proposal_finalized", t.proposedAt)
}
