package archive

import (
	"fmt"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// recordChecker compares archived records with the certified ones. A seal does not replace that: it shows only
// what its signer stored, which may follow another recovery plan. It is safe for concurrent use.
type recordChecker struct {
	*Config
	mutex sync.Mutex
	// certificates holds each batch's verified certificates, starting with that of the history if it has
	// the batch. They differ only in their signatures. The shards of a segment share them.
	certificates map[uint64][]protocol.ResultCertificate
}

func (c *Config) newRecordChecker() *recordChecker {
	return &recordChecker{Config: c, certificates: map[uint64][]protocol.ResultCertificate{}}
}

// checkSegment returns nil if content is intact, and each of its slices is certified and agrees with the history.
func (c *recordChecker) checkSegment(id segmentID, content []byte) error {
	if err := verifySegment(c.Network, id, content); err != nil {
		return err
	}
	header, err := decodeHeader(c.Network, id, content)
	if err != nil {
		return err
	}
	for _, descriptor := range header.blocks {
		entries, err := decodeEntries(id.shard, &descriptor, content)
		for index := 0; index < len(entries) && err == nil; index++ {
			err = c.checkEntry(entries[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *recordChecker) checkEntry(entry *ledgerrpc.Entry) error {
	// A reader replaces the record of a batch that a recovery skips by its placeholder.
	if c.Network.FindRecovery(entry.Batch()) != nil {
		return nil
	}
	if err := entry.Slices[0].Verify(c.Network, &entry.Certificate.Header); err != nil {
		return err
	}
	return c.checkCertificate(entry.Certificate)
}

func (c *recordChecker) checkCertificate(archived protocol.ResultCertificate) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch := archived.Header.Batch
	if c.certificates[batch] == nil {
		if stored, err := c.History.Read(batch); err == nil {
			c.certificates[batch] = append(c.certificates[batch], stored.Certificate)
		} else if storage.IsUnavailable(err) {
			return err
		}
	}
	verified := c.certificates[batch]
	if slices.ContainsFunc(verified, func(other protocol.ResultCertificate) bool {
		return other.Header == archived.Header && slices.Equal(other.Signatures, archived.Signatures)
	}) {
		return nil
	}
	if err := archived.Verify(c.Network); err != nil {
		return fmt.Errorf("certificate of batch %d: %w", batch, err)
	}
	if len(verified) > 0 && verified[0].Header != archived.Header {
		return fmt.Errorf("%w: batch %d has the certified headers %s and %s; run 'kiwara audit' on each store and this node",
			objectstore.ErrConflict, batch, archived.Header.Digest(c.Network), verified[0].Header.Digest(c.Network))
	}
	c.certificates[batch] = append(verified, archived)
	return nil
}
