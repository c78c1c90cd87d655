package recover

import (
	"fmt"
	"maps"
	"slices"

	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

const secondChainAdvice = "If the nodes were started with empty or old disks, they have settled a second chain: " +
	"move each object written since that start out of every store, omit their data directories, and build the plan again"

// checkArchivedChain returns an error unless the results up to lastBatch in stores form one hash chain, which
// includes base, the header of the snapshot from which a recovery starts.
func checkArchivedChain(network *protocol.Network, stores []objectstore.Store, base protocol.ResultHeader, lastBatch uint64) error {
	if len(stores) == 0 {
		return nil
	}
	err := resultarchive.CheckChain(network, newStoreGroup(stores), lastBatch)
	if err == nil && base.Batch > 0 {
		var digest protocol.Hash
		header, readErr := resultarchive.NewReader(network, newStoreGroup(stores)).ReadHeader(base.Batch)
		if digest, err = selectDigest(network, header, readErr); digest != (protocol.Hash{}) && digest != base.Digest(network) {
			err = fmt.Errorf("the snapshot of batch %d has result %s, but the archived results have %s", base.Batch, base.Digest(network), digest)
		}
	}
	if err != nil && !storage.IsUnavailable(err) {
		return fmt.Errorf("%w. %s", err, secondChainAdvice)
	}
	return err
}

// checkRecomputedChain returns an error unless the results in Plan.Results, which fill the stores' lost segments up to base,
// continue the hash chain on both sides. checkArchivedChain cannot see across such a segment.
func (b *planBuilder) checkRecomputedChain(base protocol.ResultHeader) error {
	headers := map[uint64]protocol.ResultHeader{}
	for _, result := range b.Plan.Results {
		headers[result.Header.Batch] = result.Header
	}
	if last, isRecomputed := headers[base.Batch]; isRecomputed && last != base {
		return fmt.Errorf("the snapshot of batch %d has result %s, but another source has %s. %s", base.Batch, base.Digest(b.Network), last.Digest(b.Network), secondChainAdvice)
	}
	headers[base.Batch] = base
	for _, result := range b.Plan.Results {
		for _, batch := range []uint64{result.Header.Batch - 1, result.Header.Batch + 1} {
			if _, isKnown := headers[batch]; isKnown || batch == 0 || batch > base.Batch || b.Network.FindRecovery(batch) != nil {
				continue
			}
			header, err := b.results.archive.ReadHeader(batch)
			if storage.IsUnavailable(err) {
				return err
			} else if err == nil {
				headers[batch] = header
			}
		}
	}
	for _, batch := range slices.Sorted(maps.Keys(headers)) {
		previous, isKnown := headers[batch-1]
		if expected := previous.Digest(b.Network); isKnown && b.Network.FindRecovery(batch) == nil && headers[batch].Previous != expected {
			return fmt.Errorf("batch %d follows header %s, expected %s. %s", batch, headers[batch].Previous, expected, secondChainAdvice)
		}
	}
	return nil
}

// checkArchive checks the results and the snapshot from which an empty log is filled.
func (i *ledgerInstaller) checkArchive() error {
	if len(i.Stores) == 0 {
		return nil
	}
	snapshots, err := listArchivedSnapshots(i.Genesis, i.Network, i.Stores)
	if err != nil {
		return err
	}
	lastBatch := min(i.archivedBatch, i.Plan.LastBatch)
	base, err := snapshots.restoreNewest(lastBatch)
	if err != nil {
		return err
	}
	return checkArchivedChain(i.Network, i.Stores, base.Exchange.Header(), lastBatch)
}
