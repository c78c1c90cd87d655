package audit

import (
	"errors"
	"fmt"
	"io/fs"

	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// proofChecker reads what a recovery needs and no replay does: the certificates and finalizations of the inputs, and the confirmed amendments.
//
// Release 0.4.0 archived none of them, and 0.5.0 omitted the certificates of the segments that it replayed. So a missing one is a finding
// from rules 5 on, or after a segment of a later release. An audit of several stores reads no other, because the read of a missing object
// waits for every store, including one that the audit can otherwise do without.
type proofChecker struct {
	*Archive
	report *RangeReport
	// hasSeenList is set once a segment has had inputarchive.SegmentCertificates.IsList.
	hasSeenList bool
}

// segmentProofs is the result of reading the proofs of one segment.
type segmentProofs struct {
	segment                         Range
	isList                          bool
	certificateErr, finalizationErr error
}

func (c *proofChecker) isRequired(batch uint64) bool {
	return c.hasSeenList || c.Network.RulesAt(batch) >= protocol.Rules5
}

// addFinding takes the result of a read. It returns readErr if a store did not answer.
func (c *proofChecker) addFinding(object string, readErr error, isRequired bool) error {
	if storage.IsUnavailable(readErr) {
		return readErr
	}
	if readErr != nil && (isRequired || !errors.Is(readErr, fs.ErrNotExist)) {
		c.report.Findings = append(c.report.Findings, fmt.Sprintf("%s is unusable for a recovery: %v", object, readErr))
	}
	return nil
}

// checkSegments checks the segments that end in recomputed. Calls must be in increasing batch order.
func (c *proofChecker) checkSegments(recomputed Range) error {
	var proofs []segmentProofs
	for batch := recomputed.FirstBatch; batch <= recomputed.LastBatch; batch++ {
		segment := inputarchive.FindSegment(c.Network, batch)
		if segment.LastBatch == batch && (len(c.Stores.Stores) == 1 || c.isRequired(segment.FirstBatch)) {
			proofs = append(proofs, segmentProofs{segment: segment})
		}
	}
	reader := c.newInputReader()
	c.Stores.RunRequests(len(proofs), func(index int) {
		read := &proofs[index]
		certificates, err := reader.ReadCertificates(read.segment)
		read.isList, read.certificateErr, read.finalizationErr = certificates.IsList, err, reader.CheckFinalization(read.segment)
	})
	for _, read := range proofs {
		c.hasSeenList = c.hasSeenList || read.isList
		inputs, isRequired := fmt.Sprintf("the inputs of batches %d to %d", read.segment.FirstBatch, read.segment.LastBatch), c.isRequired(read.segment.FirstBatch)
		err := errors.Join(c.addFinding("the certificate of "+inputs, read.certificateErr, isRequired), c.addFinding("the finalization of "+inputs, read.finalizationErr, isRequired))
		if err != nil {
			return err
		}
	}
	return nil
}

// checkAmendments requires those that are in force at the archived lastBatch, if that has rules 4 or later, which release 0.4.0 cannot run.
// A ledger node uploads each amendment before any later segment.
func (c *proofChecker) checkAmendments(lastBatch uint64) error {
	results, amendments := c.newResultReader(), c.Network.LiveAmendments()
	for index := range amendments {
		amendment := &amendments[index]
		isRequired := c.Network.GetFirstBatchInForce(amendment) <= lastBatch && (c.hasSeenList || c.Network.RulesAt(lastBatch) >= protocol.Rules4)
		if !isRequired && len(c.Stores.Stores) > 1 {
			continue
		}
		_, readErr := results.ReadConfirmedAmendment(amendment)
		if err := c.addFinding(fmt.Sprintf("the copy of live amendment %d", amendment.Sequence), readErr, isRequired); err != nil {
			return err
		}
	}
	return nil
}

// checkProofs adds its findings to report. recomputed holds the batches whose inputs are intact, in increasing order.
func (a *Archive) checkProofs(report *RangeReport, recomputed []Range) error {
	checker := proofChecker{Archive: a, report: report}
	for _, batches := range recomputed {
		if err := checker.checkSegments(batches); err != nil {
			return err
		}
	}
	return checker.checkAmendments(report.LastBatch)
}
