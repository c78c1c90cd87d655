package protocol

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

// Amendment is a change of a member that releases up to 0.3.0 created, and that nodes load at their start.
// Stored ones still verify. New changes are a LiveAmendment of kind ChangeMember.
type Amendment struct {
	// Sequence numbers a network's amendments from 1.
	Sequence uint32 `json:"sequence"`
	// EffectiveBatch is the first batch in which Node is Member.
	EffectiveBatch uint64       `json:"effective_batch" jsonfile:"required"`
	Node           internode.ID `json:"node" jsonfile:"required"`
	// Previous is the member that is replaced. It is zero if a gateway is added.
	Previous Member `json:"previous,omitzero"`
	Member   Member `json:"member"`
	// Signatures are those of the matchers as of the batch before EffectiveBatch.
	Signatures Signatures `json:"signatures"`
}

// Append appends the canonical bytes of every field but Signatures.
func (a *Amendment) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, AmendmentVersion), a.Sequence)
	buffer = binary.BigEndian.AppendUint64(buffer, a.EffectiveBatch)
	buffer = codec.AppendCount(append(buffer, byte(a.Node.Role)), a.Node.Index)
	return a.Member.append(a.Previous.append(buffer))
}

func (m *Member) append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, m.Key[:]...), m.Epoch)
	for _, text := range []string{m.Name, m.Address, m.ClientAddress} {
		buffer = codec.AppendBytes(buffer, text)
	}
	return buffer
}

// Digest returns the digest that operators sign.
func (a *Amendment) Digest(network *Network) Hash {
	return network.Digest(DomainAmendment, a.Append(nil))
}

// AffectsCertificates reports whether a replaces a matcher's key or adds a gateway. Either
// changes what is signed from the effective batch on.
func (a *Amendment) AffectsCertificates() bool {
	return a.Member.Epoch != a.Previous.Epoch || a.Previous == (Member{})
}

// CheckPending returns an error unless a takes effect after batch, which the node id has reached.
func (a *Amendment) CheckPending(id internode.ID, batch uint64) error {
	if a.EffectiveBatch > batch {
		return nil
	}
	return fmt.Errorf("effective_batch is %d, but %s has already reached batch %d", a.EffectiveBatch, id, batch)
}

// Amend verifies that amendment is n's next one and has a quorum, and returns the amended network.
func (n *Network) Amend(amendment *Amendment) (*Network, error) {
	amended, err := n.applyAmendment(amendment)
	if err == nil {
		err = n.VerifyQuorum(amendment.EffectiveBatch-1, amendment.Digest(n), amendment.Signatures)
	}
	if err != nil {
		return nil, fmt.Errorf("amendment %d: %w", amendment.Sequence, err)
	}
	return amended, nil
}

// AmendFromGateway is Amend for an amendment from an untrusted source. Its effective batch selects the keys
// that verify it, and may precede every live amendment, so a signer whose key one of those replaces is refused.
func (n *Network) AmendFromGateway(amendment *Amendment) (*Network, error) {
	latest := n.getLatestPeriod()
	for _, signed := range amendment.Signatures {
		signer := internode.Matcher(int(signed.Signer))
		if latest.getMember(&n.Topology, signer).Key != n.Topology.GetMember(signer).Key {
			return nil, fmt.Errorf("amendment %d: a live amendment replaces the key of its signer %s, so only a network file can supply it", amendment.Sequence, signer)
		}
	}
	return n.Amend(amendment)
}

// EncodeAmendments returns the JSON of each of n's amendments, which gateways pass on to clients.
func (n *Network) EncodeAmendments() [][]byte { return encodeEach(n.Amendments) }

// EncodeLiveAmendments is EncodeAmendments for the live amendments.
func (s *Schedule) EncodeLiveAmendments() [][]byte { return encodeEach(s.LiveAmendments()) }

func encodeEach[T Amendment | LiveAmendment](amendments []T) (encoded [][]byte) {
	for i := range amendments {
		text, err := json.Marshal(&amendments[i])
		if err != nil {
			panic(err) // No field has a value that JSON cannot represent.
		}
		encoded = append(encoded, text)
	}
	return encoded
}

// applyAmendment checks everything but the signatures.
func (n *Network) applyAmendment(amendment *Amendment) (*Network, error) {
	if err := n.validateAmendment(amendment); err != nil {
		return nil, err
	}
	file := n.NetworkFile
	file.Amendments = append(slices.Clip(file.Amendments), *amendment)
	members, index := file.getMemberList(amendment.Node.Role), amendment.Node.Index
	*members = slices.Replace(slices.Clone(*members), index, min(index+1, len(*members)), amendment.Member)
	amended, err := NewNetwork(file)
	if err != nil {
		return nil, err
	}
	amended.snapshot.Store(replaySchedule(&file, n.LiveAmendments()))
	return amended, nil
}

func (n *Network) validateAmendment(a *Amendment) error {
	previous, minBatch := n.GetMember(a.Node), uint64(1)
	if count := len(n.Amendments); count > 0 {
		minBatch = n.Amendments[count-1].EffectiveBatch
	}
	switch {
	case int(a.Sequence) != len(n.Amendments)+1:
		return fmt.Errorf("sequence is %d, expected %d", a.Sequence, len(n.Amendments)+1)
	case previous != n.Topology.GetMember(a.Node):
		return fmt.Errorf("a live amendment has changed %s, so only another live amendment can", a.Node)
	case a.Previous != previous && previous != Member{}:
		return fmt.Errorf("previous is %+v, but %s is %+v", a.Previous, a.Node, previous)
	case a.Previous != previous:
		return fmt.Errorf("node is %s, expected an existing node because previous is set", a.Node)
	}
	return cmp.Or(checkSuccessor(a.Node, previous, a.Member, len(n.Gateways)), CheckRange("effective_batch", a.EffectiveBatch, minBatch, math.MaxInt64))
}
