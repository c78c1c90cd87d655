package commit

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Record is what an announcement needs of a stored batch. The zero value is that of an empty log.
type Record struct {
	Batch uint64
	// IsUnreadable is set if the batch came from a snapshot, or is damaged. Its voters are then unknown.
	IsUnreadable bool
	// StatesVoters is set if its slices have a protocol.SectionVoters.
	StatesVoters bool
	statedVoters protocol.Voters
}

// DescribeRecord returns the Record of a certified entry.
func DescribeRecord(entry *ledgerrpc.Entry) Record {
	record := Record{Batch: entry.Batch()}
	if len(entry.Slices) > 0 {
		record.statedVoters, record.StatesVoters = protocol.FindVoters(entry.Slices[0].Data)
	}
	return record
}

// GetVoters derives implied voters at each call, because network may adopt their amendment after the batch.
func (r Record) GetVoters(network *protocol.Network) protocol.Voters {
	if r.StatesVoters {
		return r.statedVoters
	}
	return network.GetImpliedVoters(r.Batch)
}
