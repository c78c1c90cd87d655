package clientcore

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// verdictProof is a verified Acknowledgments message. It is immutable.
type verdictProof struct {
	gateway *protocol.GatewayProof
	// ids, verdicts and leaves have one entry per envelope.
	ids        []protocol.Hash
	verdicts   []protocol.Verdict
	leaves     []merkle.Leaf
	multiproof []protocol.Hash
}

// AcceptAcknowledgments verifies and applies the verdicts that another connection received. A
// forwarded copy can join an earlier batch than its original, whose own acknowledgment then
// arrives after the reveal window.
func (c *Core) AcceptAcknowledgments(message *kiwarav1.Acknowledgments) error {
	return c.handleAcknowledgments(message)
}

func (c *Core) handleAcknowledgments(message *kiwarav1.Acknowledgments) error {
	proof, err := c.verifyAcknowledgments(message)
	if err != nil {
		return fmt.Errorf("verify acknowledgments: %w", err)
	}
	admitted, finder, now := make([]*Envelope, 0, len(proof.ids)), pendingFinder{list: c.pending}, c.environment.Now()
	for i, id := range proof.ids {
		if envelope := finder.findByID(&id); envelope != nil && !envelope.isAcknowledged() {
			c.applyVerdict(envelope, proof, i, now)
			if envelope.isAcknowledged() {
				admitted = append(admitted, envelope)
			}
		}
		if c.config.Hooks.OnVerdict != nil {
			c.config.Hooks.OnVerdict(id, proof.verdicts[i])
		}
	}
	if len(admitted) > 0 {
		// Leaves are in the order in which the envelopes were sent.
		first, last := admitted[0], admitted[len(admitted)-1]
		c.bundler.cutPhase.addSample(last.Verdict.Batch, first.SealedAt, last.SealedAt)
	}
	c.sendReveals(slices.DeleteFunc(admitted, c.deferReveal))
	if c.config.Hooks.OnAcknowledgments != nil {
		c.config.Hooks.OnAcknowledgments(message)
	}
	return nil
}

func (c *Core) verifyAcknowledgments(message *kiwarav1.Acknowledgments) (proof *verdictProof, err error) {
	count := len(message.LeafIndexes)
	proof = &verdictProof{verdicts: make([]protocol.Verdict, count), leaves: make([]merkle.Leaf, count)}
	if proof.ids, err = splitHashes("envelope_ids", message.EnvelopeIds); err != nil {
		return nil, err
	}
	if proof.multiproof, err = splitHashes("proof", message.Proof); err != nil {
		return nil, err
	}
	if len(proof.ids) != count || len(message.Verdicts) != count || len(message.VerdictBatches) != count {
		return nil, fmt.Errorf("envelope_ids, verdicts and verdict_batches have %d, %d and %d entries, expected %d",
			len(proof.ids), len(message.Verdicts), len(message.VerdictBatches), count)
	}
	if proof.gateway, err = c.proofs.verifyProof(c.config.Network, message.GatewayProof); err != nil {
		return nil, err
	}
	for i, id := range proof.ids {
		proof.verdicts[i] = protocol.Verdict{Code: protocol.VerdictCode(message.Verdicts[i]), Batch: message.VerdictBatches[i]}
		proof.leaves[i] = merkle.Leaf{Index: int(message.LeafIndexes[i]), Hash: protocol.CutLeaf(c.config.Network, id, proof.verdicts[i])}
	}
	c.cutBatch = max(c.cutBatch, proof.gateway.Certificate.Header.Batch)
	return proof, merkle.Verify(proof.gateway.Cut.Root, int(proof.gateway.Cut.EnvelopeCount), proof.leaves, proof.multiproof)
}

// applyVerdict records the verdict at index in proof. After a verdict that is not final, the
// envelope stays pending until another copy is admitted or it expires.
func (c *Core) applyVerdict(envelope *Envelope, proof *verdictProof, index int, now time.Time) {
	envelope.Verdict = proof.verdicts[index]
	switch envelope.Verdict.Code {
	case protocol.VerdictAdmitted:
		envelope.proof, envelope.leafIndex, envelope.AcknowledgedAt = proof, proof.leaves[index].Index, now
		if c.OnAcknowledged != nil {
			c.OnAcknowledged(envelope)
		}
	case protocol.VerdictOverQuota:
		c.finishEnvelope(envelope, StatusOverQuota, envelope.Verdict.Batch)
	case protocol.VerdictNonceReused:
		c.finishEnvelope(envelope, StatusNonceReused, envelope.Verdict.Batch)
	case protocol.VerdictUnknownKey:
		// Verdicts use the keys of max_unsettled_batches ago, so a new key becomes known soon.
		envelope.retryAt = now
	}
}

// deferReveal applies envelope.Fault, and reports whether the reveal must not be sent now.
func (c *Core) deferReveal(envelope *Envelope) bool {
	fault := &envelope.Fault
	if !fault.WithholdReveal && fault.RevealDelay > 0 {
		c.scheduleCall(fault.RevealDelay, func() {
			if !envelope.isFinal() {
				c.sendReveals([]*Envelope{envelope})
			}
		})
	}
	return fault.WithholdReveal || fault.RevealDelay > 0
}

func splitHashes(field string, concatenated []byte) ([]protocol.Hash, error) {
	if len(concatenated)%codec.HashBytes != 0 {
		return nil, fmt.Errorf("%s has %d bytes, expected a multiple of %d", field, len(concatenated), codec.HashBytes)
	}
	hashes := make([]protocol.Hash, len(concatenated)/codec.HashBytes)
	for i := range hashes {
		hashes[i] = protocol.Hash(concatenated[i*codec.HashBytes:])
	}
	return hashes, nil
}
