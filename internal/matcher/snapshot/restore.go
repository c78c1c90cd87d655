package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// StoredState is the newest state that a matcher's files hold.
type StoredState struct {
	*State
	// stable is the newest intact stable snapshot, or zero.
	stable       certifiedSnapshot
	IsCheckpoint bool
	// SkipErr describes the newer states that are unusable.
	SkipErr error
}

// ReadStoredState restores the later of the checkpoint and the newest intact stable
// snapshot, or else the genesis. It only reads files, and may run on any goroutine.
func ReadStoredState(genesis *protocol.Genesis, network *protocol.Network, files *store.Snapshots, hashSeed uint64) (*StoredState, error) {
	stored := &StoredState{}
	var checkpoint []byte
	var patchErr, checkpointErr error
	var reading sync.WaitGroup
	reading.Go(func() { checkpoint, patchErr, checkpointErr = readCheckpoint(files) })
	content, err := stored.readNewestStable(network, files)
	if reading.Wait(); err != nil {
		return nil, err
	}
	stored.SkipErr = errors.Join(stored.SkipErr, patchErr)
	if checkpointErr != nil && !isUnreadable(checkpointErr) {
		return nil, checkpointErr
	} else if checkpointErr == nil && readPosition(codec.NewDecoder(checkpoint)).State.CutBatch > stored.stable.batch {
		if stored.State, err = Restore(genesis, network, checkpoint, hashSeed); err == nil {
			stored.IsCheckpoint = true
			return stored, nil
		}
		stored.SkipErr = errors.Join(stored.SkipErr, fmt.Errorf("checkpoint: %w", err))
	}
	if content == nil {
		stored.State = NewGenesisState(genesis, network, hashSeed)
		return stored, nil
	}
	stored.State, err = Restore(genesis, network, content, hashSeed)
	return stored, err
}

// readNewestStable sets s.stable and returns its content, or nil if there is none.
func (s *StoredState) readNewestStable(network *protocol.Network, files *store.Snapshots) ([]byte, error) {
	batches, err := files.ListStable()
	if err != nil {
		return nil, err
	}
	for _, batch := range batches {
		snapshot, content, err := readStableSnapshot(network, files, batch)
		if isUnreadable(err) {
			s.SkipErr = errors.Join(s.SkipErr, err)
			continue
		} else if err != nil {
			return nil, err
		}
		s.stable, s.stable.Position = snapshot, readPosition(codec.NewDecoder(content))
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
		if err != nil && adoptApprovedAmendments(network, content) {
			snapshot, err = verifySnapshotCertificate(network, certificate)
		}
	}
	if err != nil {
		return snapshot, nil, fmt.Errorf("snapshot of batch %d: %w", batch, err)
	}
	return snapshot, content, nil
}

// adoptApprovedAmendments makes network adopt the amendments in a stored snapshot that it lacks and that a quorum has signed.
// The snapshot's signers may have their keys from them, and the node's own file of amendments may be damaged or behind.
func adoptApprovedAmendments(network *protocol.Network, content []byte) (hasAdopted bool) {
	amendments := ReadAmendments(content)
	for i := len(network.LiveAmendments()); i < len(amendments); i++ {
		amendment := &amendments[i]
		if network.VerifyQuorum(amendment.KeyBatch, amendment.Digest(network), amendment.Signatures) != nil || network.AdoptFinalized(amendment) != nil {
			break
		}
		hasAdopted = true
	}
	return hasAdopted
}

// RestoreCertified returns the state of the stable snapshot of batch, verified against its certificate. Batch 0 is the genesis.
func RestoreCertified(genesis *protocol.Genesis, network *protocol.Network, files *store.Snapshots, batch, hashSeed uint64) (*State, error) {
	if batch == 0 {
		return NewGenesisState(genesis, network, hashSeed), nil
	}
	content, _, err := ReadCertified(network, files, batch)
	if err != nil {
		return nil, err
	}
	return Restore(genesis, network, content, hashSeed)
}

// ReadCertified returns the stable snapshot of batch, verified against its certificate.
func ReadCertified(network *protocol.Network, files *store.Snapshots, batch uint64) (content, certificate []byte, err error) {
	snapshot, content, err := readStableSnapshot(network, files, batch)
	if err == nil {
		err = (Certificate{snapshot.manifest}).CheckContent(content)
	}
	if err != nil {
		return nil, nil, err
	}
	certificate, err = files.ReadCertificate(batch)
	return content, certificate, err
}
