package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// LiveAmendment is a Change that a quorum of matcher operators has signed, and that a running
// network adopts without a restart. Live amendments are numbered, stored and sent apart from
// those of type Amendment, which clients of release 0.2.0 decode.
type LiveAmendment struct {
	// Sequence numbers a network's live amendments from 1.
	Sequence uint32 `json:"sequence"`
	// EffectiveBatch is the first batch to which Change applies.
	EffectiveBatch uint64 `json:"effective_batch" jsonfile:"required"`
	Change         Change `json:"change" jsonfile:"required"`
	// Signatures are those of the matchers as of the batch before EffectiveBatch.
	Signatures Signatures `json:"signatures"`
}

// Digest returns the digest that operators sign.
func (a *LiveAmendment) Digest(network *Network) Hash {
	buffer := binary.BigEndian.AppendUint32([]byte{LiveAmendmentVersion}, a.Sequence)
	buffer = codec.AppendBytes(binary.BigEndian.AppendUint64(buffer, a.EffectiveBatch), a.Change.Kind)
	for _, name := range slices.Sorted(maps.Keys(a.Change.Arguments)) {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, name), a.Change.Arguments[name])
	}
	return network.Digest(DomainLiveAmendment, buffer)
}

// ProposeLiveAmendment returns n's next live amendment, unsigned.
func (n *Network) ProposeLiveAmendment(change Change, effectiveBatch uint64) (*LiveAmendment, error) {
	current := n.schedule.Load()
	amendment := &LiveAmendment{Sequence: uint32(len(current.amendments) + 1), EffectiveBatch: effectiveBatch, Change: change}
	_, err := current.extend(&n.Topology, amendment)
	return amendment, err
}

// Adopt verifies that amendment is n's next live amendment, and applies it to n in place.
func (n *Network) Adopt(amendment *LiveAmendment) error {
	extended, err := n.schedule.Load().extend(&n.Topology, amendment)
	if err == nil {
		err = n.VerifyQuorum(amendment.EffectiveBatch-1, amendment.Digest(n), amendment.Signatures)
	}
	if err != nil {
		return fmt.Errorf("live amendment %d: %w", amendment.Sequence, err)
	}
	n.schedule.Store(extended)
	return nil
}

func (s *schedule) extend(topology *Topology, a *LiveAmendment) (*schedule, error) {
	next, sequence := *s.periods[len(s.periods)-1], uint32(len(s.amendments)+1)
	err := errors.Join(CheckRange("sequence", a.Sequence, sequence, sequence), CheckRange("effective_batch", a.EffectiveBatch, next.FirstBatch+1, math.MaxInt64))
	if err != nil {
		return nil, err
	}
	next.FirstBatch, next.startsEpochSetup = a.EffectiveBatch, false
	return &schedule{append(slices.Clip(s.amendments), a), append(slices.Clip(s.periods), &next)}, a.Change.apply(topology, &next)
}
