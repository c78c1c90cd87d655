package recover

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// Without an archive, every plan rebuilds the state from batch 1. It passes an earlier plan's lost records only with the
// snapshot that follows them, which the matchers soon delete. So a ledger node retains that snapshot.

// retainedDirectoryName is a subdirectory of a ledger node, which holds snapshots as a matcher's directory does.
const retainedDirectoryName = "base-snapshots"

// certifiedSnapshot is one copy of a matcher's snapshot.
type certifiedSnapshot struct {
	batch uint64
	// read verifies the content against the certificate.
	read func() (content, certificate []byte, err error)
}

// listCertifiedSnapshots returns those of the stores, the spools, the data directories and the earlier plans, in increasing batch order.
func (b *planBuilder) listCertifiedSnapshots() (snapshots []certifiedSnapshot, err error) {
	inputs := &b.results.inputs
	for _, batch := range inputs.snapshotBatches {
		snapshots = append(snapshots, certifiedSnapshot{batch, func() ([]byte, []byte, error) { return inputs.archive.ReadSnapshot(batch) }})
	}
	for _, source := range b.Sources {
		stored, err := listStoredSnapshots(b.Network, source)
		if storage.IsUnavailable(err) {
			return nil, err
		}
		snapshots = append(snapshots, stored...)
	}
	for _, earlier := range b.EarlierPlans {
		batch := earlier.Plan.getBaseBatch()
		snapshots = append(snapshots, certifiedSnapshot{batch, func() ([]byte, []byte, error) { return readBaseSnapshot(b.Network, earlier.Files, batch) }})
	}
	slices.SortStableFunc(snapshots, func(a, b certifiedSnapshot) int { return cmp.Compare(a.batch, b.batch) })
	return snapshots, nil
}

// listStoredSnapshots returns the stable snapshots of a matcher, or those that a ledger node retains.
func listStoredSnapshots(network *protocol.Network, source Source) (snapshots []certifiedSnapshot, err error) {
	root := source.FS
	if source.Node.Role != node.RoleMatcher {
		root, err = source.FS.OpenSub(retainedDirectoryName)
	}
	if err != nil {
		return nil, err
	}
	files, err := store.OpenSnapshots(root)
	if err != nil {
		return nil, err
	}
	batches, err := files.ListStable()
	for _, batch := range batches {
		snapshots = append(snapshots, certifiedSnapshot{batch, func() ([]byte, []byte, error) { return snapshot.ReadCertified(network, files, batch) }})
	}
	return snapshots, err
}

// readBaseSnapshot returns the verified snapshot of batch among the files of a plan.
func readBaseSnapshot(network *protocol.Network, files storage.FS, batch uint64) (content, certificate []byte, err error) {
	certificate, err = storage.ReadFile(files, baseCertificateName)
	if err != nil {
		return nil, nil, err
	}
	content, err = readCertifiedSnapshot(network, files, baseContentName, certificate, batch)
	return content, certificate, err
}

// retainBaseSnapshot copies the snapshot of Plan.getBaseBatch, if there is one, to a ledger node.
func (i *Installation) retainBaseSnapshot() error {
	batch := i.Plan.getBaseBatch()
	if batch == 0 {
		return nil
	}
	content, certificate, err := readBaseSnapshot(i.Network, i.Files, batch)
	if err != nil {
		return fmt.Errorf("%s: %w", baseContentName, err)
	}
	root, err := i.Target.FS.Sub(retainedDirectoryName)
	if err != nil {
		return err
	}
	return writeStableSnapshot(root, batch, content, certificate)
}

func writeStableSnapshot(root storage.FS, batch uint64, content, certificate []byte) error {
	files, err := store.OpenSnapshots(root)
	if err == nil {
		err = files.WriteContent(batch, slices.Values([][]byte{content}))
	}
	if err != nil {
		return err
	}
	return files.WriteCertificate(batch, certificate)
}

// adviseOnGap extends endReason if a ledger log lacks the batch after LastHeader, and has later ones.
func (b *planBuilder) adviseOnGap(endReason error) error {
	for _, log := range b.results.logs {
		for _, gap := range log.ListGaps() {
			if gap.Contains(b.LastHeader.Batch + 1) {
				return errors.Join(endReason, fmt.Errorf("the log of %s continues at batch %d. If an earlier recovery lost the records before that, "+
					"pass its plan's directory as --earlier-plan", log.node, gap.FirstBatch+gap.Count))
			}
		}
	}
	return endReason
}
