package clientcore

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/protocol"
)

// A nonce is a strictly increasing Unix time in microseconds, followed by nonceSuffixBits that each
// client draws at random. It needs no stored state, and two processes of one trader rarely collide.
const nonceSuffixBits = 10

// sealer fills in the signed fields of envelopes, for the reveal mode of the latest certified header.
// Under escrow, the envelope's trader must have subkeys.
type sealer struct {
	clock  *clock
	view   *chainView
	quotas *quotaLimiter

	lastNonceUS, nonceSuffix uint64
	// clientID is 0 until an envelope needs it.
	clientID uint32
	// raisedExpiryBatch is 0, or the expiry of the first envelope whose size class was raised by its padding.
	raisedExpiryBatch uint64
}

func (s *sealer) sealEnvelope(envelope *Envelope, now time.Time) {
	s.lastNonceUS = max(s.lastNonceUS+1, uint64(max(now.UnixMicro(), 0)))
	envelope.Nonce = s.lastNonceUS<<nonceSuffixBits | s.nonceSuffix
	envelope.outcome.firstBatch, envelope.ExpiryBatch = s.view.getConfirmedBatch()+1, s.view.cutBatch+s.view.expiryBatches
	envelope.Key, envelope.SealedAt = envelope.sender.Key.PublicKey(), now
	envelope.SizeClass = protocol.SizeClassFor(len(envelope.Tags))
	s.commitToBody(envelope, s.selectPadding(&envelope.sender.quota))
}

func (s *sealer) commitToBody(envelope *Envelope, padding escrow.Padding) {
	s.clock.FillRandom(envelope.salt[:])
	envelope.IsGatewayBound = s.view.network.RulesAt(s.view.header.Batch) >= protocol.Rules4
	if envelope.IsGatewayBound {
		if s.clientID == 0 {
			s.clientID = deriveClientID(envelope.salt)
		}
		envelope.ClientID = s.clientID
	}
	if !s.trySealCompact(envelope, padding) {
		reveal := envelope.buildReveal()
		envelope.Commitment = reveal.Commitment(s.view.network)
		if s.view.header.Epoch != 0 {
			envelope.sender.subkeys.Seal(&envelope.Envelope, envelope.salt, envelope.Body)
		}
	}
	envelope.ID = envelope.Envelope.ID(s.view.network)
}

// deriveClientID returns a value other than 0 that is as random as salt, and does not disclose it.
func deriveClientID(salt protocol.Salt) uint32 {
	digest := sha256.Sum256(salt[:])
	return max(binary.BigEndian.Uint32(digest[:])&protocol.MaxClientID, 1)
}

func (s *sealer) trySealCompact(envelope *Envelope, padding escrow.Padding) bool {
	header, sizeClass := &s.view.header, envelope.SizeClass
	isSealed := header.Epoch != 0 && s.view.network.RulesAt(header.Batch) >= protocol.Rules3 &&
		envelope.sender.subkeys.SealCompact(&envelope.Envelope, protocol.KeySalt(envelope.salt[:]), envelope.Body, padding)
	if envelope.SizeClass > sizeClass && s.raisedExpiryBatch == 0 {
		s.raisedExpiryBatch = envelope.ExpiryBatch
	}
	return isSealed
}

// selectPadding spares a client with long kinds of operation the quota of raised size classes.
// The change shows that it has sent such a kind, so it waits until no batch can admit that envelope.
//
// The queue has not counted a raised class, so window must have room for the highest one.
// A bound that depends on the envelope's own class would show whether that was raised.
func (s *sealer) selectPadding(window *quotaWindow) escrow.Padding {
	hasRoom := window.usedSlots+protocol.MaxBodyOperations <= s.quotas.getQuota(window)
	if !hasRoom || s.raisedExpiryBatch != 0 && s.view.header.Batch >= s.raisedExpiryBatch {
		return escrow.WidePadding
	}
	return escrow.NarrowPadding
}

// resealEnvelope seals and signs envelope for another mode or epoch, and reports false if there is none.
// The earlier version stays valid until its expiry, so both have one nonce, which takes effect once.
// An unchanged body keeps its size class, because a change would show whether narrow padding raises that class.
func (s *sealer) resealEnvelope(envelope *Envelope) bool {
	var epoch uint32
	if s.view.header.Epoch != 0 {
		epoch = envelope.sender.subkeys.Epoch
	}
	if epoch == envelope.Epoch {
		return false
	}
	envelope.otherVersions = append(envelope.otherVersions, envelope.getVersion())
	operationCount := len(envelope.Tags)
	envelope.withdrawExportedOperations()
	if len(envelope.Tags) < operationCount {
		envelope.SizeClass = protocol.SizeClassFor(len(envelope.Tags))
	}
	envelope.Epoch, envelope.SlotBytes, envelope.IsCompact, envelope.Ciphertext = 0, 0, false, nil
	s.commitToBody(envelope, escrow.WidePadding)
	envelope.Signature = envelope.sender.Key.Sign(envelope.ComputeSignedDigest(s.view.network, envelope.ID, envelope.signedGateway))
	return true
}
