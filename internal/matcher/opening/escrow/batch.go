package escrow

import (
	"errors"
	"fmt"
	"time"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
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
	number    uint64
	cutDigest protocol.Hash
	cut       *verdict.Cut
	// admitted is nil in phaseListing.
	admitted   *admittedEnvelopes
	phase      phase
	releasedAt time.Duration

	shares, keys vectorSet
	// ownShares holds the encoded parts of this matcher's vector, once they are assembled.
	ownShares [][]byte
	// ownDigest is the encoded digest of that vector, or nil if every peer gets the vector.
	ownDigest []byte
	// needsOwnShares is cleared when the assembly starts.
	needsOwnShares, hasSentShares bool
	requestAt                     time.Duration
	requestCount                  int
	hasRequestedOmitted           bool
}

// newBatchOpener starts to list the admitted envelopes of cut.
func newBatchOpener(environment node.Environment, config *Config, cut *verdict.Cut) *batchOpener {
	b := &batchOpener{
		environment: environment, queue: environment.NewQueue(), config: config,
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

// startOwnShares assembles this matcher's vector, if it holds the keys of every epoch in the cut.
func (b *batchOpener) startOwnShares() {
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
	var messages [][]byte
	var digestMessage []byte
	isDigested := admitted.count > partEnvelopes && b.config.Network.RulesAt(b.number) >= protocol.Rules3
	b.queue.Run(func() {
		shares := admitted.assembleShares(b.config.Network, keyrings, chunks)
		messages = encodeVector(b.number, b.cutDigest, shares)
		if isDigested {
			digestMessage = VectorPart{Batch: b.number, Cut: b.cutDigest, Data: HashVector(shares).Append(nil)}.Encode()
		}
	}, func() { b.ownShares, b.ownDigest = messages, digestMessage })
}

// release ends phaseSealed. The first request for missing vectors follows after requestDelay.
func (b *batchOpener) release(requestDelay time.Duration) {
	b.releasedAt, b.requestAt = b.environment.Now(), b.environment.Now()+requestDelay
	if b.admitted.count == 0 {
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

// sendOwnShares releases this matcher's vector, once. Nothing else sends a share before it has.
func (b *batchOpener) sendOwnShares(wholeVectorEnds []uint64) {
	if b.phase <= phaseSealed || b.ownShares == nil || b.hasSentShares {
		return
	}
	b.hasSentShares = true
	if b.ownDigest != nil {
		b.config.Peers.Broadcast(peers.KindShareDigest, b.ownDigest)
	}
	receivers := b.listShareReceivers(wholeVectorEnds)
	for _, message := range b.ownShares {
		for _, matcher := range receivers {
			b.config.Peers.Send(matcher, peers.KindShares, message)
		}
		part, err := DecodeVectorPart(message)
		if err := errors.Join(err, b.addPart(receivedPart{part, b.config.Peers.Index(), peers.KindShares})); err != nil {
			b.environment.Fail(fmt.Errorf("own shares: %w", err))
		}
	}
}

// listShareReceivers returns every peer, unless this matcher sends a digest. Then it returns
// the next f + 1 connected matchers, and those whose element of wholeVectorEnds is above the batch.
func (b *batchOpener) listShareReceivers(wholeVectorEnds []uint64) (receivers []int) {
	matcherCount, successorCount := len(b.config.Network.Matchers), 0
	for offset := 1; offset < matcherCount; offset++ {
		matcher := (b.config.Peers.Index() + offset) % matcherCount
		isSuccessor := b.config.Peers.IsConnected(matcher) && successorCount <= b.config.Network.MaxFaulty()
		if isSuccessor {
			successorCount++
		}
		if b.ownDigest == nil || isSuccessor || b.number < wholeVectorEnds[matcher] {
			receivers = append(receivers, matcher)
		}
	}
	return receivers
}

// addPart must be called after release.
func (b *batchOpener) addPart(part receivedPart) error {
	switch {
	case part.Cut != b.cutDigest:
		return fmt.Errorf("vector of batch %d is for cut %s, expected %s", b.number, part.Cut, b.cutDigest)
	case b.phase >= phaseDecrypting:
		return nil
	case part.kind == peers.KindShareDigest:
		return b.shares.addDigest(part.sender, part.VectorPart)
	case part.kind == peers.KindShares:
		return b.shares.addPart(part.sender, part.VectorPart)
	}
	return b.keys.addPart(part.sender, part.VectorPart)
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
			b.requestOmittedShares()
			return
		}
		node.ObserveSince(b.environment, "accept_keys", b.releasedAt)
		b.startDecryption(keys)
		b.config.KeyLog.Put(&store.BatchKeys{Batch: b.number, Cut: b.cutDigest, Keys: keys})
	})
}

func (b *batchOpener) startDecryption(keys crypto.Vector) {
	b.phase, b.shares, b.keys = phaseDecrypting, vectorSet{}, vectorSet{}
	admitted, startedAt := b.admitted, b.environment.Now()
	b.queue.Run(func() { admitted.decryptBodies(b.config.Network, keys) }, func() {
		node.ObserveSince(b.environment, "decrypt", startedAt)
		b.phase = phaseOpened
	})
}

// requestOmittedShares asks, once, for the vectors that their senders may have replaced by a digest.
func (b *batchOpener) requestOmittedShares() {
	if b.hasRequestedOmitted || len(b.shares.digests) == 0 {
		return
	}
	b.hasRequestedOmitted = true
	for matcher := range b.config.Network.Matchers {
		if b.shares.bySender[matcher] == nil && b.config.Peers.IsConnected(matcher) {
			b.sendRequest(matcher, vectorRequest{batch: b.number, needsShares: true})
		}
	}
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
