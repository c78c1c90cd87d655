package promisecheck

import (
	"context"
	"log/slog"

	"kiwara.example/kiwara/internal/protocol"
)

// amendmentMarginBatches makes an amendment take effect near the end of the fault that follows it.
const amendmentMarginBatches = 8

// amendments are applied in order to a network of rules 1.
var amendments = []protocol.Change{
	protocol.SetParameters("rules_version", "2"),
	protocol.SetParameters("reveal_mode", "escrow"),
	protocol.SetParameters("rules_version", "3"),
	{Kind: protocol.ChangeEscrowEpoch},
	protocol.SetParameters("reveal_mode", "trader"),
	protocol.SetParameters("rules_version", "4"),
	protocol.SetParameters("rules_version", "5"),
	protocol.SetParameters("rules_version", "6"),
}

// submitAmendment submits the amendment that precedes the fault at faultIndex, if there is one.
func (r *runner) submitAmendment(ctx context.Context, faultIndex int) error {
	if !r.options.Amend || faultIndex >= len(amendments) {
		return nil
	}
	effectiveBatch, err := r.local.Amend(ctx, amendments[faultIndex], amendmentMarginBatches)
	switch amendments[faultIndex].Arguments["rules_version"] {
	case "2":
		r.record.firstRules2Batch = effectiveBatch
	case "3":
		r.record.firstRules3Batch = effectiveBatch
	}
	slog.Info("submit amendment", "change", amendments[faultIndex].String(), "effective_batch", effectiveBatch)
	return err
}
