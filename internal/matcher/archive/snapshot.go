package archive

import (
	"errors"
	"slices"

	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

// An archived snapshot is frame(certificate) frame(part)*, so that it is never in memory uncompressed.

func buildSnapshot(network *protocol.Network, files *store.Snapshots, batch uint64) ([]byte, error) {
	encoded, err := files.ReadCertificate(batch)
	if err != nil {
		return nil, err
	}
	certificate, err := snapshot.VerifyCertificate(network, encoded)
	if err != nil {
		return nil, err
	}
	var part []byte
	frames := objectstore.AppendFrame(nil, encoded)
	for offset, length := range certificate.ListParts() {
		part = slices.Grow(part[:0], length)[:length]
		if err := files.ReadRange(batch, offset, part); err != nil {
			return nil, err
		}
		frames = objectstore.AppendFrame(frames, part)
	}
	return frames, nil
}

// verifySnapshot returns the encoded certificate. It stores the snapshot in content, unless that is nil.
func verifySnapshot(network *protocol.Network, batch uint64, frames []byte, content *[]byte) ([]byte, error) {
	encoded, err := objectstore.ReadFrame(&frames, nil)
	if err != nil {
		return nil, err
	}
	certificate, err := snapshot.VerifyCertificate(network, encoded)
	if err != nil {
		return nil, err
	}
	if byteCount := 0; content != nil {
		for offset, length := range certificate.ListParts() {
			byteCount = offset + length
		}
		*content = make([]byte, 0, byteCount)
	}
	var part []byte
	for offset := range certificate.ListParts() {
		if part, err = objectstore.ReadFrame(&frames, part); err == nil {
			err = certificate.CheckPart(offset, part)
		}
		if err != nil {
			return nil, err
		}
		if content != nil {
			*content = append(*content, part...)
		}
	}
	return encoded, errors.Join(protocol.CheckRange("snapshot batch", certificate.Batch(), batch, batch), protocol.CheckRange("trailing byte count", len(frames), 0, 0))
}

// checkSnapshotCertificate reads only the first frame of the snapshot of batch. It accepts a certificate that isSignedByHonestMatcher.
func checkSnapshotCertificate(network *protocol.Network, store objectstore.Store, batch uint64) error {
	const maxFrameBytes = 1 << 20
	frames, err := store.GetRange(formatName(snapshotDirectory, batch), 0, maxFrameBytes)
	if err != nil {
		return err
	}
	encoded, err := objectstore.ReadFrame(&frames, nil)
	if err != nil {
		return err
	}
	certificate, err := snapshot.VerifyCertificate(network, encoded)
	if !isSignedByHonestMatcher(err) {
		return err
	}
	return protocol.CheckRange("snapshot batch", certificate.Batch(), batch, batch)
}
