package snapshot

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const minPreviousCallEndBytes = 2

func (s *Snapshot) appendCalls(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(s.endedCalls))
	for _, id := range s.endedCalls {
		buffer = codec.AppendUvarints(buffer, uint64(id))
	}
	buffer = codec.AppendCount(buffer, len(s.previousCallEndsMS))
	for _, id := range slices.Sorted(maps.Keys(s.previousCallEndsMS)) {
		buffer = codec.AppendUvarints(buffer, uint64(id), uint64(s.previousCallEndsMS[id]))
	}
	return buffer
}

// readCalls must follow readMarkets.
func (r *restorer) readCalls() {
	r.EndedCalls = codec.ReadList(r.decoder, r.readCallInstrument)
	for range r.decoder.Count(minPreviousCallEndBytes) {
		id := r.readCallInstrument(r.decoder)
		r.PreviousCallEndsMS[id] = int64(r.decoder.Uvarint())
	}
}

func (r *restorer) readCallInstrument(decoder *codec.Decoder) protocol.InstrumentID {
	id := protocol.InstrumentID(decoder.Uvarint32())
	if !r.HasInstrument(id) {
		decoder.Failf("instrument %d of a call does not exist", id)
	}
	return id
}
