package archive

import (
	"errors"

	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// RestoreSegment uploads the segment of shard that contains batch to each store without an intact copy. It uploads nothing if
// read, which returns certified entries, lacks one of its batches. It blocks, and uses only c's Stores, Network, Index and Key.
func (c *Config) RestoreSegment(shard int, batch uint64, read func(batch uint64) (*ledgerrpc.Entry, error)) error {
	id := findSegment(c.Network, shard, batch)
	object := &objectstore.Object{Name: id.formatName(), OnCorrupt: func(error) {}}
	object.Verify = func(content []byte) error { return verifySegment(c.Network, id, content) }
	object.Build = func() ([]byte, error) {
		content, err := buildSegment(id, read)
		if err != nil {
			return nil, err
		}
		return c.writeSeal(id, content), nil
	}
	for _, store := range c.Stores {
		if err := object.Replicate(store); err != nil && (storage.IsUnavailable(err) || !errors.Is(err, objectstore.ErrNoSource)) {
			return err
		}
	}
	return nil
}
