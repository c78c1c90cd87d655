package governance

import (
	"math"

	"kiwara.example/kiwara/internal/node"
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
	decoded := readUpdate(decoder, maxAmendments)
	return decoded, decoder.Finish()
}

func readUpdate(decoder *codec.Decoder, maxAmendments int) update {
	decoder.Version(updateVersion)
	return update{decoder.Int(math.MaxInt32), codec.ReadBoundedList(decoder, maxAmendments, protocol.ReadLiveAmendment)}
}

// updateExtension follows an update in a message. It is not stored.
type updateExtension struct {
	// areRecoveriesVouched is set by a ledger node while f + 1 connected matchers have sent it exactly its own recoveries.
	areRecoveriesVouched bool
	// historyConfirmation is a matcher's latest, or nil.
	historyConfirmation *protocol.HistoryConfirmation
}

func encodeMessage(base update, extension updateExtension) node.Message {
	payload := codec.AppendBool(base.encode(), extension.areRecoveriesVouched)
	if extension.historyConfirmation != nil {
		payload = extension.historyConfirmation.Append(payload)
	}
	return node.Message{Kind: node.KindAmendments, Payload: payload}
}

func decodeMessage(payload []byte) (base update, extension updateExtension, err error) {
	decoder := codec.NewDecoder(payload)
	base = readUpdate(decoder, maxMessageAmendments)
	extension.areRecoveriesVouched = decoder.Bool()
	if decoder.Remaining() > 0 {
		extension.historyConfirmation = new(protocol.ReadHistoryConfirmation(decoder))
	}
	return base, extension, decoder.Finish()
}
