package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"strings"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

// Matchers that all start from empty or old disks, while no store answers, finalize a second chain with the same batch numbers.
// The archived inputs may be the only copy of the first one, so no upload replaces them or their proofs.

// newChainCheck returns the objectstore.Object.CheckUpload of the object name. It is nil unless that is a segment or a finalization.
func newChainCheck(network *protocol.Network, name string) func(objectstore.Store, []byte) error {
	segmentName, isFinalization := strings.CutSuffix(name, finalizationSuffix)
	if _, err := strconv.ParseUint(path.Base(segmentName), 10, 64); err != nil || path.Dir(name) != inputDirectory {
		return nil
	}
	readProvenBlockID := func(proof []byte) (consensus.BlockID, error) { return ordering.ReadFinalizedBlockID(network, proof) }
	readBlockID := readLastBlockID
	if isFinalization {
		readBlockID = readProvenBlockID
	}
	return func(store objectstore.Store, content []byte) error {
		stored, exists, err := readStoredBlockID(store, segmentName, readLastBlockID)
		if !exists {
			return err
		}
		own, err := readBlockID(content)
		if err == nil && own == stored {
			return nil
		}
		// No finalization is uploaded beside another chain's segment, so this one precedes the segment, which a faulty matcher has written.
		proven, exists, err := readStoredBlockID(store, segmentName+finalizationSuffix, readProvenBlockID)
		if err != nil || exists && proven == own {
			return err
		}
		return fmt.Errorf("%w: the stored segment ends with block %s, and this matcher's with block %s; "+
			"if the nodes were started with empty or old disks, stop them and use 'kiwara recover', and otherwise remove %s from the store",
			objectstore.ErrConflict, stored, own, segmentName)
	}
}

// readStoredBlockID returns an error only if store does not answer. exists is false for an object that is missing, or that decode rejects.
func readStoredBlockID(store objectstore.Store, name string, decode func([]byte) (consensus.BlockID, error)) (id consensus.BlockID, exists bool, err error) {
	content, err := store.Get(name)
	if errors.Is(err, fs.ErrNotExist) {
		return id, false, nil
	} else if err != nil {
		return id, false, err
	}
	id, decodeErr := decode(content)
	return id, decodeErr == nil, nil
}

func readLastBlockID(frames []byte) (consensus.BlockID, error) {
	blocks, err := decodeBlocks(&frames)
	if err != nil || len(blocks) == 0 {
		return consensus.BlockID{}, errors.Join(err, errors.New("the segment has no block"))
	}
	return blocks[len(blocks)-1].BlockID, nil
}

// verifyCertified checks a copy of certificates or of a snapshot, whose signatures can make it as good as own. It rejects every other object.
func verifyCertified(network *protocol.Network, name string, content, own []byte) error {
	base, isCertificate := strings.CutSuffix(path.Base(name), certificateSuffix)
	batch, err := strconv.ParseUint(base, 10, 64)
	switch {
	case err == nil && isCertificate:
		err = checkCertificateCopy(network, FindSegment(network, batch), content, own)
	case err == nil && path.Dir(name) == snapshotDirectory:
		_, err = verifySnapshot(network, batch, content, nil)
	default:
		return errors.New("the object has no certificate")
	}
	return err
}
