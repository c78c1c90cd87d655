package protocol

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// HistoryConfirmation is a matcher's statement that the network runs with its first AmendmentCount live amendments.
// An amendment's own confirmations do not show that if a recovery's plan may have added it, or if their keys have been replaced.
type HistoryConfirmation struct {
	AmendmentCount uint32
	// KeyBatch selects the signer's key.
	KeyBatch uint64
	MatcherSignature
}

// Append appends the canonical bytes of c.
func (c *HistoryConfirmation) Append(buffer []byte) []byte {
	return c.MatcherSignature.Append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, c.AmendmentCount), c.KeyBatch))
}

// ReadHistoryConfirmation reads what HistoryConfirmation.Append wrote.
func ReadHistoryConfirmation(decoder *codec.Decoder) HistoryConfirmation {
	return HistoryConfirmation{decoder.Uint32(), decoder.Uint64(), ReadMatcherSignature(decoder)}
}

func (n *Network) computeHistoryDigest(amendments []LiveAmendment) Hash {
	var digests []byte
	for i := range amendments {
		digest := amendments[i].Digest(n)
		digests = digest.Append(digests)
	}
	return n.Digest(DomainLiveAmendment, []byte{2}, digests)
}

// ConfirmHistory signs all of n's live amendments for the matcher that has key as of keyBatch.
// That matcher must have cleared the resume batch of each recovery among them.
func (n *Network) ConfirmHistory(key *signature.PrivateKey, keyBatch uint64) (*HistoryConfirmation, error) {
	var signed Signatures
	amendments := n.LiveAmendments()
	if err := signed.Sign(n, key, keyBatch, n.computeHistoryDigest(amendments)); err != nil {
		return nil, err
	}
	return &HistoryConfirmation{uint32(len(amendments)), keyBatch, signed[0]}, nil
}

// NeedsHistoryConfirmations reports whether a client must not adopt a without VerifyHistory. amended ends with a, and held and
// retiredBatch are as in CheckRemainingSigners. Before rules 4, the nodes may be of a release that sends no HistoryConfirmation.
func (a *LiveAmendment) NeedsHistoryConfirmations(amended, held *Network, retiredBatch uint64) bool {
	hasProof := !a.Change.MayBelongToPlan() && countRemainingSigners(a.Confirmations, a.KeyBatch, amended, held, retiredBatch) > held.MaxFaulty()
	return !hasProof && amended.RulesAt(math.MaxUint64) >= Rules4
}

// VerifyHistory returns an error unless f + 1 matchers confirm at least the first minCount of n's live amendments, with keys
// that neither n nor held replaces by retiredBatch. It ignores invalid signatures, which a faulty matcher can give any gateway.
func (n *Network) VerifyHistory(confirmations [][]byte, minCount uint32, held *Network, retiredBatch uint64) error {
	if err := CheckRange("history confirmation count", len(confirmations), 0, len(n.Matchers)); err != nil {
		return err
	}
	var signers []uint8
	amendments := n.LiveAmendments()
	for _, encoded := range confirmations {
		decoder := codec.NewDecoder(encoded)
		c := ReadHistoryConfirmation(decoder)
		if err := finishDecoding("history confirmation", decoder); err != nil {
			return err
		}
		isRemaining := func(under *Network) bool {
			return countRemainingSigners(Signatures{c.MatcherSignature}, c.KeyBatch, n, under, retiredBatch) > 0
		}
		if c.AmendmentCount < minCount || int(c.AmendmentCount) > len(amendments) || slices.Contains(signers, c.Signer) || !isRemaining(n) || !isRemaining(held) {
			continue
		}
		if n.VerifySignatures(c.KeyBatch, n.computeHistoryDigest(amendments[:c.AmendmentCount]), c.MatcherSignature) == nil {
			signers = append(signers, c.Signer)
		}
	}
	if len(signers) > n.MaxFaulty() {
		return nil
	}
	return fmt.Errorf("%d matchers with current keys confirm that the network runs with live amendment %d, expected at least %d; it may be an abandoned plan, or never submitted",
		len(signers), minCount, n.MaxFaulty()+1)
}

// HistoryConfirmationSet holds at most one HistoryConfirmation of each matcher. Its zero value is empty.
type HistoryConfirmationSet struct {
	// recorded is replaced whole, so that readers need no lock.
	recorded atomic.Pointer[[]HistoryConfirmation]
}

// Record replaces the one of the same signer, without verifying it. Calls must not overlap.
func (s *HistoryConfirmationSet) Record(confirmation HistoryConfirmation) {
	others := slices.DeleteFunc(slices.Clone(s.listConfirmations()), func(other HistoryConfirmation) bool { return other.Signer == confirmation.Signer })
	s.recorded.Store(new(append(others, confirmation)))
}

// listConfirmations returns the recorded ones, which are read-only.
func (s *HistoryConfirmationSet) listConfirmations() []HistoryConfirmation {
	if recorded := s.recorded.Load(); recorded != nil {
		return *recorded
	}
	return nil
}

// Encode returns the canonical bytes of each recorded one.
func (s *HistoryConfirmationSet) Encode() (encoded [][]byte) {
	for _, confirmation := range s.listConfirmations() {
		encoded = append(encoded, confirmation.Append(nil))
	}
	return encoded
}
