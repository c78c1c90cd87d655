package archive

import (
	"errors"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

// Policy says where a ledger node archives, and what it keeps. Without Stores it archives nothing.
type Policy struct {
	Stores []objectstore.Store
	// RetainedBatches is the number of recent batches that are not pruned. 0 retains all.
	RetainedBatches uint64
	// LogSegmentBytes is history.Options.SegmentBytes.
	LogSegmentBytes int64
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
	// FileQueue is where History may be pruned.
	FileQueue node.Queue
}

// newSegmentObject takes a segment from the history or, if that lacks a batch, from another store.
func (c *Config) newSegmentObject(id segmentID) *objectstore.Object {
	object := &objectstore.Object{Name: id.formatName(), OnCorrupt: objectstore.NewFaultReporter(c.Environment)}
	object.Verify = func(content []byte) error { return verifySegment(c.Network, id, content) }
	object.Build = func() ([]byte, error) {
		content, buildErr := buildSegment(id, c.History.Read)
		if buildErr == nil {
			return c.writeSeal(id, content), nil
		}
		content, err := objectstore.ReadValid(c.Stores, object.Name, func(content []byte) ([]byte, error) { return content, object.Verify(content) })
		if err != nil {
			return nil, errors.Join(buildErr, err)
		}
		return content, nil
	}
	return object
}

// uploadSummary builds the summary that ends with the segment last from the segments in store.
func uploadSummary(network *protocol.Network, store objectstore.Store, last segmentID) error {
	summary := history.NewIndexBuilder()
	for offset := range summarySegmentCount {
		header, err := readHeader(network, store, last.getSummarySegment(offset))
		if err != nil {
			return err
		}
		summary.AddIndex(header.index, offset)
	}
	return store.Put(last.formatSummaryName(), objectstore.AppendFrame(nil, summary.Build()))
}

// readFirstFrame returns a prefix of an object that has the frame at offset, unless the object is truncated.
func readFirstFrame(store objectstore.Store, name string, offset int) ([]byte, error) {
	const typicalFrameBytes = 256 << 10
	prefix, err := store.GetRange(name, 0, typicalFrameBytes)
	if length := int64(offset) + objectstore.MeasureFrame(prefix[min(offset, len(prefix)):]); err == nil && length > typicalFrameBytes {
		return store.GetRange(name, 0, length)
	}
	return prefix, err
}

func readHeader(network *protocol.Network, store objectstore.Store, id segmentID) (*segmentHeader, error) {
	prefix, err := readFirstFrame(store, id.formatName(), sealBytes)
	if err != nil {
		return nil, err
	}
	return decodeHeader(network, id, prefix)
}

func readSummary(store objectstore.Store, id segmentID) (history.Index, error) {
	content, err := readFirstFrame(store, id.formatSummaryName(), 0)
	if err == nil {
		content, err = objectstore.ReadFrame(&content, nil)
	}
	if err != nil {
		return nil, err
	}
	return history.DecodeIndex(content)
}
