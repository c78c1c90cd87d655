package protocol

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// LiveAmendment is a Change that a quorum of matcher operators has signed, and that a running
// network adopts without a restart. It is in force only if a finalized block carries it.
// Live amendments are numbered, stored and sent apart from those of type Amendment, which clients
// of release 0.2.0 decode.
type LiveAmendment struct {
	// Sequence numbers a network's live amendments from 1.
	Sequence uint32 `json:"sequence"`
	// KeyBatch was cut before the amendment was proposed. It selects the matcher keys of
	// Signatures and Confirmations, so that no later key replacement invalidates them.
	KeyBatch uint64 `json:"key_batch"`
	// EffectiveBatch is the first batch to which Change applies.
	EffectiveBatch uint64 `json:"effective_batch" jsonfile:"required"`
	Change         Change `json:"change" jsonfile:"required"`
	// Signatures are the operators' approvals.
	Signatures Signatures `json:"signatures"`
	// Confirmations are running matchers' statements that the amendment is finalized. Those of
	// f + 1 matchers prove it to anyone who does not follow consensus.
	Confirmations Signatures `json:"confirmations,omitempty"`
}

// ProposeLiveAmendment returns the unsigned successor of previous. Its KeyBatch is the first
// batch with the matcher keys of currentBatch, so a node that lags slightly can check it too.
func (n *Network) ProposeLiveAmendment(previous []LiveAmendment, currentBatch uint64, change Change, effectiveBatch uint64) *LiveAmendment {
	proposed := &LiveAmendment{Sequence: uint32(len(previous) + 1), EffectiveBatch: effectiveBatch, Change: change}
	if len(previous) > 0 {
		proposed.KeyBatch = previous[len(previous)-1].KeyBatch
	}
	for i := range n.Amendments {
		if batch := n.Amendments[i].EffectiveBatch; batch <= currentBatch {
			proposed.KeyBatch = max(proposed.KeyBatch, batch)
		}
	}
	// A recovery makes the earlier amendments take effect by its own effective batch.
	firstBatch := uint64(math.MaxUint64)
	for i := range slices.Backward(previous) {
		firstBatch = min(firstBatch, previous[i].EffectiveBatch)
		if previous[i].Change.Kind == ChangeMember && firstBatch <= currentBatch {
			proposed.KeyBatch = max(proposed.KeyBatch, firstBatch)
		}
	}
	return proposed
}

func (a *LiveAmendment) appendUnsigned(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, LiveAmendmentVersion), a.Sequence)
	return a.Change.append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, a.KeyBatch), a.EffectiveBatch))
}

// Append appends the canonical bytes of a.
func (a *LiveAmendment) Append(buffer []byte) []byte {
	return a.Confirmations.Append(a.Signatures.Append(a.appendUnsigned(buffer)))
}

// ReadLiveAmendment reads what LiveAmendment.Append wrote.
func ReadLiveAmendment(decoder *codec.Decoder) LiveAmendment {
	decoder.Version(LiveAmendmentVersion)
	return LiveAmendment{decoder.Uint32(), decoder.Uint64(), decoder.Uint64(), readChange(decoder), ReadSignatures(decoder), ReadSignatures(decoder)}
}

// HasSameContent reports whether a and other differ at most in their signatures and confirmations.
func (a *LiveAmendment) HasSameContent(other *LiveAmendment) bool {
	return bytes.Equal(a.appendUnsigned(nil), other.appendUnsigned(nil))
}

// Digest returns the digest that operators sign.
func (a *LiveAmendment) Digest(network *Network) Hash {
	return network.Digest(DomainLiveAmendment, []byte{0}, a.appendUnsigned(nil))
}

// ConfirmationDigest returns the digest that running matchers sign.
func (a *LiveAmendment) ConfirmationDigest(network *Network) Hash {
	return network.Digest(DomainLiveAmendment, []byte{1}, a.appendUnsigned(nil))
}

// Sign adds the approval of the operator whose matcher has key.
func (a *LiveAmendment) Sign(network *Network, key *signature.PrivateKey) error {
	return a.Signatures.Sign(network, key, a.KeyBatch, a.Digest(network))
}

// Confirm adds the confirmation of the matcher that has key.
func (a *LiveAmendment) Confirm(network *Network, key *signature.PrivateKey) error {
	return a.Confirmations.Sign(network, key, a.KeyBatch, a.ConfirmationDigest(network))
}

// VerifyConfirmations returns an error unless a's confirmations prove that it is finalized.
func (a *LiveAmendment) VerifyConfirmations(network *Network) error {
	if err := CheckRange("confirmation count", len(a.Confirmations), network.MaxFaulty()+1, len(network.Matchers)); err != nil {
		return err
	}
	return network.VerifySignatures(a.KeyBatch, a.ConfirmationDigest(network), a.Confirmations...)
}

// VerifyConfirmed returns an error unless a has the signatures and the confirmations that a node needs to adopt it.
func (a *LiveAmendment) VerifyConfirmed(network *Network) error {
	return errors.Join(network.VerifyQuorum(a.KeyBatch, a.Digest(network), a.Signatures), a.VerifyConfirmations(network))
}

// GetMinEffectiveBatch returns the lowest effective batch of a live amendment in a block that
// follows the cut of cutBatch. No matcher can report the cut before that batch until a later
// batch than the block's is settled, so the block is final before the amendment matters.
func (s *Schedule) GetMinEffectiveBatch(cutBatch uint64) uint64 {
	return cutBatch + s.file.Parameters.MaxUnsettledBatches + 3
}

// Validate checks all but the signatures of a, as the successor of previous in a block that
// follows the cut of cutBatch. The error wraps ErrUnsupported if a later release might accept a.
func (a *LiveAmendment) Validate(network *Network, previous []LiveAmendment, cutBatch uint64) error {
	if a.Change.Kind == ChangeRecovery {
		return fmt.Errorf("kind %s applies only to a stopped network", ChangeRecovery)
	}
	replayed := replaySchedule(&network.NetworkFile, previous)
	if err := errors.Join(replayed.checkOrder(a), CheckRange("key_batch", a.KeyBatch, 0, cutBatch), a.Change.checkSize()); err != nil {
		return err
	}
	if minBatch := network.GetMinEffectiveBatch(cutBatch); a.EffectiveBatch < minBatch {
		return fmt.Errorf("effective_batch is %d, expected at least %d because the network has reached batch %d", a.EffectiveBatch, minBatch, cutBatch)
	}
	if maxBatch := cutBatch + uint64(maxLeadDays*24*time.Hour/replayed.findPeriod(cutBatch).Parameters.BatchInterval()); a.EffectiveBatch > maxBatch {
		return fmt.Errorf("effective_batch is %d, expected at most %d, which is in %d days", a.EffectiveBatch, maxBatch, maxLeadDays)
	}
	return replayed.extend(&network.Topology, a).unsupported
}

// ValidateProposal is Validate for an amendment that no block carries yet, which must also be safe to apply.
func (a *LiveAmendment) ValidateProposal(network *Network, previous []LiveAmendment, cutBatch uint64) error {
	if err := a.Validate(network, previous, cutBatch); err != nil {
		return err
	}
	return a.CheckKeyReplacementGap(network, previous)
}

// VerifyApproval returns an error unless a quorum has signed a with keys that are still theirs in cutBatch.
func (a *LiveAmendment) VerifyApproval(network *Network, cutBatch uint64) error {
	if err := network.VerifyQuorum(a.KeyBatch, a.Digest(network), a.Signatures); err != nil {
		return err
	}
	return network.VerifyQuorum(cutBatch, a.Digest(network), a.Signatures)
}

// HasReplacedSigner reports whether one of network's amendments, pending or not, replaces a key that has signed or confirmed a.
func (a *LiveAmendment) HasReplacedSigner(network *Network) bool {
	return slices.ContainsFunc(slices.Concat(a.Signatures, a.Confirmations), func(signed MatcherSignature) bool {
		signer := int(signed.Signer)
		return signer < len(network.Matchers) && network.MatcherAt(signer, a.KeyBatch).Key != network.MatcherAt(signer, math.MaxUint64).Key
	})
}

// maxLeadDays bounds the time for which an amendment is scheduled.
const maxLeadDays = 30

// maxEffectiveBatch is the largest integer that every JSON parser reads exactly.
const maxEffectiveBatch = math.MaxUint64 >> 11
