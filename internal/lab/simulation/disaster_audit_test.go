package simulation

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/matcher"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/operator/audit"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/protocol"
)

// maxInputUploadDelay bounds the time from the ledger's announcement of a segment's last batch until a store has its inputs, in a run without faults.
const maxInputUploadDelay = 300 * time.Millisecond

// pastDisaster is what the audit needs to know about one loss of disks.
type pastDisaster struct {
	loss disaster.Loss
	// dueBatch had been announced to the matchers as settled maxInputUploadDelay before the first node lost its power.
	dueBatch uint64
}

// runBeforeDisaster runs for duration, which is at least maxInputUploadDelay, and returns pastDisaster.dueBatch.
func (s *simulation) runBeforeDisaster(duration time.Duration) (dueBatch uint64) {
	s.runFor(duration - maxInputUploadDelay)
	// The ledger announces its progress to the matchers at least once per half of MaxUnsettledBatches.
	dueBatch = s.monitor.watermark - min(s.monitor.watermark, s.network.Parameters.MaxUnsettledBatches/2)
	s.runFor(maxInputUploadDelay)
	return dueBatch
}

func (s *simulation) hasArchivedInputs(segment inputarchive.Range) bool {
	name := fmt.Sprintf("inputs/%012d", segment.FirstBatch)
	return slices.ContainsFunc(s.archive.stores, func(store *memorystore.Store) bool { return slices.Contains(store.ListAll(), name) })
}

// listLostInputs returns the recovered batches whose inputs were only on the disks of lost matchers.
// It requires that the stores and the recovery have kept each segment that was complete at a disaster's dueBatch.
func (s *simulation) listLostInputs(disasters []pastDisaster) (lost []audit.Range) {
	disasters = slices.DeleteFunc(slices.Clone(disasters), func(d pastDisaster) bool { return d.loss == disaster.LostLedger })
	firstBatch := uint64(1)
	for index, recovery := range s.network.ListRecoveries() {
		segment := inputarchive.FindSegment(s.network, firstBatch)
		for s.hasArchivedInputs(segment) && segment.LastBatch <= recovery.LastBatch {
			segment = inputarchive.FindSegment(s.network, segment.LastBatch+1)
		}
		if dueBatch := disasters[index].dueBatch; segment.LastBatch <= dueBatch {
			s.reportViolation("the inputs of batches %d to %d are lost, although batch %d was announced %v before the disaster",
				segment.FirstBatch, segment.LastBatch, dueBatch, maxInputUploadDelay)
		}
		if segment.FirstBatch <= recovery.LastBatch {
			lost = append(lost, audit.Range{FirstBatch: segment.FirstBatch, LastBatch: recovery.LastBatch})
			s.counters["lost_inputs_"+string(disasters[index].loss)]++
		}
		firstBatch = recovery.ResumeBatch
	}
	return lost
}

// waitForArchive returns once the stores have the results and the inputs of lastBatch. Ledger nodes and matchers upload independently.
func (s *simulation) waitForArchive(auditor *audit.Archive, lastBatch uint64) {
	s.waitUntil("the run's results are archived", pruningTimeout, func() bool {
		batches, err := auditor.SelectRange(audit.Bound{}, audit.Bound{})
		return err == nil && batches.LastBatch >= lastBatch
	})
	s.waitUntil("the run's inputs are archived", pruningTimeout, func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool {
			return m.id.Role == node.RoleMatcher && m.getMatcherArchivedBatch() < lastBatch
		})
	})
}

// auditRecoveredArchive requires that the audit reports the lost inputs, and verifies and recomputes every other batch.
func (s *simulation) auditRecoveredArchive(disasters []pastDisaster) {
	if len(s.archive.stores) == 0 {
		return
	}
	batches := audit.Range{FirstBatch: 1, LastBatch: s.monitor.watermark}
	auditor := audit.Archive{Genesis: s.genesis, Network: s.genesisNetwork.Clone(), Stores: &objectstore.Group{Stores: s.archive.ledgerPolicy.Stores}}
	s.waitForArchive(&auditor, batches.LastBatch)
	report, err := auditor.AuditRange(context.Background(), batches, 1)
	s.requireNoError(err)
	lostInputs, lostCount := s.listLostInputs(disasters), uint64(0)
	for _, lost := range lostInputs {
		lostCount += lost.LastBatch - lost.FirstBatch + 1
	}
	hasExpectedFindings := slices.EqualFunc(report.Findings, lostInputs, func(finding string, lost audit.Range) bool {
		return strings.HasPrefix(finding, fmt.Sprintf("batches %d to %d were not recomputed: no store has inputs/", lost.FirstBatch, lost.LastBatch))
	})
	if !hasExpectedFindings || report.VerifiedCount+report.SkippedCount != batches.LastBatch || report.RecomputedCount+lostCount != report.VerifiedCount {
		s.reportViolation("the audit of the archive failed; expected only the lost inputs %v:\n%s", lostInputs, report)
	}
	if needsInputs := s.network.RulesAt(1) == protocol.Rules1; !needsInputs || len(lostInputs) == 0 {
		s.requireNoError(auditor.Export(context.Background(), audit.Transfers, batches, io.Discard))
	}
}

func (m *machine) getMatcherArchivedBatch() uint64 {
	details, _ := m.getStatus().Details.(matcher.Details)
	if details.Archive == nil {
		return 0
	}
	return details.Archive.ArchivedBatch
}
