package matcher

import (
	"fmt"

	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/protocol"
)

// rollbackGuard keeps a matcher from signing while its state lacks a result that the
// ledger knows to be certified. It prevents a fork when more than f disks are old or empty.
type rollbackGuard struct {
	survey *feed.Survey
	// ownHeaders holds this matcher's latest results in a ring buffer, indexed by batch.
	ownHeaders []protocol.ResultHeader
	// closedBatch is the last finalized close.
	closedBatch uint64
	// reproducedBatch is the batch of the last Survey.LatestHeader that the matcher has reached without a mismatch.
	reproducedBatch uint64
}

func newRollbackGuard(network *protocol.Network, survey *feed.Survey) *rollbackGuard {
	return &rollbackGuard{survey: survey, ownHeaders: make([]protocol.ResultHeader, 2*network.Parameters.MaxUnsettledBatches)}
}

func (g *rollbackGuard) recordResult(header protocol.ResultHeader) {
	g.ownHeaders[header.Batch%uint64(len(g.ownHeaders))] = header
}

// recordProgress returns an error if the matcher's result differs from the ledger's. It compares no
// result that precedes ownHeaders or a restored state, because a quorum has certified a later one.
func (g *rollbackGuard) recordProgress(closedBatch, clearedBatch uint64) error {
	g.closedBatch = closedBatch
	expected := g.survey.LatestHeader()
	if expected.Batch == g.reproducedBatch || expected.Batch > clearedBatch {
		return nil
	}
	if own := g.ownHeaders[expected.Batch%uint64(len(g.ownHeaders))]; own.Batch == expected.Batch && own != expected {
		return fmt.Errorf("diverged at the result of batch %d: computed %+v, but the ledger holds a certificate of %+v", own.Batch, own, expected)
	}
	g.reproducedBatch = expected.Batch
	return nil
}

// coversLedger reports whether a chain whose last close is closedBatch holds every certified batch.
func (g *rollbackGuard) coversLedger(closedBatch uint64) bool {
	return g.survey.IsComplete() && closedBatch >= g.survey.CertifiedBatch()
}

// permitsSigning reports whether the matcher may sign reports, cuts, results and snapshots.
func (g *rollbackGuard) permitsSigning() bool {
	return g.coversLedger(g.closedBatch) && g.reproducedBatch == g.survey.LatestHeader().Batch
}

// describeWait returns why permitsSigning is false.
func (g *rollbackGuard) describeWait() string {
	switch {
	case g.closedBatch < g.survey.CertifiedBatch():
		return fmt.Sprintf("not signing: the ledger has certified batch %d, but this matcher's log ends at batch %d; waiting for a matcher with the later batches",
			g.survey.CertifiedBatch(), g.closedBatch)
	case !g.survey.IsComplete():
		return fmt.Sprintf("not signing: waiting for the latest certificate of the ledger nodes %v", g.survey.ListAwaitedLedgers())
	}
	return fmt.Sprintf("not signing: replaying up to the certified batch %d", g.survey.LatestHeader().Batch)
}
