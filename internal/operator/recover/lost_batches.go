package recover

import (
	"errors"
	"fmt"
	"math/rand/v2"

	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	ledgersnapshot "kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/ledger/state"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// A certified snapshot holds the effects of every earlier batch. So where no source has a batch, a plan continues
// from the next snapshot of any source, and loses only the records between them. The files of the last such snapshot accompany the plan.
const (
	baseContentName     = "base-snapshot"
	baseCertificateName = "base-snapshot.certificate"
)

// getBaseBatch returns the batch of the last snapshot from which p continues, or 0.
func (p *Plan) getBaseBatch() uint64 {
	if len(p.LostRecords) == 0 {
		return 0
	}
	return p.LostRecords[len(p.LostRecords)-1].LastBatch
}

func (p *Plan) validateLostRecords() error {
	nextBatch := uint64(1)
	for _, lost := range p.LostRecords {
		err := errors.Join(
			protocol.CheckRange("first_batch", lost.FirstBatch, nextBatch, lost.LastBatch),
			protocol.CheckRange("last_batch", lost.LastBatch, lost.FirstBatch, p.LastBatch),
		)
		if err != nil {
			return fmt.Errorf("lost_records: %w", err)
		}
		nextBatch = lost.LastBatch + 1
	}
	return nil
}

// continueFromLaterSnapshot moves b to the first intact snapshot after its last result, and reports whether there is one.
func (b *planBuilder) continueFromLaterSnapshot() (bool, error) {
	candidates, err := b.listCertifiedSnapshots()
	if err != nil {
		return false, err
	}
	for _, candidate := range candidates {
		if candidate.batch <= b.LastHeader.Batch || b.Network.CheckNotLost(candidate.batch) != nil {
			continue
		}
		content, _, err := candidate.read()
		var base *snapshot.State
		if err == nil {
			base, err = snapshot.Restore(b.Genesis, b.Network, content, rand.Uint64())
		}
		if storage.IsUnavailable(err) {
			return false, err
		} else if err != nil || base.Exchange.Header().Batch != candidate.batch {
			continue
		}
		b.Plan.LostRecords = append(b.Plan.LostRecords, inputarchive.Range{FirstBatch: b.LastHeader.Batch + 1, LastBatch: candidate.batch})
		b.baseSnapshot = candidate
		b.setBase(base)
		return true, nil
	}
	return false, nil
}

// writeBaseSnapshot copies the snapshot of Plan.getBaseBatch, which may be only in a matcher's directory.
func (b *planBuilder) writeBaseSnapshot() error {
	batch := b.Plan.getBaseBatch()
	if batch == 0 {
		return nil
	}
	// Without a recovery's amendment, the nodes learn their position from the last record of a log.
	if b.Loss == LostLedger && batch == b.Plan.LastBatch {
		return fmt.Errorf("the sources end with the snapshot of batch %d, and have no result of it or of a later batch. Add sources, or use --lost everything", batch)
	}
	content, certificate, err := b.baseSnapshot.read()
	if err != nil {
		return err
	}
	return errors.Join(storage.WriteFile(b.output, baseContentName, content), storage.WriteFile(b.output, baseCertificateName, certificate))
}

// importBaseState returns the state of the shards of log at Plan.getBaseBatch.
func (i *ledgerInstaller) importBaseState(log *ledgerLog) (*state.State, error) {
	content, _, err := readBaseSnapshot(i.Network, i.Files, i.Plan.getBaseBatch())
	if err != nil {
		return nil, err
	}
	base, err := snapshot.Restore(i.Genesis, i.Network, content, i.newStateConfig(log).HashSeed)
	if err != nil {
		return nil, err
	}
	return state.Import(i.newStateConfig(log), i.Plan.getBaseBatch(), base.Exchange.Snapshot().ScanShardState), nil
}

// passLostRecords makes a log that ends before Plan.getBaseBatch continue after it. It deletes no record.
func (i *ledgerInstaller) passLostRecords(log *ledgerLog) error {
	for _, lost := range i.Plan.LostRecords {
		if err := resultarchive.RecordLostBatches(log.directory, lost.FirstBatch, lost.LastBatch); err != nil {
			return err
		}
	}
	baseBatch := i.Plan.getBaseBatch()
	if log.LastBatch() >= baseBatch {
		return nil
	}
	base, err := i.importBaseState(log)
	if err != nil {
		return fmt.Errorf("%s: %w", baseContentName, err)
	}
	return i.startLog(log, base, baseBatch+1)
}

// startLog makes log continue with firstBatch, from base. Only an empty log leaves the earlier batches to the stores.
func (i *ledgerInstaller) startLog(log *ledgerLog, base *state.State, firstBatch uint64) error {
	if err := (ledgersnapshot.Files{Directory: log.directory, Network: i.Network}).Write(base.TakeSnapshot(nil)); err != nil {
		return err
	}
	if i.IsPruning && log.LastBatch() == 0 {
		return log.Skip(firstBatch)
	}
	return log.StartVolume(firstBatch)
}
