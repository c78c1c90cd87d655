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

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/fragment"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// maxAttachedBytes is the size up to which f + 1 copies of slices cost less than a push.
const maxAttachedBytes = 8 << 10

// Feed serves one matcher's results. Call its methods on the event loop.
type Feed struct {
	environment *fragment.Fragmenter
	network     *protocol.Network
	matcher     int
	watermark   *ledgerrpc.Watermark
	survey      *Survey
	// results holds this matcher's own headers and slices, without signatures.
	results      map[uint64]*ledgerrpc.Entry
	certificates map[uint64]*ledgerrpc.Entry
	// certifiedBatch is the highest key of certificates.
	certifiedBatch uint64
	// resultBatch is the highest key of results.
	resultBatch uint64
	// stateCertificate is the latest shardstate.Certificate, if there is one.
	stateCertificate node.Message
}

// New returns the Feed of the matcher at index matcher.
func New(environment node.Environment, network *protocol.Network, matcher int) *Feed {
	watermark := ledgerrpc.NewWatermark(network)
	return &Feed{
		environment:  fragment.NewFragmenter(environment, network.MaxFaulty()),
		network:      network,
		matcher:      matcher,
		watermark:    watermark,
		survey:       newSurvey(environment, network, watermark),
		results:      map[uint64]*ledgerrpc.Entry{},
		certificates: map[uint64]*ledgerrpc.Entry{},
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
	f.resultBatch = max(f.resultBatch, header.Batch)
	f.sendCertificates(header.Batch)
	f.pushResult(result)
}

func (f *Feed) pushResult(result *ledgerrpc.Entry) {
	entries := map[node.ID]*ledgerrpc.Entry{}
	var replicas []node.ID
	for _, replica := range f.watermark.ListReplicas() {
		progress := f.watermark.GetAnnouncement(replica)
		if progress == nil || !progress.Subscribed || progress.CertifiedBatch >= result.Batch() {
			continue
		}
		entries[replica] = result.SelectShards(progress.Shards)
		if entries[replica].DataBytes() > maxAttachedBytes {
			replicas = append(replicas, replica)
		}
	}
	// A certificate from this matcher has served as the offer.
	if f.certificates[result.Batch()] == nil {
		for _, replica := range replicas {
			f.sendEntry(replica, result.SelectShards(nil))
		}
	}
	// The largest transfer ends last, so it starts first.
	slices.SortStableFunc(replicas, func(a, b node.ID) int { return entries[b].DataBytes() - entries[a].DataBytes() })
	for _, replica := range replicas {
		f.sendEntry(replica, entries[replica])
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
	if f.results[batch] == nil || f.certificates[batch] == nil || !f.isRecent(batch) {
		return
	}
	for _, replica := range f.watermark.ListReplicas() {
		progress := f.watermark.GetAnnouncement(replica)
		if !f.isCertificateSender(replica) || progress != nil && progress.DurableBatch >= batch {
			continue
		}
		entry := f.selectCertified(batch, f.watermark.ListHostedShards(replica))
		if entry.DataBytes() > maxAttachedBytes {
			entry = f.certificates[batch]
		}
		f.sendEntry(replica, entry)
	}
}

// AddStateCertificate sends a verified certificate, and retains it for ledger nodes that start later.
func (f *Feed) AddStateCertificate(certificate *shardstate.Certificate) {
	f.stateCertificate = certificate.Message()
	for _, replica := range f.watermark.ListReplicas() {
		f.sendStateCertificate(replica)
	}
}

func (f *Feed) sendStateCertificate(replica node.ID) {
	if f.stateCertificate.Payload != nil && f.isCertificateSender(replica) {
		f.environment.Send(replica, f.stateCertificate)
	}
}

// isCertificateSender selects, for each ledger node, the matcher it subscribes to
// and f + 1 fixed ones. Any f + 1 include a correct matcher and a signer of the
// fastest quorum.
func (f *Feed) isCertificateSender(replica node.ID) bool {
	progress, matcherCount := f.watermark.GetAnnouncement(replica), len(f.network.Matchers)
	return progress != nil && progress.Subscribed || (f.matcher+matcherCount-replica.Index%matcherCount)%matcherCount <= f.network.MaxFaulty()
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
			f.handleProgress(from, progress)
			return
		}
	case ledgerrpc.KindFetch:
		if fetch, err := ledgerrpc.DecodeFetch(message.Payload); err == nil {
			f.serveFetch(from, fetch)
			return
		}
	case ledgerrpc.KindEntry:
		if f.survey.handleEntry(from, message.Payload) == nil {
			return
		}
	}
	f.environment.Metrics().AddCounter("invalid_messages", 1)
}

func (f *Feed) handleProgress(replica node.ID, progress ledgerrpc.Progress) {
	previous := f.watermark.GetAnnouncement(replica)
	f.watermark.Update(replica, progress)
	if previous == nil || previous.Incarnation != progress.Incarnation {
		f.sendStateCertificate(replica)
	}
	f.survey.handleProgress(replica, progress)
}

// HandleDisconnection forgets what replica has announced.
func (f *Feed) HandleDisconnection(replica node.ID) { f.watermark.Remove(replica) }

// ListShardVoters returns the read-only voters of each shard in the last settled batch.
func (f *Feed) ListShardVoters() [][]node.ID {
	return f.network.GetConfiguration(f.watermark.Voters().Current).Replicas
}

// Survey returns what the ledger nodes have told this matcher about certified results.
func (f *Feed) Survey() *Survey { return f.survey }

// isRecent reports whether batch is within MaxUnsettledBatches of every batch that this matcher may have signed, also before a rollback.
// A ledger node takes that for granted of each certificate that comes without requested slices.
func (f *Feed) isRecent(batch uint64) bool {
	return f.survey.IsComplete() && batch >= f.network.ComputeProvenSettledBatch(max(f.resultBatch, f.survey.CertifiedBatch()))
}

func (f *Feed) serveFetch(replica node.ID, fetch ledgerrpc.Fetch) {
	if len(fetch.Shards) == 0 {
		fetch.Batch = max(fetch.Batch, f.certifiedBatch)
	}
	if f.certificates[fetch.Batch] == nil {
		return
	}
	if entry := f.selectCertified(fetch.Batch, fetch.Shards); len(entry.Slices) > 0 || f.isRecent(fetch.Batch) {
		f.sendEntry(replica, entry)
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

func (f *Feed) sendEntry(replica node.ID, entry *ledgerrpc.Entry) {
	f.environment.SendParts(replica, ledgerrpc.KindEntry, entry.EncodeParts()...)
}

// Watermark returns the last settled batch. It starts at 0 and never decreases.
func (f *Feed) Watermark() uint64 { return f.watermark.Batch() }

// EstimateSettledBatch returns the last certified batch, unless the announcements show that the ledger is further behind.
// It follows each batch, whereas Watermark rises in steps.
func (f *Feed) EstimateSettledBatch() uint64 {
	watermark := f.Watermark()
	return max(watermark, min(f.certifiedBatch, watermark+ledgerrpc.ComputeAnnouncementInterval(f.network.ParametersAt(watermark))))
}

// ShardBatches returns a copy of the last batch that each shard has.
func (f *Feed) ShardBatches() []uint64 { return f.watermark.ShardBatches() }

// GetResult returns this matcher's own result of batch, or nil if it is not retained.
func (f *Feed) GetResult(batch uint64) *ledgerrpc.Entry { return f.results[batch] }
