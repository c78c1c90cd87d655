package matcher

import (
	"slices"
	"sort"
	"sync"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// retainedLeavesBatches is the number of batches whose protocol.CutLeaves can be requested.
const retainedLeavesBatches = 2

// notifier sends the cut notices to the gateways.
type notifier struct {
	environment node.Environment
	network     *protocol.Network
	// retained is in increasing batch order.
	retained   []batchNotices
	admissions admissionsServer
}

type batchNotices struct {
	batch uint64
	// encoded is indexed by gateway.
	encoded [][]byte
	// encodeLeaves is indexed by gateway, and nil for an older batch.
	encodeLeaves []func() []byte
}

func (n *notifier) sendNotices(cut *verdict.Cut, signatures protocol.Signatures) {
	notices := batchNotices{batch: cut.Header.Batch, encoded: make([][]byte, n.network.GatewayCountAt(cut.Header.Batch))}
	chunks := cut.Chunks
	for gateway := range notices.encoded {
		notice := cut.BuildNotice(gateway, signatures)
		notices.encoded[gateway] = notice.Append(nil)
		n.sendNotice(notices, gateway)
		key := protocol.CutLeavesKey{Batch: notices.batch, Gateway: uint16(gateway)}
		notices.encodeLeaves = append(notices.encodeLeaves, newLeavesEncoder(key, chunks[:notice.Cut.ChunkCount], notices.encoded[gateway]))
		chunks = chunks[notice.Cut.ChunkCount:]
	}
	n.retained = slices.Insert(n.retained, n.findBatch(notices.batch), notices)
	n.retained = slices.Delete(n.retained, 0, max(0, len(n.retained)-protocol.RetainedNoticeBatches))
	for i := range len(n.retained) - retainedLeavesBatches {
		n.retained[i].encodeLeaves = nil
	}
}

func newLeavesEncoder(key protocol.CutLeavesKey, chunks []*verdict.CheckedChunk, notice []byte) func() []byte {
	return sync.OnceValue(func() []byte {
		var envelopeIDs []protocol.Hash
		for _, chunk := range chunks {
			envelopeIDs = append(envelopeIDs, chunk.Digests...)
		}
		return protocol.EncodeCutLeaves(key, envelopeIDs, notice)
	})
}

func (n *notifier) handleLeavesRequest(gateway int, payload []byte) error {
	decoder := codec.NewDecoder(payload)
	key := protocol.ReadCutLeavesKey(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	if index := n.findBatch(key.Batch); index < len(n.retained) && n.retained[index].batch == key.Batch && int(key.Gateway) < len(n.retained[index].encodeLeaves) {
		n.environment.Send(node.Gateway(gateway), node.Message{Kind: node.KindCutLeaves, Payload: n.retained[index].encodeLeaves[key.Gateway]()})
	}
	return nil
}

// findBatch returns the index of the first retained batch at or above batch.
func (n *notifier) findBatch(batch uint64) int {
	return sort.Search(len(n.retained), func(i int) bool { return n.retained[i].batch >= batch })
}

func (n *notifier) sendNotice(notices batchNotices, gateway int) {
	if gateway < len(notices.encoded) {
		n.environment.Send(node.Gateway(gateway), node.Message{Kind: node.KindCutNotice, Payload: notices.encoded[gateway]})
	}
}

func (n *notifier) resendNotices(gateway int, firstBatch uint64) {
	for _, notices := range n.retained[n.findBatch(firstBatch):] {
		n.sendNotice(notices, gateway)
	}
}

func (n *notifier) handleRequest(gateway int, payload []byte) error {
	decoder := codec.NewDecoder(payload)
	firstBatch := decoder.Uint64()
	if err := decoder.Finish(); err != nil {
		return err
	}
	n.resendNotices(gateway, firstBatch)
	return nil
}
