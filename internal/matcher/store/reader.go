package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// ErrNoKeys says that a directory lacks the envelope keys of a batch. It wraps fs.ErrNotExist.
var ErrNoKeys = fmt.Errorf("%w", fs.ErrNotExist)

// Reader reads a data directory, which a running matcher may be using, without
// modifying any file. Its methods block.
type Reader struct {
	Snapshots *Snapshots
	// VoteCopies holds the copies of the vote log. A damaged one ends with a gap.
	VoteCopies []consensus.LogCopy
	// Damage describes each log that has lost synced records.
	Damage []error

	chunkLog *storage.Log
	// chunks has only its index.
	chunks   *Chunks
	keyLog   *storage.Log
	keyIndex keyIndex
}

// OpenReader reads the votes and indexes the chunks in root.
func OpenReader(root storage.FS, verifier Verifier) (*Reader, error) {
	snapshots, err := OpenSnapshots(root)
	if err != nil {
		return nil, err
	}
	reader := &Reader{Snapshots: snapshots, keyIndex: keyIndex{}, chunks: &Chunks{index: map[protocol.Hash]*chunkEntry{}}}
	if err := reader.scanVoteCopy(root, voteDirectory, verifier); err != nil {
		return nil, err
	}
	if err := reader.scanVoteCopy(root, voteMirrorDirectory, verifier); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if reader.keyLog, err = reader.scanLog(root, keyDirectory, isValidKeyRecord, reader.keyIndex.addRecord); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	reader.chunkLog, err = reader.scanLog(root, chunkDirectory, verifier.isValidChunkRecord, reader.chunks.indexRecord)
	return reader, err
}

func (r *Reader) scanVoteCopy(root storage.FS, path string, verifier Verifier) error {
	var records consensus.LogCopy
	earlierDamageCount := len(r.Damage)
	_, err := r.scanLog(root, path, verifier.IsValidVoteRecord, func(_ storage.Position, record []byte) error {
		records = append(records, record)
		return nil
	})
	if len(r.Damage) > earlierDamageCount {
		records = append(records, nil)
	}
	r.VoteCopies = append(r.VoteCopies, records)
	return err
}

func (r *Reader) scanLog(root storage.FS, name string, acceptCorrection func([]byte) bool, visit storage.Visitor) (*storage.Log, error) {
	directory, err := openPath(root, name, storage.FS.OpenSub)
	if err != nil {
		return nil, err
	}
	var damage error
	options := storage.LogOptions{SkipDamage: true, OnSkip: func(err error) { damage = cmp.Or(damage, err) }, AcceptCorrection: acceptCorrection}
	log, err := storage.ScanLog(directory, options, visit)
	if err != nil {
		return nil, err
	}
	if damage = cmp.Or(damage, log.Corruption()); damage != nil {
		r.Damage = append(r.Damage, fmt.Errorf("the log in %s is damaged: %w", name, damage))
	}
	return log, nil
}

// HasChunk reports whether the chunk with digest is stored.
func (r *Reader) HasChunk(digest protocol.Hash) bool { return r.chunks.HasDigest(digest) }

// HasKeys reports whether the envelope keys of batch are stored.
func (r *Reader) HasKeys(batch uint64) bool {
	_, exists := r.keyIndex[batch]
	return exists
}

// ReadChunk returns an encoded chunk. The error wraps fs.ErrNotExist if the chunk
// is not stored. It is safe for concurrent use.
func (r *Reader) ReadChunk(digest protocol.Hash) ([]byte, error) {
	entry, exists := r.chunks.index[digest]
	if !exists {
		return nil, fmt.Errorf("chunk %s: %w", digest, fs.ErrNotExist)
	}
	return readChunk(r.chunkLog, entry.position)
}

// ReadKeys returns the envelope keys of batch. The error wraps ErrNoKeys if they are not stored.
func (r *Reader) ReadKeys(batch uint64) (*BatchKeys, error) {
	position, exists := r.keyIndex[batch]
	if !exists {
		return nil, fmt.Errorf("envelope keys of batch %d: %w", batch, ErrNoKeys)
	}
	return readKeys(r.keyLog, position)
}
