// Package fragment sends the messages to and from ledger nodes that exceed node.MaxPayloadBytes.
package fragment

import (
	"bytes"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/bulk"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	fragmentBytes = 1 << 20
	// transferTimeout ends a transfer in which the peer has stopped responding.
	transferTimeout = 2 * time.Second
	// offerLifetime exceeds the time in which a ledger node asks every signer. Without it, matchers that
	// lied at different times would vouch for each other.
	offerLifetime = 2 * transferTimeout
)

// Fragmenter is a node.Environment that can send a message of any length. A slice
// has no size limit, because one batch may close every resting order, and
// settlement cannot pass a batch that cannot be sent.
//
// There is one transfer per peer and direction. Another large message is lost
// meanwhile, as is one of which a fragment is lost.
//
// A lying matcher must not be able to fill the receiver's memory. So a transfer from
// a matcher is refused until f + 1 matchers have recently offered at least its length.
// Nobody vouches for a ledger node's offer, so its transfer takes memory only as fragments arrive.
type Fragmenter struct {
	node.Environment
	maxFaulty          int
	outgoing, incoming map[node.ID]*transfer
	// offers holds each matcher's longest recent offer.
	offers map[node.ID]recentOffer
}

type recentOffer struct {
	totalBytes int
	expiresAt  time.Duration
}

type transfer struct {
	ledgerrpc.TransferOffer
	// An outgoing transfer has the payload in parts, and isSent, which is indexed by fragment.
	parts  [][]byte
	isSent []bool
	// download is set for an incoming transfer.
	download     *bulk.Download
	cancelExpiry func()
}

// copyRange returns the payload from start to end.
func (t *transfer) copyRange(start, end int) []byte {
	data := make([]byte, 0, end-start)
	for _, part := range t.parts {
		if start < len(part) && end > 0 {
			data = append(data, part[max(start, 0):min(end, len(part))]...)
		}
		start, end = start-len(part), end-len(part)
	}
	return data
}

// NewFragmenter wraps environment, in a network where maxFaulty matchers may lie.
func NewFragmenter(environment node.Environment, maxFaulty int) *Fragmenter {
	return &Fragmenter{environment, maxFaulty, map[node.ID]*transfer{}, map[node.ID]*transfer{}, map[node.ID]recentOffer{}}
}

// Send implements node.Environment.
func (f *Fragmenter) Send(to node.ID, message node.Message) {
	if len(message.Payload) <= node.MaxPayloadBytes {
		f.Environment.Send(to, message)
	} else {
		f.SendParts(to, message.Kind, message.Payload)
	}
}

// SendParts sends the concatenation of parts, which must not be modified afterwards.
// It copies at most node.MaxPayloadBytes before it returns.
func (f *Fragmenter) SendParts(to node.ID, kind node.Kind, parts ...[]byte) {
	totalBytes := 0
	for _, part := range parts {
		totalBytes += len(part)
	}
	if totalBytes <= node.MaxPayloadBytes {
		f.Environment.Send(to, node.Message{Kind: kind, Payload: bytes.Join(parts, nil)})
	} else if f.outgoing[to] == nil {
		offer := ledgerrpc.TransferOffer{ID: node.DrawUint64(f), Kind: kind, TotalBytes: totalBytes}
		f.outgoing[to] = &transfer{TransferOffer: offer, parts: parts, isSent: make([]bool, bulk.CountParts(totalBytes, fragmentBytes))}
		f.Environment.Send(to, offer.Message())
		f.recordProgress(f.outgoing, to, false)
	}
}

// IsSendingTo reports whether a message above node.MaxPayloadBytes is being sent to peer.
func (f *Fragmenter) IsSendingTo(peer node.ID) bool { return f.outgoing[peer] != nil }

// sendFragment sends each fragment once, because a correct receiver repeats no request.
func (f *Fragmenter) sendFragment(to node.ID, part bulk.Part) {
	outgoing := f.outgoing[to]
	if outgoing == nil || outgoing.ID != part.ContentID || part.Index >= len(outgoing.isSent) || outgoing.isSent[part.Index] {
		return
	}
	start := part.Index * fragmentBytes
	part.Data, outgoing.isSent[part.Index] = outgoing.copyRange(start, min(start+fragmentBytes, outgoing.TotalBytes)), true
	f.Environment.Send(to, node.Message{Kind: ledgerrpc.KindFragment, Payload: part.Encode()})
	f.recordProgress(f.outgoing, to, !slices.Contains(outgoing.isSent, false))
}

// Reassemble must see every message from a peer that has a Fragmenter. It returns
// the message to handle, or false if message was consumed by a transfer.
func (f *Fragmenter) Reassemble(from node.ID, message node.Message) (whole node.Message, isComplete bool) {
	switch message.Kind {
	case ledgerrpc.KindTransferOffer:
		if offer, err := ledgerrpc.DecodeTransferOffer(message.Payload); err == nil {
			f.receiveOffer(from, offer)
			return node.Message{}, false
		}
	case ledgerrpc.KindFragment:
		if part, err := bulk.DecodePart(message.Payload); err == nil && len(part.Data) > 0 {
			return f.receiveFragment(from, part)
		} else if err == nil {
			f.sendFragment(from, part)
			return node.Message{}, false
		}
	}
	return message, true
}

func (f *Fragmenter) receiveOffer(from node.ID, offer ledgerrpc.TransferOffer) {
	if f.incoming[from] != nil || !f.acceptTransfer(from, offer.TotalBytes) {
		return
	}
	download := bulk.NewDownload(bulk.Config{
		ContentID: offer.ID, TotalBytes: offer.TotalBytes, PartBytes: fragmentBytes, SourceCount: 1, RequestTimeout: transferTimeout,
		IsLengthUntrusted: from.Role == node.RoleLedger,
	})
	download.AddSource(0)
	f.incoming[from] = &transfer{TransferOffer: offer, download: download}
	f.requestFragments(from, download)
}

func (f *Fragmenter) receiveFragment(from node.ID, part bulk.Part) (whole node.Message, isComplete bool) {
	incoming := f.incoming[from]
	if incoming == nil {
		return node.Message{}, false
	}
	// A fragment of the wrong length lets the transfer expire.
	if isNew, _ := incoming.download.AddPart(0, part); isNew {
		f.requestFragments(from, incoming.download)
	}
	return node.Message{Kind: incoming.Kind, Payload: incoming.download.Content()}, incoming.download.MissingCount() == 0
}

func (f *Fragmenter) requestFragments(from node.ID, download *bulk.Download) {
	download.RequestParts(f.Now(), func(_ int, request bulk.Part) {
		f.Environment.Send(from, node.Message{Kind: ledgerrpc.KindFragment, Payload: request.Encode()})
	})
	f.recordProgress(f.incoming, from, download.MissingCount() == 0)
}

// acceptTransfer records an offer, and reports whether it is a ledger node's or a correct matcher has vouched for totalBytes.
func (f *Fragmenter) acceptTransfer(from node.ID, totalBytes int) bool {
	if from.Role != node.RoleMatcher {
		return from.Role == node.RoleLedger
	}
	if previous := f.offers[from]; totalBytes >= previous.totalBytes || f.Now() >= previous.expiresAt {
		f.offers[from] = recentOffer{totalBytes, f.Now() + offerLifetime}
	}
	offerCount, transferCount := 0, 0
	for matcher, offer := range f.offers {
		if offer.totalBytes >= totalBytes && f.Now() < offer.expiresAt {
			offerCount++
		}
		if f.incoming[matcher] != nil {
			transferCount++
		}
	}
	// f + 1 concurrent transfers include one that completes.
	return offerCount > f.maxFaulty && transferCount <= f.maxFaulty
}

// recordProgress removes the transfer with peer, or restarts its timeout.
func (f *Fragmenter) recordProgress(transfers map[node.ID]*transfer, peer node.ID, isComplete bool) {
	if cancel := transfers[peer].cancelExpiry; cancel != nil {
		cancel()
	}
	if isComplete {
		delete(transfers, peer)
	} else {
		transfers[peer].cancelExpiry = f.After(transferTimeout, func() { delete(transfers, peer) })
	}
}
