package consensus

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const voteDomain = "kiwara consensus vote v1"

// VoteKind is what a vote or a certificate says about its subject.
type VoteKind uint8

// The kinds of votes.
const (
	Notarize VoteKind = iota
	Nullify
	Finalize
	voteKindCount
)

func (k VoteKind) String() string { return [...]string{"notarize", "nullify", "finalize"}[k] }

// VoterSignature is one voter's signature of Vote.SigningDigest.
type VoterSignature struct {
	Voter     int
	Signature [64]byte
}

func (s *VoterSignature) appendTo(buffer []byte) []byte {
	return append(codec.AppendCount(buffer, s.Voter), s.Signature[:]...)
}

func readVoterSignature(decoder *codec.Decoder) VoterSignature {
	signed := VoterSignature{Voter: decoder.Int(MaxVoterCount - 1)}
	decoder.Fill(signed.Signature[:])
	return signed
}

// Vote is one voter's signed statement about a view.
type Vote struct {
	Kind VoteKind
	// Subject is the block voted for. A Nullify vote sets only its View.
	Subject BlockID
	VoterSignature
}

// SigningDigest returns the digest that the vote's voter signs.
func (v *Vote) SigningDigest(networkID [32]byte) [32]byte {
	preimage := append(make([]byte, 0, 128), voteDomain...)
	return sha256.Sum256(appendStatement(append(preimage, networkID[:]...), v.Kind, v.Subject))
}

// conflictsWith reports whether no correct voter casts both v and other.
func (v *Vote) conflictsWith(other *Vote) bool {
	switch {
	case v.Voter != other.Voter || v.Subject.View != other.Subject.View:
		return false
	case v.Kind == other.Kind:
		return v.Subject != other.Subject
	}
	return v.Kind != Notarize && other.Kind != Notarize
}

func (*Vote) kind() messageKind { return kindVote }

func (v *Vote) appendBody(buffer []byte) []byte {
	return v.appendTo(appendStatement(buffer, v.Kind, v.Subject))
}

func readVote(decoder *codec.Decoder) *Vote {
	kind, subject := readStatement(decoder)
	return &Vote{Kind: kind, Subject: subject, VoterSignature: readVoterSignature(decoder)}
}

func appendStatement(buffer []byte, kind VoteKind, subject BlockID) []byte {
	return subject.Append(append(buffer, byte(kind)))
}

func readStatement(decoder *codec.Decoder) (VoteKind, BlockID) {
	kind, subject := VoteKind(decoder.Int(int(voteKindCount)-1)), ReadBlockID(decoder)
	if kind == Nullify && subject != (BlockID{View: subject.View}) {
		decoder.Failf("nullify vote names block %v", subject)
	}
	return kind, subject
}

// Certificate is a quorum of votes of one kind for one subject.
type Certificate struct {
	Kind    VoteKind
	Subject BlockID
	// Signatures is not empty and is strictly increasing in Voter. The decoder
	// enforces both, so that no voter is counted twice.
	Signatures []VoterSignature
}

func (c *Certificate) voteAt(index int) *Vote {
	return &Vote{Kind: c.Kind, Subject: c.Subject, VoterSignature: c.Signatures[index]}
}

func (*Certificate) kind() messageKind { return kindCertificate }

func (c *Certificate) appendBody(buffer []byte) []byte {
	buffer = codec.AppendCount(appendStatement(buffer, c.Kind, c.Subject), len(c.Signatures))
	for index := range c.Signatures {
		buffer = c.Signatures[index].appendTo(buffer)
	}
	return buffer
}

func readCertificate(decoder *codec.Decoder) *Certificate {
	kind, subject := readStatement(decoder)
	signatures := codec.ReadBoundedList(decoder, MaxVoterCount, readVoterSignature)
	if len(signatures) == 0 {
		decoder.Failf("certificate has no signatures")
	}
	for index := 1; index < len(signatures); index++ {
		if previous, signer := signatures[index-1].Voter, signatures[index].Voter; signer <= previous {
			decoder.Failf("signer %d follows signer %d, expected distinct increasing signers", signer, previous)
		}
	}
	return &Certificate{Kind: kind, Subject: subject, Signatures: signatures}
}

// Evidence is a pair of votes by one voter that no correct voter casts.
type Evidence struct {
	First, Second Vote
}

// AppendBinary appends the canonical bytes of e. It never fails.
func (e *Evidence) AppendBinary(buffer []byte) ([]byte, error) {
	return e.Second.appendBody(e.First.appendBody(append(buffer, formatVersion))), nil
}

// DecodeEvidence decodes what Evidence.AppendBinary wrote.
func DecodeEvidence(data []byte) (Evidence, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(formatVersion)
	evidence := Evidence{First: *readVote(decoder), Second: *readVote(decoder)}
	return evidence, decoder.Finish()
}

// Verify returns an error unless the votes conflict and isValid accepts both
// signatures. isValid has the meaning of Signer.Verify.
func (e *Evidence) Verify(networkID [32]byte, isValid func(voter int, digest [32]byte, signature [64]byte) bool) error {
	if !e.First.conflictsWith(&e.Second) {
		return errors.New("consensus: the votes do not conflict")
	}
	for _, vote := range []*Vote{&e.First, &e.Second} {
		if !isValid(vote.Voter, vote.SigningDigest(networkID), vote.Signature) {
			return newSignatureError(vote)
		}
	}
	return nil
}

func newSignatureError(vote *Vote) error {
	return fmt.Errorf("consensus: invalid signature of voter %d on %v vote in view %d", vote.Voter, vote.Kind, vote.Subject.View)
}
