package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// amendmentTag starts the list of live amendments that precedes a payload or an encoded State that
// has any. It differs from the version byte of both.
const amendmentTag = 0xA0

func appendAmendmentPrefix(buffer []byte, amendments []protocol.LiveAmendment) []byte {
	if len(amendments) == 0 {
		return buffer
	}
	return codec.AppendList(append(buffer, amendmentTag), amendments, (*protocol.LiveAmendment).Append)
}

func readAmendmentPrefix(decoder *codec.Decoder) []protocol.LiveAmendment {
	if !decoder.SkipByte(amendmentTag) {
		return nil
	}
	amendments := codec.ReadList(decoder, protocol.ReadLiveAmendment)
	if len(amendments) == 0 {
		decoder.Failf("the list of live amendments is empty")
	}
	return amendments
}

// AttachAmendment returns payload with amendment, or payload alone if it is empty or has no room.
func AttachAmendment(payload []byte, amendment *protocol.LiveAmendment) []byte {
	prefix := appendAmendmentPrefix(nil, []protocol.LiveAmendment{*amendment})
	if len(payload) == 0 || len(prefix)+len(payload) > MaxPayloadBytes {
		return payload
	}
	return append(prefix, payload...)
}

// SplitPayload returns the unverified live amendments of a block's payload, and the input of DecodePayload.
func SplitPayload(payload []byte) (amendments []protocol.LiveAmendment, markers []byte, err error) {
	decoder := codec.NewDecoder(payload)
	amendments = readAmendmentPrefix(decoder)
	return amendments, payload[decoder.Offset():], decoder.Err()
}

// ApplyAmendment returns the state after the live amendment of a block's payload, if it has one,
// and the rest of the payload. s must be the state after a notarized block.
//
// It first makes network adopt the amendments that apply to the next cut. Those are final even if
// this matcher has not seen their finalization: see protocol.Network.GetMinEffectiveBatch.
func (s State) ApplyAmendment(network *protocol.Network, payload []byte) (State, []byte, error) {
	if err := s.AdoptAmendments(network, s.CutBatch+1); err != nil {
		return s, nil, err
	}
	amendments, markers, err := SplitPayload(payload)
	if err != nil || len(amendments) == 0 {
		return s, payload, err
	}
	if err := errors.Join(protocol.CheckRange("live amendment count", len(amendments), 1, 1), s.CheckAmendment(network, &amendments[0])); err != nil {
		return s, nil, err
	}
	s.Amendments = append(slices.Clip(s.Amendments), amendments[0])
	return s, markers, nil
}

// CheckAmendment returns an error unless the block after s may carry amendment. A change that only
// a later release knows is valid, so that matchers of different releases agree on every block.
func (s State) CheckAmendment(network *protocol.Network, amendment *protocol.LiveAmendment) error {
	err := errors.Join(protocol.CheckRange("confirmation count", len(amendment.Confirmations), 0, 0), amendment.VerifyApproval(network, s.CutBatch))
	if err == nil {
		err = amendment.CheckBlockDue(network, s.Amendments, s.CutBatch)
	}
	if err == nil {
		err = amendment.Validate(network, s.Amendments, s.CutBatch)
	}
	if err != nil && !errors.Is(err, protocol.ErrUnsupported) {
		return fmt.Errorf("live amendment %d: %w", amendment.Sequence, err)
	}
	return nil
}

// AdoptAmendments makes network adopt the amendments of s that take effect by batch, which must be final.
// It fails if this release cannot process the next cut.
func (s State) AdoptAmendments(network *protocol.Network, batch uint64) error {
	for i := len(network.LiveAmendments()); i < len(s.Amendments) && s.Amendments[i].EffectiveBatch <= batch; i++ {
		if err := network.AdoptFinalized(&s.Amendments[i]); err != nil {
			return err
		}
	}
	return network.CheckSupported(s.CutBatch + 1)
}
