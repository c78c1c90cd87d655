package escrow

import (
	"encoding/binary"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// OverlapBatches is the number of batches of an epoch that also admit its predecessor.
const OverlapBatches = 300

// Epoch is one generation of master keys.
type Epoch struct {
	Number uint32
	// FirstBatch to LastBatch admit the epoch's envelopes. LastBatch is math.MaxUint64 until
	// a later epoch is defined or the network leaves escrow.
	FirstBatch, LastBatch uint64
	// Keys has one entry per set.
	Keys []KeyReference
}

func (e *Epoch) isAdmittedIn(batch uint64) bool { return e.FirstBatch <= batch && batch <= e.LastBatch }

// Schedule is the epochs as of one cut. It is an immutable value, and a function of the
// markers and the amendments. A network whose traders reveal has the zero Schedule.
type Schedule struct {
	// Epochs is in increasing order. It keeps an epoch until the cut proves its last batch settled.
	Epochs []Epoch

	cutBatch uint64
	// awaitsFirstEpoch is set until the first epoch of a network that was created with escrow starts.
	awaitsFirstEpoch bool
}

// IsZero reports whether s is the zero Schedule.
func (s Schedule) IsZero() bool { return len(s.Epochs) == 0 && !s.awaitsFirstEpoch }

// GetCurrent returns the epoch of the cut's header, which is 0 unless the matchers open that batch.
func (s Schedule) GetCurrent() uint32 { return s.GetCurrentAt(s.cutBatch) }

// GetCurrentAt is GetCurrent for the cut or an earlier batch that it does not prove settled.
func (s Schedule) GetCurrentAt(batch uint64) uint32 {
	for i := len(s.Epochs) - 1; i >= 0; i-- {
		if s.Epochs[i].isAdmittedIn(batch) {
			return s.Epochs[i].Number
		}
	}
	return 0
}

// Admits reports whether the cut admits an envelope whose Epoch is number.
func (s Schedule) Admits(number uint32) bool {
	if number == 0 {
		return s.GetCurrent() == 0 && !s.awaitsFirstEpoch
	}
	epoch := s.FindEpoch(number)
	return epoch != nil && epoch.isAdmittedIn(s.cutBatch)
}

// FindEpoch returns the read-only epoch with number, or nil.
func (s Schedule) FindEpoch(number uint32) *Epoch {
	for i := range s.Epochs {
		if s.Epochs[i].Number == number {
			return &s.Epochs[i]
		}
	}
	return nil
}

// ApplyCut returns the schedule as of the next cut, batch, whose reports carry definitions.
// The first one for the requested epoch defines it, from the following cut. Others are ignored,
// so a setup that a later request supersedes never defines an epoch.
func (s Schedule) ApplyCut(network *protocol.Network, batch uint64, definitions []Definition) Schedule {
	next := Schedule{cutBatch: batch}
	for _, epoch := range s.Epochs {
		if epoch.LastBatch > network.ComputeProvenSettledBatch(batch) {
			next.Epochs = append(next.Epochs, epoch)
		}
	}
	requested, setupBatch := network.EscrowSetupAt(batch)
	index := slices.IndexFunc(definitions, func(d Definition) bool { return d[0].Epoch == requested && d[0].SetupBatch == setupBatch })
	if requested == 0 {
		next.endEpochs(batch - 1)
	} else if index >= 0 && next.FindEpoch(requested) == nil {
		next.endEpochs(batch + OverlapBatches)
		next.Epochs = append(next.Epochs, Epoch{requested, batch + 1, math.MaxUint64, definitions[index].selectKeys(network)})
	}
	next.awaitsFirstEpoch = (batch == 1 || s.awaitsFirstEpoch) && requested != 0 && next.GetCurrent() == 0
	if next.IsZero() {
		return Schedule{}
	}
	return next
}

func (s Schedule) endEpochs(lastBatch uint64) {
	for i := range s.Epochs {
		s.Epochs[i].LastBatch = min(s.Epochs[i].LastBatch, lastBatch)
	}
}

// Append appends the canonical bytes of s, which is not zero.
func (s Schedule) Append(buffer []byte) []byte {
	return codec.AppendList(codec.AppendBool(buffer, s.awaitsFirstEpoch), s.Epochs, func(epoch *Epoch, buffer []byte) []byte {
		buffer = binary.BigEndian.AppendUint32(buffer, epoch.Number)
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, epoch.FirstBatch), epoch.LastBatch)
		return codec.AppendList(buffer, epoch.Keys, func(key *KeyReference, buffer []byte) []byte { return append(key.Append(buffer), key.Hash[:]...) })
	})
}

// ReadSchedule reads what Schedule.Append wrote as of cutBatch.
func ReadSchedule(decoder *codec.Decoder, cutBatch uint64) Schedule {
	readKey := func(decoder *codec.Decoder) KeyReference { return KeyReference{ReadKeyID(decoder), decoder.Hash()} }
	s := Schedule{cutBatch: cutBatch, awaitsFirstEpoch: decoder.Bool()}
	s.Epochs = codec.ReadList(decoder, func(decoder *codec.Decoder) Epoch {
		return Epoch{protocol.ReadEpoch(decoder), decoder.Uvarint(), decoder.Uvarint(), codec.ReadList(decoder, readKey)}
	})
	if s.IsZero() {
		decoder.Failf("the escrow schedule is empty")
	}
	return s
}

// RestartSchedule returns the schedule as of cutBatch of a network that has lost its master keys.
// Under escrow, it admits nothing until the next epoch starts.
func RestartSchedule(network *protocol.Network, cutBatch uint64) Schedule {
	if network.RevealModeAt(cutBatch+1) != protocol.RevealEscrow {
		return Schedule{}
	}
	return Schedule{cutBatch: cutBatch, awaitsFirstEpoch: true}
}
