package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	maxAmendmentBytes = 256 << 10
	resubmitInterval  = 250 * time.Millisecond
)

// Governance is what a node knows of its network's live amendments.
type Governance struct {
	Node    node.ID       `json:"node"`
	Network protocol.Hash `json:"network"`
	// Batch is that of node.Status, and Parameters are those in force in it.
	Batch      uint64              `json:"batch"`
	Parameters protocol.Parameters `json:"parameters"`
	// Amendments lists the confirmed live amendments, pending ones included.
	Amendments []protocol.LiveAmendment `json:"amendments"`
	// Scheduled lists the amendments that compete for the next sequence number, the earliest first.
	Scheduled []governance.Scheduled `json:"scheduled"`
}

func (s *Server) handleGovernance(writer http.ResponseWriter, request *http.Request) {
	state, err := s.GetGovernance(request.Context())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	WriteJSON(writer, state)
}

func (s *Server) handleAmendment(writer http.ResponseWriter, request *http.Request) {
	var amendment protocol.LiveAmendment
	err := jsonfile.Decode(request.Body, maxAmendmentBytes, &amendment)
	if err == nil {
		err = s.SubmitAmendment(request.Context(), amendment)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	}
}

// GetGovernance returns the node's live amendments and current parameters.
func (c *Client) GetGovernance(ctx context.Context) (Governance, error) {
	return getJSON[Governance](ctx, c, "/amendments")
}

// SubmitAmendment submits a signed amendment until the node has it confirmed, and returns it with its confirmations, or until
// it is durably scheduled, and returns it without. Calling it again for the same amendment is harmless.
func (c *Client) SubmitAmendment(ctx context.Context, amendment *protocol.LiveAmendment) (*protocol.LiveAmendment, error) {
	body, err := json.Marshal(amendment)
	if err != nil {
		return nil, err
	}
	if _, err := c.sendRequest(ctx, http.MethodPost, "/amendments", body); err != nil {
		return nil, err
	}
	for ticks := time.Tick(resubmitInterval); ; <-ticks {
		state, err := c.GetGovernance(ctx)
		if err != nil {
			return nil, fmt.Errorf("the amendment may still take effect; submit it again to find out: %w", err)
		}
		if confirmed, err := state.findOutcome(amendment); confirmed != nil || err != nil {
			return confirmed, err
		}
		// A refusal decides nothing now, because a block may already carry an earlier copy.
		_, _ = c.sendRequest(ctx, http.MethodPost, "/amendments", body)
	}
}

// WaitForConfirmation returns a scheduled amendment with its confirmations. It outlasts restarts of the node, and fails if the amendment is void.
func (c *Client) WaitForConfirmation(ctx context.Context, amendment *protocol.LiveAmendment) (*protocol.LiveAmendment, error) {
	for ticks := time.Tick(resubmitInterval); ctx.Err() == nil; <-ticks {
		state, err := c.GetGovernance(ctx)
		if err != nil {
			continue
		}
		if outcome, err := state.findOutcome(amendment); err != nil || outcome != nil && len(outcome.Confirmations) > 0 {
			return outcome, err
		}
	}
	return nil, ctx.Err()
}

// findOutcome returns neither an amendment nor an error while submitted may still be confirmed or scheduled.
func (g *Governance) findOutcome(submitted *protocol.LiveAmendment) (*protocol.LiveAmendment, error) {
	for i := range g.Amendments {
		switch confirmed := &g.Amendments[i]; {
		case confirmed.HasSameContent(submitted):
			return confirmed, nil
		case confirmed.Sequence == submitted.Sequence:
			return nil, fmt.Errorf("another amendment has taken sequence %d; propose this one again", submitted.Sequence)
		}
	}
	for i := range g.Scheduled {
		if scheduled := &g.Scheduled[i]; scheduled.IsDurable && g.Batch < scheduled.EntryBatch && scheduled.Amendment.HasSameContent(submitted) {
			return &scheduled.Amendment, nil
		}
	}
	if g.Batch > submitted.EffectiveBatch+g.Parameters.MaxExpiryBatches {
		return nil, fmt.Errorf("%s has passed effective_batch %d without a confirmation; propose the amendment again", g.Node, submitted.EffectiveBatch)
	}
	return nil, nil
}
