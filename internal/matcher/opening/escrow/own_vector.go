package escrow

import (
	"fmt"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
)

// ownVector is this matcher's shares of one cut.
type ownVector struct {
	parts []VectorPart
	// messages holds the encoded digest, if the vector has several parts, and then each part.
	messages    []node.Message
	isEncrypted bool
}

// startOwnShares assembles this matcher's vector, if it holds the keys of every epoch in the cut.
// It encrypts the vector if the cut is not finalized yet, and the finalization of its block permits the release.
func (b *batchOpener) startOwnShares(isFinalized bool) {
	if !b.needsOwnShares {
		return
	}
	keyrings := b.config.listKeyrings(b.admitted.epochs)
	if len(keyrings) < len(b.admitted.epochs) {
		return
	}
	b.needsOwnShares = false
	chunks, admitted := make([]*chunkShares, len(b.cut.Chunks)), b.admitted
	for i, chunk := range b.cut.Chunks {
		chunks[i] = ensureChunkShares(chunk)
	}
	var key crypto.Key
	var wrapped crypto.WrappedKey
	if !isFinalized && b.isClosedByBlock {
		key, wrapped = b.masks.wrapKey(b.block, b.config.Network.Quorum())
	}
	own := &ownVector{isEncrypted: wrapped != nil}
	addMessage := func(kind node.Kind, part VectorPart) {
		if own.isEncrypted {
			part.Key, part.Block, part.Data = wrapped, b.block, part.ApplyKey(key, kind)
		}
		own.messages = append(own.messages, node.Message{Kind: kind, Payload: part.Encode()})
	}
	b.queue.Run(func() {
		shares := admitted.assembleShares(b.config.Network, keyrings, chunks)
		own.parts = splitVector(b.number, b.cutDigest, shares)
		if len(own.parts) > 1 {
			addMessage(peers.KindShareDigest, VectorPart{Batch: b.number, Cut: b.cutDigest, Data: HashVector(shares).Append(nil)})
		}
		for _, part := range own.parts {
			addMessage(peers.KindShares, part)
		}
	}, func() { b.own = own })
}

// sendOwnShares sends this matcher's vector once: at once if it is encrypted, and otherwise after release. Nothing else sends a share earlier.
func (b *batchOpener) sendOwnShares() {
	if b.own == nil || b.hasReleasedShares {
		return
	}
	isReleased := b.phase > phaseSealed
	if !b.hasSentShares && (isReleased || b.own.isEncrypted) {
		b.hasSentShares = true
		b.broadcastOwnVector()
	}
	if !isReleased {
		return
	}
	b.hasReleasedShares = true
	for _, part := range b.own.parts {
		if err := b.addPart(receivedPart{VectorPart: part, sender: b.config.Peers.Index(), kind: peers.KindShares}); err != nil {
			b.environment.Fail(fmt.Errorf("own shares: %w", err))
		}
	}
}

func (b *batchOpener) broadcastOwnVector() {
	receivers := b.listShareReceivers()
	for _, message := range b.own.messages {
		if message.Kind == peers.KindShareDigest {
			b.config.Peers.Broadcast(message.Kind, message.Payload)
			continue
		}
		for _, matcher := range receivers {
			b.config.Peers.Send(matcher, message.Kind, message.Payload)
		}
	}
	b.own.messages = nil
}

// listShareReceivers returns every peer, unless this matcher sends a digest. Then it returns the next 2f connected
// matchers. Whichever f are slow or faulty, each matcher thus has f + 1 correct vectors with its own.
func (b *batchOpener) listShareReceivers() (receivers []int) {
	matcherCount, isDigested := len(b.config.Network.Matchers), len(b.own.parts) > 1
	for offset := 1; offset < matcherCount; offset++ {
		matcher := (b.config.Peers.Index() + offset) % matcherCount
		if !isDigested || b.config.Peers.IsConnected(matcher) && len(receivers) < 2*b.config.Network.MaxFaulty() {
			receivers = append(receivers, matcher)
		}
	}
	return receivers
}
