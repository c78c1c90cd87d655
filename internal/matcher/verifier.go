package matcher

import (
	"encoding/binary"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/admission"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	// minSharedEnvelopes is the chunk size below which verifying the signatures
	// costs less than exchanging a SignatureCheck.
	minSharedEnvelopes = 32
	// checkGenerationSize bounds each of the two generations of one peer's checks.
	checkGenerationSize = 1024
	// latencyDecaySamples is the time constant of verifier.localLatency, in verifications.
	latencyDecaySamples = 32
	// maxLoadAllowance bounds what the local load adds to the wait for checks.
	maxLoadAllowance = time.Second
)

// SignatureCheck is a matcher's statement of which envelopes in a commit chunk
// have an invalid signature. The connection authenticates it.
type SignatureCheck struct {
	Chunk protocol.Hash
	// InvalidIndexes is in increasing order if the sender is correct.
	InvalidIndexes []uint16
}

// Encode returns the canonical bytes of c.
func (c SignatureCheck) Encode() []byte {
	buffer := codec.AppendCount(append([]byte{protocol.FormatVersion}, c.Chunk[:]...), len(c.InvalidIndexes))
	for _, index := range c.InvalidIndexes {
		buffer = binary.BigEndian.AppendUint16(buffer, index)
	}
	return buffer
}

// DecodeSignatureCheck decodes what SignatureCheck.Encode returned.
func DecodeSignatureCheck(data []byte) (SignatureCheck, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(protocol.FormatVersion)
	check := SignatureCheck{Chunk: decoder.Hash()}
	for range decoder.Int(protocol.MaxChunkEnvelopes) {
		check.InvalidIndexes = append(check.InvalidIndexes, decoder.Uint16())
	}
	return check, decoder.Finish()
}

// verifier divides the verification of envelope signatures among the matchers.
//
// A chunk's digest assigns it to f + 1 matchers, which verify it and broadcast a
// SignatureCheck. The others adopt f + 1 identical checks, because one of them
// is from a correct matcher. They verify the chunk themselves after a timeout,
// or at once if an assigned matcher has stopped sending checks. So
// sharing changes the cost of a verdict and never the verdict.
type verifier struct {
	*host
	store *store.Chunks
	// peers is indexed by matcher.
	peers []peerChecks
	// waiting holds the chunks that await checks, oldest first.
	waiting []waitingChunk
	timer   deadlineTimer
	// localLatency is the decaying maximum of the time that a local verification took.
	localLatency time.Duration
}

// peerChecks holds one peer's recent checks by chunk digest.
type peerChecks struct {
	current, previous map[protocol.Hash][]uint16
	lastCheckAt       time.Duration
	// isSilent holds from a whole timeout without any check until the next check.
	isSilent bool
}

func (p *peerChecks) findCheck(chunk protocol.Hash) (invalidIndexes []uint16, exists bool) {
	if invalidIndexes, exists = p.current[chunk]; !exists {
		invalidIndexes, exists = p.previous[chunk]
	}
	return invalidIndexes, exists
}

type waitingChunk struct {
	chunk     *protocol.Chunk
	handle    *chunkHandle
	arrivedAt time.Duration
}

// verifyShared sets handle.checked for a chunk that every matcher is receiving
// from its gateway.
func (v *verifier) verifyShared(chunk *protocol.Chunk, handle *chunkHandle) {
	assigned := v.listAssigned(chunk.Digest)
	isSilent := func(peer int) bool { return v.peers[peer].isSilent || !v.isConnected[peer] }
	switch {
	case len(chunk.Envelopes) < minSharedEnvelopes:
		v.verifyLocally(chunk, handle, false)
	case slices.Contains(assigned, v.index):
		v.verifyLocally(chunk, handle, true)
	case slices.ContainsFunc(assigned, isSilent):
		v.verifyLocally(chunk, handle, false)
	case !v.adoptChecks(chunk, handle):
		v.waiting = append(v.waiting, waitingChunk{chunk, handle, v.Now()})
	}
}

func (v *verifier) listAssigned(chunk protocol.Hash) []int {
	assigned := make([]int, v.network.MaxFaulty()+1)
	for i := range assigned {
		assigned[i] = (int(binary.BigEndian.Uint16(chunk[:])) + i) % len(v.peers)
	}
	return assigned
}

// verifyLocally sets handle.checked without waiting for any peer.
func (v *verifier) verifyLocally(chunk *protocol.Chunk, handle *chunkHandle, shouldBroadcast bool) {
	v.Metrics().AddCounter("verified_signatures", uint64(len(chunk.Envelopes)))
	var checked *admission.CheckedChunk
	startedAt := v.Now()
	v.Run(func() { checked = admission.CheckChunk(v.network, chunk) }, func() {
		v.localLatency = max(v.Now()-startedAt, v.localLatency-v.localLatency/latencyDecaySamples)
		check := SignatureCheck{chunk.Digest, checked.ListInvalidSignatures()}.Encode()
		v.store.PutCheck(chunk.Digest, check)
		if handle.checked = checked; shouldBroadcast {
			v.broadcast(KindSignatureCheck, check)
		}
	})
}

// adoptChecks reports whether f + 1 peers agree on chunk, and if so sets handle.checked.
func (v *verifier) adoptChecks(chunk *protocol.Chunk, handle *chunkHandle) bool {
	var agreed []uint16
	for i, peer := range v.listAssigned(chunk.Digest) {
		invalidIndexes, exists := v.peers[peer].findCheck(chunk.Digest)
		if !exists || (i > 0 && !slices.Equal(invalidIndexes, agreed)) {
			return false
		}
		agreed = invalidIndexes
	}
	v.Metrics().AddCounter("adopted_signatures", uint64(len(chunk.Envelopes)))
	v.store.PutCheck(chunk.Digest, SignatureCheck{chunk.Digest, agreed}.Encode())
	v.applyCheck(chunk, handle, agreed)
	return true
}

// verifyStored sets handle.checked for a chunk that was fetched or read from the disk.
func (v *verifier) verifyStored(chunk *protocol.Chunk, handle *chunkHandle) {
	if check, err := DecodeSignatureCheck(v.store.GetCheck(chunk.Digest)); err == nil {
		v.applyCheck(chunk, handle, check.InvalidIndexes)
	} else {
		v.verifyLocally(chunk, handle, false)
	}
}

func (v *verifier) applyCheck(chunk *protocol.Chunk, handle *chunkHandle, invalidIndexes []uint16) {
	var checked *admission.CheckedChunk
	v.Run(func() { checked = admission.AdoptSignatures(v.network, chunk, invalidIndexes) }, func() { handle.checked = checked })
}

func (v *verifier) handleCheck(from int, payload []byte) error {
	check, err := DecodeSignatureCheck(payload)
	if err != nil {
		return err
	}
	peer := &v.peers[from]
	if peer.current == nil || len(peer.current) == checkGenerationSize {
		peer.previous, peer.current = peer.current, map[protocol.Hash][]uint16{}
	}
	peer.current[check.Chunk], peer.lastCheckAt, peer.isSilent = check.InvalidIndexes, v.Now(), false
	v.waiting = slices.DeleteFunc(v.waiting, func(waiting waitingChunk) bool {
		return waiting.chunk.Digest == check.Chunk && v.adoptChecks(waiting.chunk, waiting.handle)
	})
	return nil
}

// verifyOverdue verifies the chunks whose checks are late or disagree. The timeout
// follows the local load, because under overload the peers are late too, and
// repeating their work would deepen it.
func (v *verifier) verifyOverdue() {
	timeout := v.getRetryInterval()/2 + min(2*v.localLatency, maxLoadAllowance)
	for len(v.waiting) > 0 && v.waiting[0].arrivedAt+timeout <= v.Now() {
		overdue := v.waiting[0]
		v.waiting = slices.Delete(v.waiting, 0, 1)
		for _, peer := range v.listAssigned(overdue.chunk.Digest) {
			if v.peers[peer].lastCheckAt < overdue.arrivedAt {
				v.peers[peer].isSilent = true
			}
		}
		v.verifyLocally(overdue.chunk, overdue.handle, false)
	}
	if len(v.waiting) > 0 {
		v.timer.schedule(v.host, v.waiting[0].arrivedAt+timeout)
	}
}
