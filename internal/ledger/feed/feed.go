// Package feed is the matcher's end of settlement. It delivers results to the
// ledger nodes and computes the watermark from their progress.
//
// Each ledger node subscribes to one matcher, which pushes that node's slices
// as soon as it has cleared a batch, so that their transfer and hashing overlap
// the exchange of signatures. Each node gets the certificate from f + 1 matchers.
// A node that then lacks the certified slices fetches them from a signer.
//
// A Feed performs no I/O and keeps only recent results, in memory. Older
// batches are settled, and a ledger node gets them from its siblings.
package feed

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/merkle"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// Feed serves one matcher's results. Call its methods on the event loop.
type Feed struct {
	environment *wire.Fragmenter
	network     *protocol.Network
	matcher     int
	watermark   *wire.Watermark
	// subscribed is indexed by ledger node.
	subscribed []bool
	// results holds this matcher's own headers and slices, without signatures.
	results      map[uint64]*wire.Bundle
	certificates map[uint64]*wire.Bundle
	// certifiedBatch is the highest key of certificates.
	certifiedBatch uint64
}

// New returns the Feed of the matcher at index matcher.
func New(environment node.Environment, network *protocol.Network, matcher int) *Feed {
	return &Feed{
		environment:  wire.NewFragmenter(environment, network.MaxFaulty()),
		network:      network,
		matcher:      matcher,
		watermark:    wire.NewWatermark(network),
		subscribed:   make([]bool, len(network.Ledgers)),
		results:      map[uint64]*wire.Bundle{},
		certificates: map[uint64]*wire.Bundle{},
	}
}

// AddResult retains this matcher's result and pushes it to the subscribers.
// shardSlices is indexed by shard and must not be modified afterwards; tree is
// the Merkle tree under header.SliceRoot.
//
// After a restart, the matcher must add the result and the certificate of every
// batch above the watermark again.
func (f *Feed) AddResult(header protocol.ResultHeader, shardSlices [][]byte, tree *merkle.Tree) {
	f.retainBundle(f.results, wire.NewBundle(header, shardSlices, tree))
	var ledgers []int
	for ledger, subscribed := range f.subscribed {
		if subscribed && !f.watermark.HasBatch(ledger, header.Batch) {
			ledgers = append(ledgers, ledger)
		}
	}
	// The largest transfer ends last, so it starts first.
	countBytes := func(ledger int) int {
		return f.results[header.Batch].SelectShards(f.watermark.HostedShards(ledger)).DataBytes()
	}
	slices.SortStableFunc(ledgers, func(a, b int) int { return countBytes(b) - countBytes(a) })
	for _, ledger := range ledgers {
		f.sendBatch(ledger, header.Batch, f.watermark.HostedShards(ledger))
	}
}

// AddCertificate retains a verified certificate and sends it to the ledger
// nodes that lack its batch. It may precede AddResult, and may be repeated.
func (f *Feed) AddCertificate(certificate protocol.ResultCertificate) {
	batch := certificate.Header.Batch
	if f.certificates[batch] != nil {
		return
	}
	bundle := &wire.Bundle{Certificate: certificate}
	f.retainBundle(f.certificates, bundle)
	f.certifiedBatch = max(f.certifiedBatch, batch)
	message := bundle.Message()
	for ledger := range f.network.Ledgers {
		if f.isCertificateSender(ledger) && !f.watermark.HasBatch(ledger, batch) {
			f.environment.Send(node.Ledger(ledger), message)
		}
	}
}

// isCertificateSender selects, for each ledger node, the matcher it subscribes to
// and f + 1 fixed ones. Any f + 1 include a correct matcher and a member of the
// fastest quorum.
func (f *Feed) isCertificateSender(ledger int) bool {
	matcherCount := len(f.network.Matchers)
	return f.subscribed[ledger] || (f.matcher+matcherCount-ledger%matcherCount)%matcherCount <= f.network.MaxFaulty()
}

// retainBundle stores bundle and drops those that are certain to be settled: a
// batch is cut only if it is within MaxUnsettledBatches of the watermark.
func (f *Feed) retainBundle(bundles map[uint64]*wire.Bundle, bundle *wire.Bundle) {
	bundles[bundle.Batch()] = bundle
	maps.DeleteFunc(bundles, func(batch uint64, _ *wire.Bundle) bool {
		return batch+f.network.Parameters.MaxUnsettledBatches < bundle.Batch()
	})
}

// HandleMessage handles any message from a ledger node, and reports whether
// the watermark rose.
func (f *Feed) HandleMessage(from node.ID, message node.Message) (watermarkRose bool) {
	if from.Role != node.RoleLedger {
		return false
	}
	message, isComplete := f.environment.Reassemble(from, message)
	if !isComplete {
		return false
	}
	switch message.Kind {
	case wire.KindProgress:
		if progress, err := wire.DecodeProgress(message.Payload); err == nil {
			f.subscribed[from.Index] = progress.Subscribed
			return f.watermark.Update(from.Index, progress)
		}
	case wire.KindFetch:
		if fetch, err := wire.DecodeFetch(message.Payload); err == nil {
			f.serveFetch(from.Index, fetch)
			return false
		}
	}
	f.environment.Metrics().AddCounter("invalid_messages", 1)
	return false
}

func (f *Feed) serveFetch(ledger int, fetch wire.Fetch) {
	if len(fetch.Shards) == 0 {
		fetch.Batch = max(fetch.Batch, f.certifiedBatch)
	}
	if f.certificates[fetch.Batch] != nil {
		f.sendBatch(ledger, fetch.Batch, fetch.Shards)
	}
}

// sendBatch sends what the feed holds of batch: the certificate, the slices of
// shards, or both. It omits slices that the certificate contradicts.
func (f *Feed) sendBatch(ledger int, batch uint64, shards []int) {
	result, certified := f.results[batch], f.certificates[batch]
	bundle := certified
	switch {
	case certified == nil:
		bundle = result.SelectShards(shards)
	case result != nil && result.Certificate.Header == certified.Certificate.Header:
		bundle = result.SelectShards(shards)
		bundle.Certificate = certified.Certificate
	}
	f.environment.SendParts(node.Ledger(ledger), wire.KindBundle, bundle.EncodeParts()...)
}

// Watermark returns the last settled batch. It starts at 0 and never decreases.
func (f *Feed) Watermark() uint64 { return f.watermark.Batch() }

// ShardBatches returns a copy of the last batch that each shard has.
func (f *Feed) ShardBatches() []uint64 { return f.watermark.ShardBatches() }

// GetResult returns this matcher's own result of batch, or nil if it is not retained.
func (f *Feed) GetResult(batch uint64) *wire.Bundle { return f.results[batch] }
