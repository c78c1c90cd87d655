package recover

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// Installation applies a signed Plan to one stopped node.
type Installation struct {
	Genesis *protocol.Genesis
	// Network adopts the plan's amendments.
	Network *protocol.Network
	Plan    *Plan
	// Files is the output of BuildPlan.
	Files storage.FS
	// Stores are those of the node's configuration.
	Stores []objectstore.Store
	// IsPruning lets a ledger node leave old batches in Stores.
	IsPruning bool
	Target    Source
	// ReceiptDirectories record a matcher's installation, which must not be repeated once it is complete.
	ReceiptDirectories []ReceiptDirectory
	// Key is that of Target. A ledger node seals the segments that it restores with it.
	Key *signature.PrivateKey
	// OnBatch is called for each batch that is added to a ledger node.
	OnBatch func(batch uint64)
	// MissingBatch is set by Install to a batch that a ledger node can get only from another one, or to 0.
	MissingBatch uint64
}

// Install verifies the plan, and writes the node's part of it. It writes nothing if the node's files or
// stores contradict the plan. It may be repeated after an error.
func (i *Installation) Install(ctx context.Context) error {
	target, plan := i.Target, i.Plan
	i.Plan = plan.selectCertifiedResults(i.Network)
	var guard *readGuard
	i.Target, guard = guardSource(target)
	err := i.installPlan(ctx)
	if i.Target, i.Plan = target, plan; guard.getError() != nil {
		return fmt.Errorf("%w. Repeat this command once it is readable. If the errors last, "+
			"install on a copy that has zeros for the unreadable sectors, or move the directory away", guard.getError())
	}
	return err
}

func (i *Installation) installPlan(ctx context.Context) error {
	err := i.Plan.Validate(i.Network)
	if err == nil {
		err = i.Plan.verifySignatures(i.Network)
	}
	if err == nil {
		err = i.adoptAmendments()
	}
	switch {
	case err != nil:
		return err
	case i.Target.Node.Role == node.RoleLedger:
		return i.installLedger(ctx)
	case i.Target.Node.Role == node.RoleMatcher && i.Plan.Snapshot != nil && !i.hasReplacedKey():
		return i.installMatcher()
	}
	return i.storeAmendments()
}

// hasReplacedKey reports whether Target has another key than Key in the plan's first batch. That process gets no vote log
// and leaves no receipt, because the plan is still to be installed for the new key.
func (i *Installation) hasReplacedKey() bool {
	return i.Key != nil && i.Network.MemberAt(i.Target.Node, i.Plan.GetResumeBatch()).Key != i.Key.PublicKey()
}

// adoptAmendments refuses a plan that lacks an amendment of the node.
func (i *Installation) adoptAmendments() error {
	for index := range i.Plan.Amendments {
		if err := i.Network.Adopt(&i.Plan.Amendments[index]); err != nil {
			return err
		}
	}
	err := governance.AdoptStored(i.Network, i.Target.FS)
	if err = errors.Join(err, protocol.CheckRange("its count of live amendments", len(i.Network.LiveAmendments()), 0, len(i.Plan.Amendments))); err != nil {
		return fmt.Errorf("%s has an amendment that the plan lacks; build the plan again with its directory: %w", i.Target.Node, err)
	}
	return nil
}

func (i *Installation) storeAmendments() error {
	return governance.WriteStored(i.Target.FS, i.Plan.Amendments)
}

func (i *Installation) installMatcher() error {
	if isUsed, err := store.HasVoteLog(i.Target.FS); err != nil || isUsed {
		return errors.Join(err, errors.New("the data directory has a vote log; unless this plan is already installed in it, move it away and repeat this command"))
	}
	content, err := readCertifiedSnapshot(i.Network, i.Files, snapshotName, i.Plan.Snapshot.encodeCertificate(), i.Plan.GetResumeBatch()-1)
	if err != nil {
		return fmt.Errorf("%s: %w", snapshotName, err)
	}
	if err := i.checkStores(); err != nil {
		return err
	}
	if err := i.checkNotResumed(); err != nil {
		return err
	}
	if err := i.checkReceipts(); err != nil {
		return err
	}
	if err := i.writeReceipts(""); err != nil {
		return err
	}
	if err := i.writePlanMarker(); err != nil {
		return err
	}
	if err := i.storeAmendments(); err != nil {
		return err
	}
	if err := writeStableSnapshot(i.Target.FS, i.Plan.GetResumeBatch()-1, content, i.Plan.Snapshot.encodeCertificate()); err != nil {
		return err
	}
	// The key has voted in none of the new views.
	if err := store.CreateVoteLog(i.Target.FS, func(buffer []byte) { rand.Read(buffer) }); err != nil {
		return err
	}
	return i.writeReceipts("complete")
}

// readCertifiedSnapshot returns the content of the plan's file name, which must be the snapshot of batch that encodedCertificate describes.
func readCertifiedSnapshot(network *protocol.Network, files storage.FS, name string, encodedCertificate []byte, batch uint64) ([]byte, error) {
	certificate, err := snapshot.VerifyCertificate(network, encodedCertificate)
	if err != nil {
		return nil, err
	}
	content, err := storage.ReadFile(files, name)
	if err != nil {
		return nil, err
	}
	return content, errors.Join(protocol.CheckRange("snapshot batch", certificate.Batch(), batch, batch), certificate.CheckContent(content))
}
