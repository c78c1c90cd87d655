package chunks

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	signatureCheckVersion = 1
	// An encoded SignatureCheck has at most checkPrefixBytes, and checkIndexBytes per invalid signature.
	checkPrefixBytes = 1 + codec.HashBytes + binary.MaxVarintLen16
	checkIndexBytes  = 2
)

const (
	// MinSharedEnvelopes is the chunk size below which verifying the signatures
	// costs less than exchanging a SignatureCheck.
	MinSharedEnvelopes = 32
	// checkGenerationSize bounds each of the two generations of one peer's checks.
	checkGenerationSize = 2048
	// maxMissCount is how many of its last eight checks a peer may miss. A correct one misses those
	// that it assigns differently, because other matchers are available to it.
	maxMissCount = 3
	// latencyDecaySamples is the time constant of Verifier.localLatency, in verifications.
	latencyDecaySamples = 32
	// maxLoadAllowance bounds what the local load adds to the wait for checks.
	maxLoadAllowance = time.Second
	// proposedTimeoutDivisor divides the view timeout to give the least wait for the checks of a proposed chunk.
	proposedTimeoutDivisor = 20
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
	buffer := codec.AppendCount(append([]byte{signatureCheckVersion}, c.Chunk[:]...), len(c.InvalidIndexes))
	for _, index := range c.InvalidIndexes {
		buffer = binary.BigEndian.AppendUint16(buffer, index)
	}
	return buffer
}

// DecodeSignatureCheck decodes what SignatureCheck.Encode returned.
func DecodeSignatureCheck(data []byte) (SignatureCheck, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(signatureCheckVersion)
	check := SignatureCheck{Chunk: decoder.Hash()}
	for range decoder.Int(protocol.MaxChunkEnvelopes) {
		check.InvalidIndexes = append(check.InvalidIndexes, decoder.Uint16())
	}
	return check, decoder.Finish()
}

// Verifier divides the verification of envelope signatures among the matchers.
//
// A chunk's digest assigns it to f + 1 available matchers, which verify it and send a
// SignatureCheck. The others adopt f + 1 identical checks, because one of them
// is from a correct matcher. They verify the chunk themselves after a timeout,
// or at once if checks disagree or an assigned matcher has missed half of its last ones. So
// sharing changes the cost of a verdict and never the verdict.
type Verifier struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Group
	store       *store.Chunks
	// checks is indexed by matcher.
	checks []peerChecks
	credit checkCredit
	// waiting holds the chunks that await checks, oldest first.
	waiting []waitingChunk
	timer   node.DeadlineTimer
	// assignments holds those of the chunks within the timeout that only peers were to verify, oldest first.
	assignments []assignment
	// localLatency is the decaying maximum of the time that a local verification took.
	localLatency time.Duration
	proposedCut  uint64
}

// NewVerifier returns a Verifier that stores its checks in log.
func NewVerifier(environment node.Environment, network *protocol.Network, group *peers.Group, log *store.Chunks) *Verifier {
	return &Verifier{environment: environment, network: network, peers: group, store: log, checks: make([]peerChecks, len(network.Matchers)), credit: checkCredit{}}
}

// peerChecks holds one peer's recent checks by chunk digest.
type peerChecks struct {
	current, previous map[protocol.Hash][]uint16
	// misses has a bit for each of the last chunks that were assigned to the peer, set if its check was overdue or wrong.
	misses uint8
}

// isUnreliable reports whether waiting for the peer's checks would mostly end in a timeout or a disagreement.
func (p *peerChecks) isUnreliable() bool { return bits.OnesCount8(p.misses) > maxMissCount }

func (p *peerChecks) findCheck(chunk protocol.Hash) (invalidIndexes []uint16, exists bool) {
	if invalidIndexes, exists = p.current[chunk]; !exists {
		invalidIndexes, exists = p.previous[chunk]
	}
	return invalidIndexes, exists
}

type assignment struct {
	chunk     protocol.Hash
	peers     []int
	arrivedAt time.Duration
}

type waitingChunk struct {
	chunk     *verdict.CheckedChunk
	onChecked func()
	arrivedAt time.Duration
	// proposedAt is when the next cut after arrivedAt was proposed, or 0.
	proposedAt time.Duration
}

// verifyShared calls onChecked for a chunk that every matcher receives at about this time.
func (v *Verifier) verifyShared(chunk *verdict.CheckedChunk, onChecked func()) {
	assigned := v.listAssigned(chunk.Digest)
	isShared, isAssigned := len(chunk.Envelopes) >= MinSharedEnvelopes, slices.Contains(assigned, v.peers.Index())
	if isAssigned && v.tryAdoptChecks(chunk, onChecked) {
		return // These are stored checks, so no peer waits for another.
	}
	if !isShared || isAssigned {
		v.verifyLocally(chunk, onChecked, isShared)
		return
	}
	v.assignments = append(v.assignments, assignment{chunk.Digest, assigned, v.environment.Now()})
	switch {
	case slices.ContainsFunc(assigned, func(peer int) bool { return v.checks[peer].isUnreliable() }):
		v.verifyLocally(chunk, onChecked, false)
	case !v.resolveChecks(chunk, onChecked):
		v.waiting = append(v.waiting, waitingChunk{chunk: chunk, onChecked: onChecked, arrivedAt: v.environment.Now()})
	}
}

// recordMisses rates the peers of the assignments whose timeout has passed.
func (v *Verifier) recordMisses() {
	for len(v.assignments) > 0 && v.assignments[0].arrivedAt+v.getTimeout() <= v.environment.Now() {
		overdue := v.assignments[0]
		accepted, err := DecodeSignatureCheck(v.store.GetCheck(overdue.chunk))
		for _, peer := range overdue.peers {
			checks := &v.checks[peer]
			checks.misses <<= 1
			invalidIndexes, exists := checks.findCheck(overdue.chunk)
			if !exists || err == nil && !slices.Equal(invalidIndexes, accepted.InvalidIndexes) {
				checks.misses |= 1
			}
		}
		v.assignments = v.assignments[1:]
	}
}

// listAssigned returns the f + 1 available matchers that rank first for chunk. The chunks of an unavailable one are
// thus divided evenly, and matchers that disagree about it still agree on the chunks that neither would assign to it.
func (v *Verifier) listAssigned(chunk protocol.Hash) []int {
	available := v.peers.SelectAvailable(v.network.Quorum())
	ranking := rand.New(rand.NewPCG(binary.BigEndian.Uint64(chunk[:]), 0)).Perm(len(v.checks))
	ranking = slices.DeleteFunc(ranking, func(matcher int) bool { return available>>matcher&1 == 0 })
	return ranking[:min(len(ranking), v.network.MaxFaulty()+1)]
}

// verifyLocally calls onChecked without waiting for any peer.
func (v *Verifier) verifyLocally(chunk *verdict.CheckedChunk, onChecked func(), shouldSend bool) {
	v.environment.Metrics().AddCounter("verified_signatures", uint64(len(chunk.Envelopes)))
	startedAt := v.environment.Now()
	v.environment.Run(chunk.VerifySignatures, func() {
		v.localLatency = max(v.environment.Now()-startedAt, v.localLatency-v.localLatency/latencyDecaySamples)
		check := SignatureCheck{chunk.Digest, chunk.ListInvalidSignatures()}.Encode()
		v.store.PutCheck(chunk.Digest, check)
		onChecked()
		if shouldSend && v.credit.tryCharge(chunk.Gateway, len(check)) {
			v.sendCheck(chunk.Digest, check)
		}
	})
}

// sendCheck omits the matchers that verify the chunk themselves.
func (v *Verifier) sendCheck(chunk protocol.Hash, check []byte) {
	assigned := v.listAssigned(chunk)
	for peer := range v.checks {
		if peer != v.peers.Index() && !slices.Contains(assigned, peer) {
			v.peers.Send(peer, peers.KindSignatureCheck, check)
		}
	}
}

// resolveChecks reports whether f + 1 peers agree on chunk or two assigned ones disagree, and if so has onChecked called.
func (v *Verifier) resolveChecks(chunk *verdict.CheckedChunk, onChecked func()) bool {
	if v.tryAdoptChecks(chunk, onChecked) {
		return true
	}
	var checks [][]uint16
	for _, peer := range v.listAssigned(chunk.Digest) {
		if invalidIndexes, exists := v.checks[peer].findCheck(chunk.Digest); exists {
			checks = append(checks, invalidIndexes)
		}
	}
	isDisputed := len(slices.CompactFunc(checks, slices.Equal)) > 1
	if isDisputed {
		v.verifyLocally(chunk, onChecked, false)
	}
	return isDisputed
}

// tryAdoptChecks reports whether any f + 1 peers agree on chunk, and if so calls onChecked. The assignment may have changed since they checked it.
func (v *Verifier) tryAdoptChecks(chunk *verdict.CheckedChunk, onChecked func()) bool {
	var checks [][]uint16
	for peer := range v.checks {
		invalidIndexes, exists := v.checks[peer].findCheck(chunk.Digest)
		if !exists {
			continue
		}
		checks = append(checks, invalidIndexes)
		if countEqual(checks, invalidIndexes) > v.network.MaxFaulty() {
			v.environment.Metrics().AddCounter("adopted_signatures", uint64(len(chunk.Envelopes)))
			v.store.PutCheck(chunk.Digest, SignatureCheck{chunk.Digest, invalidIndexes}.Encode())
			chunk.AdoptSignatures(invalidIndexes)
			onChecked()
			return true
		}
	}
	return false
}

func countEqual(checks [][]uint16, invalidIndexes []uint16) (equalCount int) {
	for _, check := range checks {
		if slices.Equal(check, invalidIndexes) {
			equalCount++
		}
	}
	return equalCount
}

// verifyStored calls onChecked for a chunk that was read from the disk, or fetched to catch up.
func (v *Verifier) verifyStored(chunk *verdict.CheckedChunk, onChecked func()) {
	if check, err := DecodeSignatureCheck(v.store.GetCheck(chunk.Digest)); err == nil {
		chunk.AdoptSignatures(check.InvalidIndexes)
		onChecked()
	} else if !v.tryAdoptChecks(chunk, onChecked) {
		v.verifyLocally(chunk, onChecked, false)
	}
}

// HandleCheck takes a peer's encoded SignatureCheck.
func (v *Verifier) HandleCheck(from int, payload []byte) error {
	check, err := DecodeSignatureCheck(payload)
	if err != nil {
		return err
	}
	peer := &v.checks[from]
	if peer.current == nil || len(peer.current) == checkGenerationSize {
		peer.previous, peer.current = peer.current, map[protocol.Hash][]uint16{}
	}
	peer.current[check.Chunk] = check.InvalidIndexes
	v.waiting = slices.DeleteFunc(v.waiting, func(waiting waitingChunk) bool {
		return waiting.chunk.Digest == check.Chunk && v.resolveChecks(waiting.chunk, waiting.onChecked)
	})
	return nil
}

// VerifyOverdue verifies the chunks whose checks are late. proposedCut is the highest cut that has been proposed.
func (v *Verifier) VerifyOverdue(proposedCut uint64) {
	now := v.environment.Now()
	for i := 0; i < len(v.waiting) && proposedCut > v.proposedCut; i++ {
		v.waiting[i].proposedAt = cmp.Or(v.waiting[i].proposedAt, now)
	}
	v.proposedCut = proposedCut
	v.recordMisses()
	for len(v.waiting) > 0 && v.getDeadline(&v.waiting[0]) <= now {
		overdue := v.waiting[0]
		v.waiting = slices.Delete(v.waiting, 0, 1)
		v.environment.Metrics().AddCounter("overdue_signature_checks", 1)
		v.verifyLocally(overdue.chunk, overdue.onChecked, false)
	}
	if len(v.waiting) > 0 {
		v.timer.Schedule(v.environment, v.getDeadline(&v.waiting[0]))
	}
}

// getTimeout follows the local load, because under overload the peers are late too, and repeating their work would deepen it.
func (v *Verifier) getTimeout() time.Duration {
	return v.network.Parameters.ViewTimeout()/2 + min(2*v.localLatency, maxLoadAllowance)
}

func (v *Verifier) getDeadline(waiting *waitingChunk) time.Duration {
	deadline := waiting.arrivedAt + v.getTimeout()
	if waiting.proposedAt == 0 {
		return deadline
	}
	expectedAt := max(waiting.proposedAt, waiting.arrivedAt+2*v.localLatency)
	return min(deadline, expectedAt+v.network.Parameters.ViewTimeout()/proposedTimeoutDivisor)
}
