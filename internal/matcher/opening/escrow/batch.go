package escrow

import (
	"fmt"
	"slices"
	"time"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// phase is the progress of a batch. Every phase but phaseSealed, phaseCollecting and phaseOpened has work running.
type phase uint8

const (
	phaseListing phase = iota
	// phaseSealed lasts until the cut and every earlier close are finalized.
	phaseSealed
	phaseReadingLog
	phaseCollecting
	phaseCombining
	phaseDecrypting
	phaseOpened
)

// batchOpener obtains the keys of one cut and decrypts it.
type batchOpener struct {
	environment node.Environment
	// queue keeps the steps from waiting behind the signatures of the next batch.
	queue     node.Queue
	config    *Config
	masks     *maskExchange
	number    uint64
	cutDigest protocol.Hash
	cut       *verdict.Cut
	// block is the digest of the block that holds the cut. isClosedByBlock is set if no later block is needed for an earlier close.
	block           protocol.Hash
	isClosedByBlock bool
	// admitted is nil in phaseListing.
	admitted   *admittedEnvelopes
	isEmpty    bool
	phase      phase
	releasedAt time.Duration

	shares, keys vectorSet
	// encrypted holds the peers' parts whose key is not unwrapped yet.
	encrypted []receivedPart
	// own is nil until this matcher's vector is assembled.
	own *ownVector
	// needsOwnShares is cleared when the assembly starts.
	needsOwnShares bool
	// hasSentShares covers the encrypted vector too. hasReleasedShares is set once a request gets the plain one.
	hasSentShares, hasReleasedShares bool
	requestAt                        time.Duration
	requestCount                     int
}

// newBatchOpener starts to list the admitted envelopes of cut.
func newBatchOpener(environment node.Environment, config *Config, masks *maskExchange, cut *verdict.Cut, position ordering.Position) *batchOpener {
	b := &batchOpener{
		environment: environment, queue: environment.NewQueue(), config: config, masks: masks,
		block: position.BlockID.Digest, isClosedByBlock: position.State.ClosedBatch >= cut.Header.Batch,
		number: cut.Header.Batch, cutDigest: cut.Header.Digest(config.Network), cut: cut, phase: phaseListing,
	}
	var admitted *admittedEnvelopes
	b.queue.Run(func() { admitted = listAdmitted(cut) }, func() {
		b.admitted, b.phase, b.needsOwnShares = admitted, phaseSealed, admitted.count > 0
		b.shares, b.keys = newVectorSet(admitted.count), newVectorSet(admitted.count)
	})
	environment.Run(cut.AllocateInput, nil)
	return b
}

// release ends phaseSealed. The first request for missing vectors follows after requestDelay.
func (b *batchOpener) release(requestDelay time.Duration) {
	b.releasedAt, b.requestAt = b.environment.Now(), b.environment.Now()+requestDelay
	if b.admitted.count == 0 {
		b.isEmpty = true
		// The empty record tells the archiver that no keys have been lost.
		b.startDecryption(nil)
		b.config.KeyLog.Put(&store.BatchKeys{Batch: b.number, Cut: b.cutDigest})
		return
	}
	b.phase = phaseReadingLog
	b.config.KeyLog.Read(b.number, func(logged *store.BatchKeys) {
		if b.phase = phaseCollecting; logged != nil && logged.Cut == b.cutDigest && len(logged.Keys) == b.keys.byteCount {
			b.startDecryption(logged.Keys)
		}
	})
}

// isFinished reports whether b is open, and has released its shares if there are any.
func (b *batchOpener) isFinished() bool {
	return b.phase == phaseOpened && (b.hasReleasedShares || b.isEmpty)
}

// addPart must be called after release.
func (b *batchOpener) addPart(part receivedPart) error {
	switch {
	case part.Key != nil && part.Block != b.block:
		return nil // Its sender has voted for an abandoned proposal.
	case part.Cut != b.cutDigest:
		return fmt.Errorf("vector of batch %d is for cut %s, expected %s", b.number, part.Cut, b.cutDigest)
	case b.phase >= phaseDecrypting:
		return nil
	case part.Key == nil:
		return b.addReadablePart(part)
	}
	part.unwrappedKey = b.masks.unwrapKey(&part, b.config.Network.Quorum())
	if part.unwrappedKey != nil {
		return b.addReadablePart(part)
	}
	isRepeated := func(other receivedPart) bool {
		return other.sender == part.sender && other.kind == part.kind && other.Index == part.Index
	}
	if int(part.Index)*partBytes < b.shares.byteCount && !slices.ContainsFunc(b.encrypted, isRepeated) {
		b.encrypted = append(b.encrypted, part)
	}
	return nil
}

func (b *batchOpener) addReadablePart(part receivedPart) error {
	switch part.kind {
	case peers.KindShareDigest:
		return b.shares.addDigest(part)
	case peers.KindShares:
		return b.shares.addPart(part)
	default:
		return b.keys.addPart(part)
	}
}

// addParts is addPart for parts whose handlers have returned.
func (b *batchOpener) addParts(parts []receivedPart) {
	for _, part := range parts {
		if err := b.addPart(part); err != nil {
			node.RejectMessage(b.environment, node.Matcher(part.sender), err)
		}
	}
}

// unwrapKeys must follow the arrival of masks.
func (b *batchOpener) unwrapKeys() {
	encrypted := b.encrypted
	b.encrypted = nil
	b.addParts(encrypted)
}

// startTrial tries the new subsets of vectors, if there are any.
func (b *batchOpener) startTrial() {
	maxFaulty := b.config.Network.MaxFaulty()
	if b.phase != phaseCollecting || (!b.shares.hasUntriedSubset(2*maxFaulty+1) && !b.shares.hasUntriedDigests(maxFaulty) && !b.keys.hasUntriedSubset(maxFaulty+1)) {
		return
	}
	b.phase = phaseCombining
	shareTrial, keyTrial := b.shares.takeTrial(), b.keys.takeTrial()
	var keys crypto.Vector
	b.queue.Run(func() {
		if keys = keyTrial.findAgreedKeys(maxFaulty); keys == nil {
			keys = shareTrial.combineShares(maxFaulty)
		}
		if keys == nil {
			keys = shareTrial.combineWithDigests(maxFaulty)
		}
	}, func() {
		if keys == nil {
			b.environment.Metrics().AddCounter("inconsistent_vectors", 1)
			b.phase = phaseCollecting
			return
		}
		node.ObserveSince(b.environment, "accept_keys", b.releasedAt)
		b.startDecryption(keys)
		b.config.KeyLog.Put(&store.BatchKeys{Batch: b.number, Cut: b.cutDigest, Keys: keys})
	})
}

func (b *batchOpener) startDecryption(keys crypto.Vector) {
	b.phase, b.shares, b.keys, b.encrypted = phaseDecrypting, vectorSet{}, vectorSet{}, nil
	admitted, startedAt := b.admitted, b.environment.Now()
	b.queue.Run(func() { admitted.decryptBodies(b.config.Network, keys) }, func() {
		node.ObserveSince(b.environment, "decrypt", startedAt)
		b.phase = phaseOpened
	})
}

// requestOverdue asks every peer for its vectors if they are overdue. b must be in phaseCollecting.
func (b *batchOpener) requestOverdue() {
	if b.environment.Now() < b.requestAt {
		return
	}
	for matcher := range b.config.Network.Matchers {
		b.requestVectors(matcher)
	}
	b.requestAt = b.environment.Now() + b.config.Peers.ComputeRetryDelay(b.config.Network, b.requestCount)
	b.requestCount++
}

func (b *batchOpener) requestVectors(matcher int) {
	if b.phase == phaseCollecting && b.config.Peers.IsConnected(matcher) {
		b.sendRequest(matcher, vectorRequest{b.number, b.shares.lacksVector(matcher), b.keys.lacksVector(matcher)})
	}
}

// sendRequest expects the vectors that request asks for.
func (b *batchOpener) sendRequest(matcher int, request vectorRequest) {
	if request.needsShares {
		expectVector(b.environment, matcher, peers.KindShares, b.admitted.count)
	}
	if request.needsKeys {
		expectVector(b.environment, matcher, peers.KindEnvelopeKeys, b.admitted.count)
	}
	b.config.Peers.Send(matcher, peers.KindVectorRequest, request.encode())
}
