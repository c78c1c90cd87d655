package ledgerrpc

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

func newDecoder(payload []byte) *codec.Decoder {
	decoder := codec.NewDecoder(payload)
	decoder.Version(FormatVersion)
	return decoder
}

type identifier interface{ ~int | ~uint32 | ~uint64 }

func appendIDs[ID identifier](buffer []byte, ids []ID) []byte {
	buffer = codec.AppendCount(buffer, len(ids))
	for _, id := range ids {
		buffer = binary.AppendUvarint(buffer, uint64(id))
	}
	return buffer
}

// readIDs reads a strictly increasing list of identifiers of at most maximum.
func readIDs[ID identifier](decoder *codec.Decoder, maximum uint64) []ID {
	var ids []ID
	for i := range decoder.Int(MaxQueryIDs) {
		id := decoder.Uvarint()
		if id > maximum || (i > 0 && ID(id) <= ids[i-1]) {
			decoder.Failf("identifier %d at index %d is out of order or above %d", id, i, maximum)
			return nil
		}
		ids = append(ids, ID(id))
	}
	return ids
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendVoters(buffer []byte, voters protocol.Voters) []byte {
	return appendUvarints(buffer, uint64(voters.Current), uint64(voters.Next))
}

func readVoters(decoder *codec.Decoder) protocol.Voters {
	return protocol.Voters{Current: decoder.Uvarint32(), Next: decoder.Uvarint32()}
}
