package matcher

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// certifier exchanges the signatures on one Subject until each header is certified.
type certifier struct {
	*host
	subject  Subject
	evidence *evidenceLog
	// onDiverged is called if a quorum signs another header than this matcher.
	onDiverged func(batch uint64, cause error)
	// rounds holds the batches within windowBatches of latestBatch, the last one signed.
	rounds        map[uint64]*signingRound
	latestBatch   uint64
	windowBatches uint64
	// hasDeferredShares is set if a round may hold an own signature that was not sent.
	hasDeferredShares bool
}

type signingRound struct {
	// shares holds each matcher's first verified attestation, or nil.
	shares []*Attestation
	// own holds the header that this matcher computed, and certificate is set
	// once a quorum has signed that header.
	own         *Attestation
	certificate *Attestation
	signedAt    time.Duration
	onCertified func(certificate *Attestation)
}

// ensureRound returns the round of batch, or nil if batch is outside the window.
func (c *certifier) ensureRound(batch uint64) *signingRound {
	if c.rounds[batch] == nil && c.isInWindow(batch) {
		c.rounds[batch] = &signingRound{shares: make([]*Attestation, len(c.network.Matchers))}
	}
	return c.rounds[batch]
}

func (c *certifier) isInWindow(batch uint64) bool {
	return max(batch, c.latestBatch)-min(batch, c.latestBatch) <= c.windowBatches
}

// signHeader signs and broadcasts header. It calls onCertified once a quorum
// agrees, unless the batch leaves the window first.
func (c *certifier) signHeader(header []byte, onCertified func(certificate *Attestation)) {
	share := NewAttestation(c.network, c.key, c.index, c.subject, header)
	c.latestBatch = share.Batch()
	maps.DeleteFunc(c.rounds, func(batch uint64, _ *signingRound) bool { return !c.isInWindow(batch) })
	round := c.ensureRound(share.Batch())
	if round.certificate != nil {
		onCertified(round.certificate)
		return
	}
	round.own, round.signedAt, round.onCertified = share, c.Now(), onCertified
	if c.maySign(share.Batch()) {
		c.sendShare(round)
	} else {
		c.hasDeferredShares = true
	}
	c.aggregateShares(round)
}

func (c *certifier) sendShare(round *signingRound) {
	round.shares[c.index] = round.own
	c.broadcast(KindAttestation, round.own.Append(nil))
}

// sendDeferredShares sends the signatures that the rollbackGuard did not permit earlier.
func (c *certifier) sendDeferredShares() {
	if !c.hasDeferredShares || !c.guard.permitsSigning() {
		return
	}
	c.hasDeferredShares = false
	for _, batch := range slices.Sorted(maps.Keys(c.rounds)) {
		if round := c.rounds[batch]; round.own != nil && round.shares[c.index] == nil && c.maySign(batch) {
			c.sendShare(round)
			c.aggregateShares(round)
		}
	}
}

func (c *certifier) handleAttestation(from int, attestation *Attestation, isRetry bool) error {
	round := c.ensureRound(attestation.Batch())
	if round == nil {
		return nil
	}
	if len(attestation.Signatures) > 1 {
		return c.handleCertificate(round, attestation)
	}
	if answer := cmp.Or(round.certificate, round.shares[c.index]); isRetry && answer != nil {
		c.sendToMatcher(from, KindAttestation, answer.Append(nil))
	}
	return c.handleShare(round, from, attestation)
}

func (c *certifier) handleCertificate(round *signingRound, certificate *Attestation) error {
	if !c.isAwaitingQuorum(round) {
		return nil
	}
	if err := certificate.verifyQuorum(c.network); err != nil {
		return err
	}
	c.completeRound(round, certificate)
	return nil
}

func (c *certifier) handleShare(round *signingRound, from int, share *Attestation) error {
	if signer := int(share.Signatures[0].Signer); signer != from {
		return fmt.Errorf("%s signer is %d, expected the sender %d", c.subject, signer, from)
	}
	known := cmp.Or(round.certificate, round.shares[from])
	if known != nil && bytes.Equal(known.Header, share.Header) {
		return nil
	}
	if err := share.verifySignatures(c.network); err != nil {
		return err
	}
	if known != nil {
		c.evidence.addAttestations(share, known)
		return nil
	}
	round.shares[from] = share
	c.aggregateShares(round)
	return nil
}

// isCertified reports whether a quorum has signed this matcher's header of a batch in the window.
func (c *certifier) isCertified(batch uint64) bool {
	return c.rounds[batch] != nil && c.rounds[batch].certificate != nil
}

func (c *certifier) isAwaitingQuorum(round *signingRound) bool {
	return round.own != nil && round.certificate == nil
}

// aggregateShares completes round if a quorum has signed any one header.
func (c *certifier) aggregateShares(round *signingRound) {
	for _, candidate := range round.shares {
		if candidate == nil || !c.isAwaitingQuorum(round) {
			continue
		}
		certificate := &Attestation{Subject: c.subject, Header: candidate.Header}
		for _, share := range round.shares {
			if share != nil && bytes.Equal(share.Header, candidate.Header) {
				certificate.Signatures = append(certificate.Signatures, share.Signatures[0])
			}
		}
		if quorum := c.network.Quorum(); len(certificate.Signatures) >= quorum {
			certificate.Signatures = certificate.Signatures[:quorum]
			c.completeRound(round, certificate)
			return
		}
	}
}

func (c *certifier) completeRound(round *signingRound, certificate *Attestation) {
	if own := round.own; !bytes.Equal(own.Header, certificate.Header) {
		c.onDiverged(own.Batch(), fmt.Errorf("diverged at the %s of batch %d: computed %s, but a quorum signed %s",
			c.subject, own.Batch(), own.formatHeader(c.network), certificate.formatHeader(c.network)))
		return
	}
	for _, share := range round.shares {
		if share != nil && !bytes.Equal(share.Header, certificate.Header) {
			c.evidence.addAttestations(share, certificate)
		}
	}
	c.observeStage("certify_"+c.subject.String(), round.signedAt)
	onCertified := round.onCertified
	round.certificate, round.onCertified = certificate, nil
	onCertified(certificate)
}

// retransmitShares repeats the signatures that have waited for a retry interval.
func (c *certifier) retransmitShares() {
	for _, batch := range slices.Sorted(maps.Keys(c.rounds)) {
		round := c.rounds[batch]
		if c.isAwaitingQuorum(round) && c.maySign(batch) && c.Now()-round.signedAt >= c.getRetryInterval() {
			c.broadcast(KindAttestationRetry, round.own.Append(nil))
		}
	}
}
