package snapshot

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"iter"

	"kiwara.example/kiwara/internal/protocol"
)

// Certificate is a quorum's verified statement of a snapshot's content.
type Certificate struct{ manifest manifest }

// VerifyCertificate decodes and verifies the content of a certificate file.
func VerifyCertificate(network *protocol.Network, encoded []byte) (Certificate, error) {
	certified, err := verifySnapshotCertificate(network, encoded)
	return Certificate{certified.manifest}, err
}

// Batch returns the batch after which the snapshot was taken.
func (c Certificate) Batch() uint64 { return c.manifest.batch }

// ListParts yields the offset and the length of each part of the content.
func (c Certificate) ListParts() iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for offset := 0; offset < c.manifest.byteCount; offset += snapshotPartBytes {
			if !yield(offset, min(snapshotPartBytes, c.manifest.byteCount-offset)) {
				return
			}
		}
	}
}

// CheckPart verifies the part at an offset from ListParts.
func (c Certificate) CheckPart(offset int, part []byte) error {
	if index := offset / snapshotPartBytes; sha256.Sum256(part) != c.manifest.partHashes[index] {
		return fmt.Errorf("part %d of the snapshot of batch %d does not match its certificate", index, c.manifest.batch)
	}
	return nil
}

// CheckContent verifies the whole content.
func (c Certificate) CheckContent(content []byte) error {
	if !bytes.Equal(c.manifest.encode(), newManifest(c.manifest.batch, content).encode()) {
		return fmt.Errorf("the snapshot of batch %d does not match its certificate", c.manifest.batch)
	}
	return nil
}

// EncodeWithManifest returns the content of s, and the header that its certificate signs.
func (s *Capture) EncodeWithManifest() (content, header []byte) {
	s.encodeSections(func(_ int, piece []byte) { content = append(content, piece...) })
	return content, newManifest(s.getBatch(), content).encode()
}
