package archive

import (
	"fmt"
	"path"
	"slices"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// CheckNoVoidResult returns an error if stores have the result that follows lastBatch, which network's recoveries void,
// or the first result of another recovery among the batches that they skip.
func CheckNoVoidResult(network *protocol.Network, stores *objectstore.Group, lastBatch uint64) error {
	// Only a network without those recoveries accepts that result.
	file := network.NetworkFile
	file.Confirmed = nil
	earlier, err := protocol.NewNetwork(file)
	if err != nil {
		return err
	}
	for _, amendment := range network.LiveAmendments() {
		if amendment.Change.Kind == protocol.ChangeRecovery && amendment.EffectiveBatch > lastBatch+1 {
			break
		}
		if err := earlier.AdoptFinalized(&amendment); err != nil {
			return err
		}
	}
	if _, err := NewReader(earlier, stores).ReadBatch(lastBatch + 1); storage.IsUnavailable(err) {
		return err
	} else if err == nil {
		return fmt.Errorf("the archive has the settled batch %d", lastBatch+1)
	}
	surveyed, err := objectstore.Survey(stores, func(store objectstore.Store) (batch uint64, err error) {
		reader := NewReader(network, &objectstore.Group{Stores: []objectstore.Store{store}, RequiresEveryStore: true})
		for shard := 0; shard < len(reader.shards) && batch == 0 && err == nil; shard++ {
			batch, err = reader.findOtherResumeBatch(shard, lastBatch)
		}
		return batch, err
	})
	for _, batch := range surveyed {
		if batch != 0 {
			return fmt.Errorf("the archive has another recovery's settled batch %d", batch)
		}
	}
	return err
}

// findOtherResumeBatch returns the first of the skipped batches after lastBatch whose stored result follows a placeholder, or 0.
// Other results in that range do not count, because a plan voids those after a gap on purpose.
// It verifies no signature, because the other recovery's amendments may have replaced the matchers' keys.
func (r *Reader) findOtherResumeBatch(shard int, lastBatch uint64) (uint64, error) {
	names, err := r.stores.List(path.Dir(formatProgressName(shard)))
	if err != nil {
		return 0, err
	}
	var placeholderDigest protocol.Hash
	for id := findSegment(r.network, shard, lastBatch+1); r.network.FindRecovery(max(id.firstBatch, lastBatch+1)) != nil; id.firstBatch += id.batchCount {
		if _, exists := slices.BinarySearch(names, path.Base(id.formatName())); !exists {
			continue
		}
		certificates, err := readAnyCopy(r, id, &readCost{}, (*segmentCopy).readUnverifiedCertificates)
		if storage.IsUnavailable(err) {
			return 0, err
		}
		for _, certificate := range certificates {
			header := &certificate.Header
			if header.Batch <= lastBatch || r.network.FindRecovery(header.Batch) == nil {
				continue
			}
			if len(certificate.Signatures) < r.network.Quorum() {
				placeholderDigest = header.Digest(r.network)
				continue
			}
			// The segment of the previous batch may be lost. Recoveries with the same last batch have the same placeholders.
			own, _, _ := r.network.FindRecovery(header.Batch).BuildPlaceholder(r.network, header.Batch-1)
			followsPlaceholder := header.Previous == placeholderDigest || header.Previous == own.Header.Digest(r.network)
			if followsPlaceholder && !isResumeBatch(r.network, header.Batch) {
				return header.Batch, nil
			}
		}
	}
	return 0, nil
}

func isResumeBatch(network *protocol.Network, batch uint64) bool {
	return slices.ContainsFunc(network.ListRecoveries(), func(recovery protocol.Recovery) bool { return recovery.ResumeBatch == batch })
}

func (c *segmentCopy) readUnverifiedCertificates() (certificates []protocol.ResultCertificate, err error) {
	for batch := c.id.firstBatch; batch <= c.id.getLastBatch(); batch++ {
		b, err := c.loadBlock(c.header.findBlock(batch), nil)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, b.assembleEntry(batch, nil).Certificate)
	}
	return certificates, nil
}
