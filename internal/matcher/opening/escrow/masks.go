package escrow

import (
	"encoding/binary"
	"maps"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Masks is what a matcher sends once it has voted to finalize a block with an escrow cut, or knows that it is finalized.
type Masks struct {
	Batch uint64
	// Block is the digest of that block.
	Block protocol.Hash
	// Seed gives the sender's later masks for the receiver, and is disclosed to no other matcher.
	Seed crypto.MaskSeed
	// ByMatcher holds the sender's mask for each matcher's key.
	ByMatcher []crypto.Key
}

// Encode returns the canonical bytes of m.
func (m Masks) Encode() []byte {
	buffer := append(m.Block.Append(binary.BigEndian.AppendUint64([]byte{messageVersion}, m.Batch)), m.Seed[:]...)
	return codec.AppendList(buffer, m.ByMatcher, appendKey)
}

// DecodeMasks decodes what Masks.Encode returned.
func DecodeMasks(data []byte) (Masks, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(messageVersion)
	masks := Masks{decoder.Uint64(), decoder.Hash(), crypto.MaskSeed(decoder.Hash()), codec.ReadBoundedList(decoder, crypto.MaxMatchers, readKey)}
	return masks, decoder.Finish()
}

// maskExchange sends this matcher's masks, and keeps the masks and seeds of its peers. Its slices are indexed by matcher.
type maskExchange struct {
	environment node.Environment
	peers       *peers.Group
	// ownSeeds holds the seeds of this matcher's masks, or nil before their first use. peerSeeds holds those that the peers have sent.
	ownSeeds, peerSeeds []*crypto.MaskSeed
	// received holds each matcher's last masks of a batch, this one's included.
	received map[uint64][]*Masks
}

func newMaskExchange(environment node.Environment, group *peers.Group, matcherCount int) *maskExchange {
	return &maskExchange{environment, group, make([]*crypto.MaskSeed, matcherCount), make([]*crypto.MaskSeed, matcherCount), map[uint64][]*Masks{}}
}

func (e *maskExchange) ensureOwnSeed(matcher int) *crypto.MaskSeed {
	if e.ownSeeds[matcher] == nil {
		e.ownSeeds[matcher] = new(crypto.MaskSeed)
		e.environment.FillRandom(e.ownSeeds[matcher][:])
	}
	return e.ownSeeds[matcher]
}

// resetPeer must follow each change of the link to matcher, after which another process or key may be at its end.
func (e *maskExchange) resetPeer(matcher int) { e.ownSeeds[matcher], e.peerSeeds[matcher] = nil, nil }

// sendMasks does nothing if the last masks of batch were those of block.
func (e *maskExchange) sendMasks(batch uint64, block protocol.Hash) {
	if sent := e.received[batch]; sent != nil && sent[e.peers.Index()] != nil && sent[e.peers.Index()].Block == block {
		return
	}
	masks := Masks{Batch: batch, Block: block}
	for matcher := range e.ownSeeds {
		masks.ByMatcher = append(masks.ByMatcher, e.ensureOwnSeed(matcher).DeriveMask(block))
	}
	e.addMasks(e.peers.Index(), masks)
	for matcher, seed := range e.ownSeeds {
		if matcher == e.peers.Index() {
			continue
		}
		masks.Seed = *seed
		e.peers.Send(matcher, peers.KindMasks, masks.Encode())
		// A suspended peer counts as disconnected, and another key can take its link unnoticed.
		if !e.peers.IsConnected(matcher) {
			e.resetPeer(matcher)
		}
	}
}

func (e *maskExchange) addMasks(sender int, masks Masks) {
	if e.received[masks.Batch] == nil {
		e.received[masks.Batch] = make([]*Masks, len(e.ownSeeds))
	}
	e.received[masks.Batch][sender] = &masks
}

// removeBatches discards the masks up to lastBatch.
func (e *maskExchange) removeBatches(lastBatch uint64) {
	maps.DeleteFunc(e.received, func(batch uint64, _ []*Masks) bool { return batch <= lastBatch })
}

// wrapKey returns this matcher's key of block. The result is nil unless a quorum of connected matchers can unwrap it.
func (e *maskExchange) wrapKey(block protocol.Hash, quorum int) (crypto.Key, crypto.WrappedKey) {
	seeds, seedCount := make([]*crypto.MaskSeed, len(e.peerSeeds)), 1
	for matcher, seed := range e.peerSeeds {
		if seed != nil && e.peers.IsConnected(matcher) {
			seeds[matcher] = seed
			seedCount++
		}
	}
	if seedCount < quorum {
		return crypto.Key{}, nil
	}
	ownSeed := e.ensureOwnSeed(e.peers.Index())
	seeds[e.peers.Index()] = ownSeed
	return crypto.WrapKey(ownSeed, seeds, block, quorum)
}

// unwrapKey returns the key of an encrypted part, or nil while too few of the masks have arrived.
func (e *maskExchange) unwrapKey(part *receivedPart, quorum int) *crypto.Key {
	masks := make([]*crypto.Key, len(e.ownSeeds))
	for matcher, received := range e.received[part.Batch] {
		if received != nil && received.Block == part.Block {
			masks[matcher] = &received.ByMatcher[part.sender]
		}
	}
	key, isUnwrapped := part.Key.Unwrap(masks, quorum)
	if !isUnwrapped {
		return nil
	}
	return &key
}
