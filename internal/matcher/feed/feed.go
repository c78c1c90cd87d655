// Package feed is the matcher's end of settlement. It delivers results to the
// ledger nodes and computes the watermark from their progress.
//
// Each ledger node gets the certificate from f + 1 matchers, and with it its slices
// if they are small. Larger ones come from the one matcher that the node subscribes
// to, as soon as that has cleared the batch, so that their transfer and hashing
// overlap the exchange of signatures. The header precedes them as an offer. A node
// that gets the certificate without an offer fetches the slices from a signer.
//
// A Feed performs no I/O and keeps only recent results, in memory. Older
// batches are settled, and a ledger node gets them from its siblings.
package feed

import (
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// maxAttachedBytes is the size up to which f + 1 copies of slices cost less than a push.
const maxAttachedBytes = 8 << 10

// Feed serves one matcher's results. Call its methods on the event loop.
type Feed struct {
	environment *ledgerrpc.Fragmenter
	network     *protocol.Network
	matcher     int
	watermark   *ledgerrpc.Watermark
	survey      *Survey
	// progress holds each ledger node's latest announcement.
	progress []ledgerrpc.Progress
	// results holds this matcher's own headers and slices, without signatures.
	results      map[uint64]*ledgerrpc.Entry
	certificates map[uint64]*ledgerrpc.Entry
	// certifiedBatch is the highest key of certificates.
	certifiedBatch uint64
	// stateCertificate is the latest shardstate.Certificate, if there is one.
	stateCertificate node.Message
	// nextNoticeTimes holds, by ledger node, the earliest time of the next takeover notice.
	nextNoticeTimes map[int]time.Duration
}

// New returns the Feed of the matcher at index matcher.
func New(environment node.Environment, network *protocol.Network, matcher int) *Feed {
	watermark := ledgerrpc.NewWatermark(network)
	return &Feed{
		environment:  ledgerrpc.NewFragmenter(environment, network.MaxFaulty()),
		network:      network,
		matcher:      matcher,
		watermark:    watermark,
		survey:       newSurvey(environment, network, watermark),
		progress:     make([]ledgerrpc.Progress, len(network.Ledgers)),
		results:      map[uint64]*ledgerrpc.Entry{},
		certificates: map[uint64]*ledgerrpc.Entry{},

		nextNoticeTimes: map[int]time.Duration{},
	}
}

// AddResult retains this matcher's result and pushes it to the subscribers.
// shardSlices is indexed by shard and must not be modified afterwards; tree is
// the Merkle tree under header.SliceRoot.
//
// After a restart, the matcher must add the result and the certificate of every
// batch above the watermark again.
func (f *Feed) AddResult(header protocol.ResultHeader, shardSlices [][]byte, tree *merkle.Tree) {
	result := ledgerrpc.NewEntry(header, shardSlices, tree)
	f.retainEntry(f.results, result)
	f.sendCertificates(header.Batch)
	f.pushResult(result)
}

func (f *Feed) pushResult(result *ledgerrpc.Entry) {
	entries := make([]*ledgerrpc.Entry, len(f.progress))
	var ledgers []int
	for ledger, progress := range f.progress {
		if progress.Subscribed && progress.CertifiedBatch < result.Batch() {
			if entries[ledger] = result.SelectShards(f.watermark.HostedShards(ledger)); entries[ledger].DataBytes() > maxAttachedBytes {
				ledgers = append(ledgers, ledger)
			}
		}
	}
	// A certificate from this matcher has served as the offer.
	if f.certificates[result.Batch()] == nil {
		for _, ledger := range ledgers {
			f.sendEntry(ledger, result.SelectShards(nil))
		}
	}
	// The largest transfer ends last, so it starts first.
	slices.SortStableFunc(ledgers, func(a, b int) int { return entries[b].DataBytes() - entries[a].DataBytes() })
	for _, ledger := range ledgers {
		f.sendEntry(ledger, entries[ledger])
	}
}

// AddCertificate retains a verified certificate, which is sent once the result of
// its batch has been added too. It may be repeated.
func (f *Feed) AddCertificate(certificate protocol.ResultCertificate) {
	if batch := certificate.Header.Batch; f.certificates[batch] == nil {
		f.retainEntry(f.certificates, &ledgerrpc.Entry{Certificate: certificate})
		f.certifiedBatch = max(f.certifiedBatch, batch)
		f.sendCertificates(batch)
	}
}

func (f *Feed) sendCertificates(batch uint64) {
	if f.results[batch] == nil || f.certificates[batch] == nil || !f.survey.IsComplete() {
		return
	}
	for ledger, progress := range f.progress {
		if !f.isCertificateSender(ledger) || progress.DurableBatch >= batch {
			continue
		}
		entry := f.selectCertified(batch, f.watermark.HostedShards(ledger))
		if entry.DataBytes() > maxAttachedBytes {
			entry = f.certificates[batch]
		}
		f.sendEntry(ledger, entry)
	}
}

// AddStateCertificate sends a verified certificate, and retains it for ledger nodes that start later.
func (f *Feed) AddStateCertificate(certificate *shardstate.Certificate) {
	f.stateCertificate = certificate.Message()
	for ledger := range f.progress {
		f.sendStateCertificate(ledger)
	}
}

func (f *Feed) sendStateCertificate(ledger int) {
	if f.stateCertificate.Payload != nil && f.isCertificateSender(ledger) {
		f.environment.Send(node.Ledger(ledger), f.stateCertificate)
	}
}

// isCertificateSender selects, for each ledger node, the matcher it subscribes to
// and f + 1 fixed ones. Any f + 1 include a correct matcher and a signer of the
// fastest quorum.
func (f *Feed) isCertificateSender(ledger int) bool {
	if f.progress[ledger].Incarnation == 0 && len(f.watermark.HostedShards(ledger)) == 0 {
		return false
	}
	matcherCount := len(f.network.Matchers)
	return f.progress[ledger].Subscribed || (f.matcher+matcherCount-ledger%matcherCount)%matcherCount <= f.network.MaxFaulty()
}

// retainEntry stores entry and drops those that are certain to be settled: a
// batch is cut only if it is within MaxUnsettledBatches of the watermark.
func (f *Feed) retainEntry(entries map[uint64]*ledgerrpc.Entry, entry *ledgerrpc.Entry) {
	entries[entry.Batch()] = entry
	maps.DeleteFunc(entries, func(batch uint64, _ *ledgerrpc.Entry) bool {
		return batch < f.network.ComputeProvenSettledBatch(entry.Batch())
	})
}

// HandleMessage handles any message from a ledger node.
func (f *Feed) HandleMessage(from node.ID, message node.Message) {
	if from.Role != node.RoleLedger {
		return
	}
	message, isComplete := f.environment.Reassemble(from, message)
	if !isComplete {
		return
	}
	switch message.Kind {
	case ledgerrpc.KindProgress:
		if progress, err := ledgerrpc.DecodeProgress(message.Payload); err == nil {
			f.handleProgress(from.Index, progress)
			return
		}
	case ledgerrpc.KindFetch:
		if fetch, err := ledgerrpc.DecodeFetch(message.Payload); err == nil {
			f.serveFetch(from.Index, fetch)
			return
		}
	case ledgerrpc.KindPendingKey:
		if pending, err := ledgerrpc.DecodePendingKey(message.Payload); err == nil {
			f.survey.handlePendingKey(from.Index, pending)
			return
		}
	case ledgerrpc.KindEntry:
		if f.survey.handleEntry(from.Index, message.Payload) == nil {
			return
		}
	}
	f.environment.Metrics().AddCounter("invalid_messages", 1)
}

func (f *Feed) handleProgress(ledger int, progress ledgerrpc.Progress) {
	f.progress = append(f.progress, make([]ledgerrpc.Progress, max(0, ledger+1-len(f.progress)))...)
	hasRestarted := progress.Incarnation != f.progress[ledger].Incarnation
	if f.progress[ledger] = progress; hasRestarted {
		f.sendStateCertificate(ledger)
	}
	f.watermark.Update(ledger, progress)
	f.survey.handleProgress(ledger, progress)
	f.sendTakeoverNotices()
}

// Survey returns what the ledger nodes have told this matcher about certified results.
func (f *Feed) Survey() *Survey { return f.survey }

// serveFetch sends only requested slices during the survey. A ledger node takes any other
// certificate for the network's latest, which this matcher does not know yet.
func (f *Feed) serveFetch(ledger int, fetch ledgerrpc.Fetch) {
	if len(fetch.Shards) == 0 {
		fetch.Batch = max(fetch.Batch, f.certifiedBatch)
	}
	if f.certificates[fetch.Batch] == nil {
		return
	}
	if entry := f.selectCertified(fetch.Batch, fetch.Shards); len(entry.Slices) > 0 || f.survey.IsComplete() {
		f.sendEntry(ledger, entry)
	}
}

// selectCertified returns the certificate of batch, with the slices of shards
// unless it contradicts them.
func (f *Feed) selectCertified(batch uint64, shards []int) *ledgerrpc.Entry {
	result, certified := f.results[batch], f.certificates[batch]
	if result == nil || result.Certificate.Header != certified.Certificate.Header {
		return certified
	}
	return &ledgerrpc.Entry{Certificate: certified.Certificate, Slices: result.SelectShards(shards).Slices}
}

func (f *Feed) sendEntry(ledger int, entry *ledgerrpc.Entry) {
	f.environment.SendParts(node.Ledger(ledger), ledgerrpc.KindEntry, entry.EncodeParts()...)
}

// Watermark returns the last settled batch. It starts at 0 and never decreases.
func (f *Feed) Watermark() uint64 { return f.watermark.Batch() }

// ShardBatches returns a copy of the last batch that each shard has.
func (f *Feed) ShardBatches() []uint64 { return f.watermark.ShardBatches() }

// GetResult returns this matcher's own result of batch, or nil if it is not retained.
func (f *Feed) GetResult(batch uint64) *ledgerrpc.Entry { return f.results[batch] }
