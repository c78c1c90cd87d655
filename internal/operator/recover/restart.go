package recover

import (
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// The skipped batches also cover clocks that differ by clockOffsetMargin, and by one part in clockRateDivisor.
	clockOffsetMargin = time.Minute
	clockRateDivisor  = 100
	// viewsPerBatch is far more than consensus can use, so every earlier vote and block is obsolete after a restart.
	viewsPerBatch = 1 << 16
)

// computeSnapshotBatch returns a snapshot batch that no cut before the stop can have reached, and by which
// every envelope that such a cut could admit has expired.
func (b *planBuilder) computeSnapshotBatch() (uint64, error) {
	elapsed := b.StoppedAt.Sub(time.UnixMilli(b.LastHeader.TimeMS))
	if b.LastHeader.Batch == 0 {
		return 0, fmt.Errorf("no source has batch 1, so nothing can be recovered: %w", b.EndReason)
	} else if elapsed < -clockOffsetMargin/2 {
		return 0, fmt.Errorf("the stop time is %s, but batch %d was cut %s later", b.StoppedAt.UTC().Format(time.RFC3339), b.LastHeader.Batch, -elapsed.Round(time.Second))
	}
	interval := b.Network.ParametersAt(b.LastHeader.Batch).BatchInterval()
	for _, amendment := range b.Network.LiveAmendments() {
		interval = min(interval, b.Network.ParametersAt(max(amendment.EffectiveBatch, b.LastHeader.Batch)).BatchInterval())
	}
	parameters, firstCut := &b.Network.Parameters, b.LastHeader.Batch
	for _, earlier := range b.Network.ListRecoveries() {
		firstCut = max(firstCut, earlier.ResumeBatch)
	}
	lastCut := max(firstCut+uint64((elapsed+elapsed/clockRateDivisor+clockOffsetMargin)/interval), b.HighestSeenBatch) + parameters.MaxUnsettledBatches
	return ((lastCut+parameters.MaxExpiryBatches)/parameters.SnapshotIntervalBatches + 1) * parameters.SnapshotIntervalBatches, nil
}

// planRestart adds the recovery's amendment and the matchers' snapshot.
func (b *planBuilder) planRestart() error {
	batch, err := b.computeSnapshotBatch()
	if err != nil {
		return err
	}
	network := b.Network
	recovery := protocol.Recovery{LastBatch: b.LastHeader.Batch, ResumeBatch: batch + 1, ResultDigest: b.getLastDigest(), TimeMS: b.LastHeader.TimeMS}
	if err := adoptLedgerChanges(network, b.LedgerChanges, recovery); err != nil {
		return err
	}
	amendment := network.ProposeLiveAmendment(network.LiveAmendments(), batch, recovery.Change(), recovery.ResumeBatch)
	if err := network.AdoptFinalized(amendment); err != nil {
		return err
	}
	if err := repeatKeyReplacements(network, recovery); err != nil {
		return err
	}
	amendments, err := b.listSnapshotAmendments()
	if err != nil {
		return err
	}
	placeholder, _, _ := recovery.BuildPlaceholder(network, batch)
	state, admissions := b.rebuilder.Finish(placeholder.Header)
	captured := snapshot.Capture{Exchange: state, Verdicts: verdict.NewSnapshot(network, batch, admissions), Position: ordering.Position{
		BlockID: consensus.BlockID{View: batch * viewsPerBatch, Height: batch * viewsPerBatch, Digest: amendment.Digest(network)},
		State: sequencer.State{
			CutBatch: batch, ClosedBatch: batch, TimeMS: recovery.TimeMS, Amendments: amendments, Epochs: escrow.RestartSchedule(network, batch),
		},
	}}
	content, manifest := captured.EncodeWithManifest()
	b.Plan.Snapshot = &SignedManifest{Manifest: manifest}
	return storage.WriteFile(b.output, snapshotName, content)
}
