package certify

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// Certifier exchanges the signatures on one Subject until each header is certified.
type Certifier struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Group
	guard       *Guard
	subject     Subject
	evidence    *EvidenceLog
	// rounds holds the batches within windowBatches of latestBatch, the last one signed.
	rounds        map[uint64]*signingRound
	latestBatch   uint64
	windowBatches uint64
	// hasDeferredSignatures is set if a round may hold an own signature that was not sent.
	hasDeferredSignatures bool
	// nextDisputeAt is the earliest time of the next protocol.Dispute.
	nextDisputeAt time.Duration
}

// NewCertifier returns the Certifier of subject.
func NewCertifier(environment node.Environment, network *protocol.Network, group *peers.Group, guard *Guard, evidence *EvidenceLog, subject Subject) *Certifier {
	c := &Certifier{
		environment: environment, network: network, peers: group, guard: guard, subject: subject, evidence: evidence,
		rounds: map[uint64]*signingRound{}, windowBatches: 2 * network.Parameters.MaxUnsettledBatches,
	}
	if subject == SubjectSnapshot || subject == SubjectShardState {
		c.windowBatches += network.Parameters.SnapshotIntervalBatches
	}
	return c
}

// WindowBatches returns the distance from the last signed batch up to which signatures are kept.
func (c *Certifier) WindowBatches() uint64 { return c.windowBatches }

type signingRound struct {
	// attestations holds each matcher's first verified attestation, or nil.
	attestations []*Attestation
	// own holds the header that this matcher computed, and certificate is set
	// once a quorum has signed that header.
	own         *Attestation
	certificate *Attestation
	signedAt    time.Duration
	onCertified func(certificate *Attestation)
	retryAt     time.Duration
	retryCount  int
}

// ensureRound returns the round of batch, or nil if batch is outside the window.
func (c *Certifier) ensureRound(batch uint64) *signingRound {
	if c.rounds[batch] == nil && c.IsInWindow(batch) {
		c.rounds[batch] = &signingRound{attestations: make([]*Attestation, len(c.network.Matchers))}
	}
	return c.rounds[batch]
}

// IsInWindow reports whether c keeps the signatures of batch.
func (c *Certifier) IsInWindow(batch uint64) bool {
	return max(batch, c.latestBatch)-min(batch, c.latestBatch) <= c.windowBatches
}

// SignHeader signs and broadcasts header. It calls onCertified once a quorum
// agrees, unless the batch leaves the window first.
func (c *Certifier) SignHeader(header []byte, onCertified func(certificate *Attestation)) {
	signed := NewAttestation(c.network, c.guard.Key(), c.peers.Index(), c.subject, header)
	c.latestBatch = signed.Batch()
	maps.DeleteFunc(c.rounds, func(batch uint64, _ *signingRound) bool { return !c.IsInWindow(batch) })
	round := c.ensureRound(signed.Batch())
	if round.certificate != nil {
		onCertified(round.certificate)
		return
	}
	round.own, round.signedAt, round.onCertified = signed, c.environment.Now(), onCertified
	round.retryAt, round.retryCount = round.signedAt+c.peers.ComputeRetryDelay(c.network, 0), 0
	if c.maySign(signed.Batch()) {
		c.sendSignature(round)
	} else {
		c.hasDeferredSignatures = true
	}
	c.aggregateSignatures(round)
}

func (c *Certifier) maySign(batch uint64) bool {
	return c.guard.MaySign(batch) || c.subject == SubjectResult && c.guard.maySignAgain(batch)
}

func (c *Certifier) sendSignature(round *signingRound) {
	round.attestations[c.peers.Index()] = round.own
	c.peers.Broadcast(peers.KindAttestation, round.own.Append(nil))
}

// SendDeferredSignatures sends the signatures that the Guard did not permit earlier.
func (c *Certifier) SendDeferredSignatures() {
	if !c.hasDeferredSignatures {
		return
	}
	c.hasDeferredSignatures = !c.guard.PermitsSigning()
	for _, batch := range slices.Sorted(maps.Keys(c.rounds)) {
		if round := c.rounds[batch]; round.own != nil && round.attestations[c.peers.Index()] == nil && c.maySign(batch) {
			c.sendSignature(round)
			c.aggregateSignatures(round)
		}
	}
}

// HandleAttestation takes a peer's signature or certificate, and answers a retry.
func (c *Certifier) HandleAttestation(from int, attestation *Attestation, isRetry bool) error {
	round := c.ensureRound(attestation.Batch())
	if round == nil {
		return nil
	}
	if len(attestation.Signatures) > 1 {
		return c.handleCertificate(round, attestation)
	}
	if answer := cmp.Or(round.certificate, round.attestations[c.peers.Index()]); isRetry && answer != nil {
		c.peers.Send(from, peers.KindAttestation, answer.Append(nil))
	}
	return c.handleSignature(round, from, attestation)
}

func (c *Certifier) handleCertificate(round *signingRound, certificate *Attestation) error {
	if !c.isAwaitingQuorum(round) {
		return nil
	}
	if err := certificate.VerifyQuorum(c.network); err != nil {
		return err
	}
	c.completeRound(round, certificate)
	return nil
}

func (c *Certifier) handleSignature(round *signingRound, from int, signed *Attestation) error {
	if signer := int(signed.Signatures[0].Signer); signer != from {
		return fmt.Errorf("%s signer is %d, expected the sender %d", c.subject, signer, from)
	}
	known := cmp.Or(round.certificate, round.attestations[from])
	if known != nil && bytes.Equal(known.Header, signed.Header) {
		return nil
	}
	if err := signed.verifySignatures(c.network); err != nil {
		return err
	}
	if known != nil {
		c.evidence.addAttestations(signed, known)
		return nil
	}
	round.attestations[from] = signed
	c.aggregateSignatures(round)
	return nil
}

// IsCertified reports whether a quorum has signed this matcher's header of a batch in the window.
func (c *Certifier) IsCertified(batch uint64) bool {
	return c.rounds[batch] != nil && c.rounds[batch].certificate != nil
}

func (c *Certifier) isAwaitingQuorum(round *signingRound) bool {
	return round.own != nil && round.certificate == nil
}

// aggregateSignatures completes round if a quorum has signed any one header.
func (c *Certifier) aggregateSignatures(round *signingRound) {
	for _, candidate := range round.attestations {
		if candidate == nil || !c.isAwaitingQuorum(round) {
			continue
		}
		certificate := &Attestation{Subject: c.subject, Header: candidate.Header}
		for _, signed := range round.attestations {
			if signed != nil && bytes.Equal(signed.Header, candidate.Header) {
				certificate.Signatures = append(certificate.Signatures, signed.Signatures[0])
			}
		}
		if quorum := c.network.Quorum(); len(certificate.Signatures) >= quorum {
			certificate.Signatures = certificate.Signatures[:quorum]
			c.completeRound(round, certificate)
			return
		}
	}
}

func (c *Certifier) completeRound(round *signingRound, certificate *Attestation) {
	if own := round.own; !bytes.Equal(own.Header, certificate.Header) {
		c.guard.ReportDivergence(own.Batch(), fmt.Errorf("diverged at the %s of batch %d: computed %s, but a quorum signed %s",
			c.subject, own.Batch(), own.formatHeader(c.network), certificate.formatHeader(c.network)))
		return
	}
	for _, signed := range round.attestations {
		if signed != nil && !bytes.Equal(signed.Header, certificate.Header) {
			c.evidence.addAttestations(signed, certificate)
		}
	}
	node.ObserveSince(c.environment, "certify_"+c.subject.String(), round.signedAt)
	onCertified := round.onCertified
	round.certificate, round.onCertified = certificate, nil
	onCertified(certificate)
}

// RetransmitSignatures repeats the signatures whose certificate is overdue.
func (c *Certifier) RetransmitSignatures() {
	for _, batch := range slices.Sorted(maps.Keys(c.rounds)) {
		round := c.rounds[batch]
		if c.isAwaitingQuorum(round) && round.retryCount > 0 {
			c.reportDispute(batch, round)
		}
		if c.isAwaitingQuorum(round) && c.maySign(batch) && c.environment.Now() >= round.retryAt {
			round.retryCount++
			round.retryAt = c.environment.Now() + c.peers.ComputeRetryDelay(c.network, round.retryCount)
			c.peers.Broadcast(peers.KindAttestationRetry, round.own.Append(nil))
		}
	}
}

// reportDispute tells the gateways, at most once per batch interval, whose signatures keep round from its certificate.
func (c *Certifier) reportDispute(batch uint64, round *signingRound) {
	parameters, stopsSettlement := c.network.ParametersAt(batch), c.subject == SubjectCut || c.subject == SubjectResult
	if !stopsSettlement || c.environment.Now() < c.nextDisputeAt {
		return
	}
	var dispute protocol.Dispute
	for matcher, signed := range round.attestations {
		if signed != nil && !bytes.Equal(signed.Header, round.own.Header) {
			dispute.Dissenters = append(dispute.Dissenters, uint8(matcher))
		}
	}
	if len(dispute.Dissenters) == 0 {
		return
	}
	c.nextDisputeAt = c.environment.Now() + parameters.BatchInterval()
	for gateway := range c.network.GatewayCountAt(batch) {
		c.environment.Send(node.Gateway(gateway), node.Message{Kind: node.KindDispute, Payload: dispute.Encode()})
	}
}
