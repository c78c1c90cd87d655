package governance

import (
	"math"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const updateVersion = 1

// update is the payload of node.KindAmendments, and the content of the stored file.
type update struct {
	// confirmedCount is the number of confirmed amendments that the writer has.
	confirmedCount int
	amendments     []protocol.LiveAmendment
}

func (u update) encode() []byte {
	return codec.AppendList(codec.AppendCount([]byte{updateVersion}, u.confirmedCount), u.amendments, (*protocol.LiveAmendment).Append)
}

func decodeUpdate(data []byte, maxAmendments int) (update, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(updateVersion)
	decoded := update{decoder.Int(math.MaxInt32), codec.ReadBoundedList(decoder, maxAmendments, protocol.ReadLiveAmendment)}
	return decoded, decoder.Finish()
}
