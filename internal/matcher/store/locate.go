package store

import (
	"fmt"
	"io/fs"

	"kiwara.example/kiwara/internal/protocol"
)

// HasDigest reports whether a chunk with digest was stored.
func (c *Chunks) HasDigest(digest protocol.Hash) bool { return c.index[digest] != nil }

// Locate returns a function that reads a chunk on any goroutine, until the log is pruned.
func (c *Chunks) Locate(digest protocol.Hash) func() ([]byte, error) {
	entry := c.index[digest]
	if entry == nil {
		return func() ([]byte, error) { return nil, fmt.Errorf("chunk %s: %w", digest, fs.ErrNotExist) }
	}
	encoded, position := entry.encoded, entry.position
	return func() ([]byte, error) {
		if encoded != nil {
			return encoded, nil
		}
		return readChunk(c.writer.log, position)
	}
}

// Locate returns a function that reads the durable keys of batch on any goroutine, until the log is pruned.
func (k *Keys) Locate(batch uint64) func() (*BatchKeys, error) {
	position, exists := k.index[batch]
	return func() (*BatchKeys, error) {
		if !exists {
			return nil, fmt.Errorf("envelope keys of batch %d: %w", batch, fs.ErrNotExist)
		}
		return readKeys(k.writer.log, position)
	}
}
