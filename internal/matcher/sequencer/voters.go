package sequencer

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// VoterSchedule decides the protocol.Voters of each cut. It is an immutable value.
type VoterSchedule struct {
	protocol.Voters
	// IsSet is false while the batches have only protocol.Network.GetImpliedVoters: before the first live
	// amendment, in the blocks of release 0.5.0 and earlier, and in the state that a recovery installs.
	IsSet bool
	// transitionBatch is the first batch that named Next, and 0 outside a transition.
	transitionBatch uint64
}

// GetStated returns the voters that the batch's slices state, or nil.
func (v VoterSchedule) GetStated() *protocol.Voters {
	if !v.IsSet {
		return nil
	}
	return &v.Voters
}

// applyCut returns the schedule as of the cut marker. It reads only amendments that are in force in that batch, and so final.
//
// Any f + 1 reports include a correct one, and every marker has f + 1 correct ones. So f liars can neither force nor block a step.
func (v VoterSchedule) applyCut(network *protocol.Network, marker Marker, hasAmendments bool) VoterSchedule {
	batch, threshold := marker.ID().Batch, network.MaxFaulty()+1
	inForce := network.ConfigurationAt(batch).Number
	if !v.IsSet {
		if hasAmendments && marker.countReports(func(report *Report) bool { return report.version >= readinessReportVersion }) >= threshold {
			return VoterSchedule{Voters: protocol.Voters{Current: inForce, Next: inForce}, IsSet: true}
		}
		return v
	}
	for number := int64(inForce); number >= int64(v.Current); number-- {
		readyCount := marker.countReports(func(report *Report) bool { return report.ReadyConfiguration == uint32(number) })
		if readyCount >= threshold && network.GetConfiguration(uint32(number)) != nil {
			return v.ApplyReadyConfiguration(network, batch, uint32(number))
		}
	}
	return v
}

// ApplyReadyConfiguration returns the schedule as of the cut of batch, of whose reports f + 1 name the configuration number, at least Current.
//
// That starts, redirects, cancels or completes a transition. Only the last step changes Current, and only to a configuration
// that the previous MaxUnsettledBatches batches have named as Next.
func (v VoterSchedule) ApplyReadyConfiguration(network *protocol.Network, batch uint64, number uint32) VoterSchedule {
	switch {
	case number == v.Current:
		v.Next, v.transitionBatch = number, 0
	case number != v.Next:
		v.Next, v.transitionBatch = number, batch
	case batch >= v.transitionBatch+network.Parameters.MaxUnsettledBatches:
		v.Current, v.transitionBatch = v.Next, 0
	}
	return v
}

func (v VoterSchedule) append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(v.Current)), uint64(v.Next))
	return binary.AppendUvarint(buffer, v.transitionBatch)
}

func readVoterSchedule(decoder *codec.Decoder) VoterSchedule {
	return VoterSchedule{protocol.Voters{Current: decoder.Uvarint32(), Next: decoder.Uvarint32()}, true, decoder.Uvarint()}
}
