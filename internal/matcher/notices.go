package matcher

import (
	"slices"
	"sort"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// retainedNoticeBatches is the number of batches whose notices can be sent again.
const retainedNoticeBatches = 64

// notifier sends the cut notices to the gateways.
type notifier struct {
	environment node.Environment
	network     *protocol.Network
	// retained is in increasing batch order.
	retained []batchNotices
}

type batchNotices struct {
	batch uint64
	// encoded is indexed by gateway.
	encoded [][]byte
}

func (n *notifier) sendNotices(cut *verdict.Cut, signatures protocol.Signatures) {
	notices := batchNotices{cut.Header.Batch, make([][]byte, n.network.GatewayCountAt(cut.Header.Batch))}
	for gateway := range notices.encoded {
		notices.encoded[gateway] = cut.BuildNotice(gateway, signatures).Append(nil)
		n.sendNotice(notices, gateway)
	}
	n.retained = slices.Insert(n.retained, n.findBatch(notices.batch), notices)
	n.retained = slices.Delete(n.retained, 0, max(0, len(n.retained)-retainedNoticeBatches))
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
