package recover

import (
	"fmt"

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
