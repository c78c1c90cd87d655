package fix

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
)

// A record of the journal is an entry in JSON, or a sent message: messageRecordKind, its sequence number and its bytes.
// Most records are messages. Releases up to 0.5.0 stored those as entries too.
const (
	messageRecordKind  = 1
	messageHeaderBytes = 1 + 8
)

// stagedRecord is applied to the state and not yet in the log. It is entry or, if that is nil, message.
type stagedRecord struct {
	entry    *entry
	sequence int
	message  []byte
}

func appendMessageHeader(header []byte, sequence int) []byte {
	return binary.BigEndian.AppendUint64(append(header, messageRecordKind), uint64(sequence))
}

func newMessageEntry(sequence int, message []byte) entry {
	return entry{Message: message, MessageSequence: sequence, NextSenderSequence: sequence + 1, NeedsConfirmation: isReport(message)}
}

// decodeEntry fails for a checkpoint that does not belong to id.
func decodeEntry(record []byte, id identity) (*entry, error) {
	if len(record) > messageHeaderBytes && record[0] == messageRecordKind {
		return new(newMessageEntry(int(binary.BigEndian.Uint64(record[1:])), record[messageHeaderBytes:])), nil
	}
	e := &entry{}
	if err := json.Unmarshal(record, e); err != nil || e.Checkpoint == nil {
		return e, err
	}
	if e.Checkpoint.Identity.Version == 1 {
		id.Version = 1
	}
	if e.Checkpoint.Identity != id {
		return nil, fmt.Errorf("%w: the journal belongs to %+v, expected %+v", errForeignJournal, e.Checkpoint.Identity, id)
	}
	return e, nil
}
