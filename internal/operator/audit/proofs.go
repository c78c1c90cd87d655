package audit

import (
	"errors"
	"fmt"
	"io/fs"

	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/platform/storage"
)

// A recovery needs the certificates of the inputs and the confirmed amendments, which no replay reads.
// Release 0.4.0 archived neither, so only a damaged one is a finding. Only an audit of one store reads them,
// because the read of a missing object waits for every store, including one that the audit can otherwise do without.

// addDamage adds readErr to the findings unless the object is intact or missing. It returns readErr if a store did not answer.
func (r *RangeReport) addDamage(object string, readErr error) error {
	if storage.IsUnavailable(readErr) {
		return readErr
	}
	if readErr != nil && !errors.Is(readErr, fs.ErrNotExist) {
		r.Findings = append(r.Findings, fmt.Sprintf("%s is unusable for a recovery: %v", object, readErr))
	}
	return nil
}

// checkInputCertificate does nothing unless batch ends a segment of inputs.
func (a *Archive) checkInputCertificate(batch uint64, report *RangeReport) error {
	segment := inputarchive.FindSegment(a.Network, batch)
	if segment.LastBatch != batch || len(a.Stores.Stores) > 1 {
		return nil
	}
	_, err := a.newInputReader().ReadCertifiedHeader(segment)
	return report.addDamage(fmt.Sprintf("the certificate of the inputs of batches %d to %d", segment.FirstBatch, batch), err)
}

func (a *Archive) checkConfirmedAmendments(report *RangeReport) error {
	if len(a.Stores.Stores) > 1 {
		return nil
	}
	results, amendments := a.newResultReader(), a.Network.LiveAmendments()
	for i := range amendments {
		_, readErr := results.ReadConfirmedAmendment(&amendments[i])
		if err := report.addDamage(fmt.Sprintf("the copy of live amendment %d", amendments[i].Sequence), readErr); err != nil {
			return err
		}
	}
	return nil
}
