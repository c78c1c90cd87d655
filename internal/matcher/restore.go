package matcher

import (
	"errors"
	"fmt"
	"io/fs"

	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// storedState is the newest state that a matcher's files hold.
type storedState struct {
	*restoredState
	// stable is the newest intact stable snapshot, or zero.
	stable       certifiedSnapshot
	isCheckpoint bool
	// skipErr describes the newer states that are unusable.
	skipErr error
}

// readStoredState restores the later of the checkpoint and the newest intact stable
// snapshot, or else the genesis. It only reads files, and may run on any goroutine.
func readStoredState(genesis *protocol.Genesis, network *protocol.Network, files *store.Snapshots) (*storedState, error) {
	stored := &storedState{}
	content, err := stored.readNewestStable(network, files)
	if err != nil {
		return nil, err
	}
	if checkpoint, err := files.ReadCheckpoint(); err != nil && !isUnreadable(err) {
		return nil, err
	} else if err == nil && readPosition(codec.NewDecoder(checkpoint)).state.CutBatch > stored.stable.batch {
		if stored.restoredState, err = restoreContent(genesis, network, checkpoint); err == nil {
			stored.isCheckpoint = true
			return stored, nil
		}
		stored.skipErr = errors.Join(stored.skipErr, fmt.Errorf("checkpoint: %w", err))
	}
	if content == nil {
		stored.restoredState = newGenesisState(genesis, network)
		return stored, nil
	}
	stored.restoredState, err = restoreContent(genesis, network, content)
	return stored, err
}

// readNewestStable sets s.stable and returns its content, or nil if there is none.
func (s *storedState) readNewestStable(network *protocol.Network, files *store.Snapshots) ([]byte, error) {
	batches, err := files.ListStable()
	if err != nil {
		return nil, err
	}
	for _, batch := range batches {
		snapshot, content, err := readStableSnapshot(network, files, batch)
		if isUnreadable(err) {
			s.skipErr = errors.Join(s.skipErr, err)
			continue
		} else if err != nil {
			return nil, err
		}
		s.stable, s.stable.position = snapshot, readPosition(codec.NewDecoder(content))
		return content, nil
	}
	return nil, nil
}

func isUnreadable(err error) bool {
	return errors.Is(err, storage.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}

func readStableSnapshot(network *protocol.Network, files *store.Snapshots, batch uint64) (snapshot certifiedSnapshot, content []byte, err error) {
	content, certificate, err := files.ReadStable(batch)
	if err == nil {
		snapshot, err = verifySnapshotCertificate(network, certificate)
	}
	if err != nil {
		return snapshot, nil, fmt.Errorf("snapshot of batch %d: %w", batch, err)
	}
	return snapshot, content, nil
}
