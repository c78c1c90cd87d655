package archive

import (
	"bytes"
	"errors"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Policy says where a ledger node archives, and what it keeps. Without Stores it archives nothing.
type Policy struct {
	Stores []objectstore.Store
	// RetainedBatches is the number of recent batches that are not pruned. 0 retains all.
	RetainedBatches uint64
	// LogSegmentBytes is history.Options.SegmentBytes.
	LogSegmentBytes int64
	// IsSequential is objectstore.Group.IsSequential.
	IsSequential bool
}

// Config describes a ledger node's history and its stores.
type Config struct {
	Policy
	// Only the Logger and the Metrics of Environment are used off the event loop.
	Environment node.Environment
	Network     *protocol.Network
	// Index and Key are the node's.
	Index   int
	Key     *signature.PrivateKey
	History *history.Store
	// Directory, if not nil, is that of History.
	Directory storage.FS
	// FileQueue is where History may be pruned.
	FileQueue node.Queue
}

// NewStoreGroup returns the stores for a node's reads.
func (p *Policy) NewStoreGroup(environment node.Environment) *objectstore.Group {
	return &objectstore.Group{Stores: p.Stores, OnFault: archiving.NewFaultReporter(environment), IsSequential: p.IsSequential}
}

func (c *Config) newSegmentObject(id segmentID) *objectstore.Object {
	return c.newRecordChecker().newCheckedObject(id)
}

// newCheckedObject takes a segment from the history or, if that lacks a batch, from any store. It replaces a copy without a
// valid seal, whose index no query can use.
func (c *recordChecker) newCheckedObject(id segmentID) *objectstore.Object {
	object := &objectstore.Object{Name: id.formatName()}
	object.OnCorrupt = func(err error) {
		if !errors.Is(err, errUnsealed) {
			archiving.NewFaultReporter(c.Environment)(err)
		}
	}
	// built is the copy that was built from the history, so it needs no comparison with it. The mutex of object guards it.
	var built []byte
	object.Verify = func(content []byte) error {
		check := c.checkSegment
		if built != nil && bytes.Equal(content, built) {
			check = func(id segmentID, content []byte) error { return verifySegment(c.Network, id, content) }
		}
		if err := check(id, content); err != nil || hasValidSeal(c.Network, id, content) {
			return err
		}
		return errUnsealed
	}
	object.Build = func() ([]byte, error) {
		content, buildErr := buildSegment(id, c.History.Read)
		if buildErr == nil {
			built = c.writeSeal(id, content)
			return built, nil
		}
		stores := &objectstore.Group{Stores: c.Stores, IsSequential: c.IsSequential}
		content, err := objectstore.ReadValid(stores, object.Name, func(content []byte) ([]byte, error) { return c.resealSegment(id, content) })
		if err != nil {
			return nil, errors.Join(buildErr, err)
		}
		return content, nil
	}
	return object
}

// resealSegment returns an intact copy, which it builds again from its certified entries unless its seal is valid.
func (c *recordChecker) resealSegment(id segmentID, content []byte) ([]byte, error) {
	if err := c.checkSegment(id, content); err != nil || hasValidSeal(c.Network, id, content) {
		return content, err
	}
	header, err := decodeHeader(c.Network, id, content)
	if err != nil {
		return nil, err
	}
	var entries []*ledgerrpc.Entry
	rebuilt, err := buildSegment(id, func(batch uint64) (entry *ledgerrpc.Entry, err error) {
		if len(entries) == 0 {
			if entries, err = decodeEntries(id.shard, header.findBlock(batch), content); err != nil {
				return nil, err
			}
		}
		entry, entries = entries[0], entries[1:]
		return entry, nil
	})
	if err != nil {
		return nil, err
	}
	return c.writeSeal(id, rebuilt), nil
}

// readHeader takes one request if the header ends within prefixBytes.
func readHeader(network *protocol.Network, store objectstore.Store, id segmentID, prefixBytes int64) (*segmentHeader, error) {
	prefix, err := store.GetRange(id.formatName(), 0, prefixBytes)
	if length := int64(sealBytes) + objectstore.MeasureFrame(prefix[min(sealBytes, len(prefix)):]); err == nil && length > prefixBytes {
		prefix, err = store.GetRange(id.formatName(), 0, length)
	}
	if err != nil {
		return nil, err
	}
	return decodeHeader(network, id, prefix)
}
