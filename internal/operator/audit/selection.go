package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// Range is consecutive batches, both ends included.
type Range = inputarchive.Range

// Archive is all that a third party has. Only Genesis and Network are trusted.
type Archive struct {
	Genesis *protocol.Genesis
	Network *protocol.Network
	Stores  *objectstore.Group
	// OnBatch, if not nil, is called for each finished batch, on any goroutine.
	OnBatch func()
}

func (a *Archive) reportBatch() {
	if a.OnBatch != nil {
		a.OnBatch()
	}
}

// newResultReader uses another store's copy without a finding. An audit of one store finds its faults.
func (a *Archive) newResultReader() *resultarchive.Reader {
	return resultarchive.NewReader(a.Network, a.Stores)
}

// newInputReader has its own network, which a replay amends.
func (a *Archive) newInputReader() inputarchive.Reader {
	return inputarchive.Reader{Network: a.Network.Clone(), Stores: a.Stores}
}

// Bound is one end of a range, which includes it. The zero Bound is the end of the archive.
type Bound = batchrange.Bound

// checkRecoveries returns an error if the stores have a batch that a recovery voids, and no result that follows its placeholders
// or those of a later one. The signatures of a plan and its snapshot do not show that it ran, because operators can abandon it.
func (a *Archive) checkRecoveries() error {
	for _, recovery := range slices.Backward(a.Network.ListRecoveries()) {
		placeholder, _, _ := recovery.BuildPlaceholder(a.Network, recovery.ResumeBatch-1)
		header, err := a.newResultReader().ReadHeader(recovery.ResumeBatch)
		if storage.IsUnavailable(err) || err == nil && header.Previous == placeholder.Header.Digest(a.Network) {
			return err
		}
		if err = resultarchive.CheckNoVoidResult(a.Network, a.Stores, recovery.LastBatch); err == nil {
			err = a.newInputReader().CheckNoOtherRecovery(recovery.LastBatch)
		}
		if storage.IsUnavailable(err) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w, which a recovery plan voids, and no archived result shows that the network has resumed under that plan at batch %d. "+
				"If the plan was abandoned, move away each data directory that it was installed in, remove the object snapshots/%012d from every store, "+
				"and repeat this command without its amendments. Otherwise repeat it once that batch is archived", err, recovery.ResumeBatch, recovery.ResumeBatch-1)
		}
	}
	return nil
}

// SelectRange returns the archived batches from from to to. Network adopts the archived live amendments.
// Without to it needs an answer from every store, because any one may be the only one with the last batches.
func (a *Archive) SelectRange(from, to Bound) (Range, error) {
	if to != (Bound{}) || len(a.Stores.Stores) == 1 {
		return a.resolveRange(from, to)
	}
	complete := *a
	complete.Stores = &objectstore.Group{Stores: a.Stores.Stores, OnFault: a.Stores.OnFault, RequiresEveryStore: true, IsSequential: a.Stores.IsSequential}
	selected, err := complete.resolveRange(from, to)
	if storage.IsUnavailable(err) {
		err = fmt.Errorf("the archive's last batch is unknown; repeat this command once every store answers, omit that store, or pass --to: %w", err)
	}
	return selected, err
}

func (a *Archive) resolveRange(from, to Bound) (Range, error) {
	if err := a.adoptArchivedAmendments(); err != nil {
		return Range{}, err
	}
	if err := a.checkRecoveries(); err != nil {
		return Range{}, err
	}
	results := a.newResultReader()
	lastBatch, err := results.FindLastBatch()
	if err != nil || lastBatch == 0 {
		return Range{}, cmp.Or(err, fmt.Errorf("the archive has no batch yet; expected a store with the results of every shard under %s/results", a.Network.ID))
	}
	// The search relies on batch times that never decrease.
	var selected Range
	selected.FirstBatch, selected.LastBatch = batchrange.ResolveBounds(from, to, lastBatch, func(timeMS int64) uint64 {
		return 1 + uint64(sort.Search(int(lastBatch), func(index int) bool {
			header, readErr := results.ReadHeader(uint64(index) + 1)
			err = cmp.Or(err, readErr)
			return header.TimeMS >= timeMS
		}))
	})
	if err != nil || (selected.FirstBatch <= selected.LastBatch && to.IsCovered(selected.LastBatch, lastBatch)) {
		return selected, err
	}
	first, firstErr := results.ReadHeader(1)
	last, lastErr := results.ReadHeader(lastBatch)
	return selected, cmp.Or(firstErr, lastErr, fmt.Errorf("the range from %s to %s is empty or exceeds the archive, which has batches 1 (%s) to %d (%s)",
		cmp.Or(from.Text, fmt.Sprint(selected.FirstBatch)), cmp.Or(to.Text, fmt.Sprint(selected.LastBatch)), batchrange.FormatTime(first.TimeMS), lastBatch, batchrange.FormatTime(last.TimeMS)))
}
