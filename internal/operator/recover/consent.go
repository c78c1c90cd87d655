package recover

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/platform/objectstore"
)

// The planner cannot tell a lost source from an omitted one, a snapshot of this chain from one of a second chain, or an abandoned
// plan from one that has run. So it refuses each loss that would follow from a wrong guess, until the request names that loss.

// FormatRange returns the form in which Request.AcceptedLostRecords names batches.
func FormatRange(batches inputarchive.Range) string {
	return fmt.Sprintf("%d-%d", batches.FirstBatch, batches.LastBatch)
}

// checkArchiveGiven refuses a plan that would void the archived batches only because the request has no stores.
// Without LostEverything, checkLoss and checkLostRecordsAccepted refuse whatever a store could add.
func (b *planBuilder) checkArchiveGiven() error {
	if b.Loss != LostEverything || len(b.Stores) > 0 || b.IsArchiveLost {
		return nil
	}
	for _, source := range b.Sources {
		hasSpool, spoolErr := inputarchive.HasSpool(source.FS)
		hasRecords, recordsErr := objectstore.HasStoreRecords(source.FS)
		if err := errors.Join(spoolErr, recordsErr); err != nil {
			return err
		} else if hasSpool || hasRecords {
			return fmt.Errorf("%s has used an archive, which may have later batches or a later recovery, but no store is given. "+
				"Pass each store as --archive, or --lost-archive if none survives", source.Node)
		}
	}
	return nil
}

// checkLostRecordsAccepted returns an error unless AcceptedLostRecords names exactly the batches that the recovered network will lack.
func (b *planBuilder) checkLostRecordsAccepted() error {
	lost := b.Plan.LostRecords
	// With LostMatchers the ledger nodes keep their logs, so the plan changes nothing about an old segment.
	if b.Loss != LostMatchers {
		lost = slices.Concat(b.missingRecords, lost)
	}
	var names, unaccepted []string
	for _, batches := range lost {
		name := FormatRange(batches)
		names = append(names, name)
		if !slices.Contains(b.AcceptedLostRecords, name) {
			unaccepted = append(unaccepted, name)
		}
	}
	if len(unaccepted) > 0 {
		return fmt.Errorf("no source has the records of batches %s, so no hash chain links the snapshot that follows them to the earlier batches. "+
			"Add each --archive and data directory that may have them, and remove the objects of any second chain. If they are lost, pass --accept-lost-records %s",
			strings.Join(unaccepted, ", "), strings.Join(names, ","))
	}
	for _, accepted := range b.AcceptedLostRecords {
		if !slices.Contains(names, accepted) {
			return fmt.Errorf("--accept-lost-records has %.80q, expected only the ranges that the sources lack, which are %q", accepted, names)
		}
	}
	return nil
}

// checkPlansAbandoned returns an error unless AbandonedPlans names each of Plan.ReplacedMarkers. If the network has run under
// such a plan, this one would omit that recovery, and reuse its batch numbers.
func (b *planBuilder) checkPlansAbandoned() error {
	for _, marker := range b.Plan.ReplacedMarkers {
		if !slices.Contains(b.AbandonedPlans, marker) {
			return fmt.Errorf("the object %s/%s shows that a matcher has installed an earlier plan, whose recovery no source holds. "+
				"If any matcher has started with it, pass its amendment.json and those before it as --amendment. Otherwise pass --abandoned-plan %[2]s",
				planMarkerDirectory, marker)
		}
	}
	return nil
}
