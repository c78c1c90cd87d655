package bench

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"math"
	"net"
	"slices"

	"kiwara.example/kiwara/internal/lab/fault/disruptive"
	"kiwara.example/kiwara/internal/lab/loadgen"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/protocol"
)

// linkVersion changes with the messages below and with the history encoding.
const linkVersion = 4

// link is the TCP connection between the coordinator and one generator. The
// coordinator sends an assignment, commandStart and commandStop, in that order.
// The generator sends an update when it has connected its traders, and then
// periodically until one has IsFinal set. Either side gives up if the other closes it.
type link struct {
	net.Conn
	*gob.Encoder
	*gob.Decoder
	// reader is that of the Decoder, which reads nothing beyond a message.
	reader *bufio.Reader
}

func newLink(connection net.Conn) *link {
	reader := bufio.NewReader(connection)
	return &link{connection, gob.NewEncoder(connection), gob.NewDecoder(reader), reader}
}

// queuedUpdate is an update that waits for the link.
type queuedUpdate struct {
	message update
	history loadgen.History
}

// writeUpdate sends the message and then the history's bytes, which gob would copy several times. It releases the history.
func (l *link) writeUpdate(queued queuedUpdate) error {
	message, taken := queued.message, queued.history
	defer taken.Release()
	message.CompleteThrough = taken.CompleteThrough
	for _, block := range taken.Blocks {
		message.HistoryBytes += len(block)
	}
	if err := l.Encode(message); err != nil {
		return err
	}
	blocks := net.Buffers(slices.Clone(taken.Blocks))
	_, err := blocks.WriteTo(l.Conn)
	return err
}

func (l *link) readUpdate() (message update, part historyPart, err error) {
	if err := l.Decode(&message); err != nil {
		return message, part, err
	}
	if message.Error != "" {
		return message, part, errors.New(message.Error)
	}
	if err := protocol.CheckRange("the history's length", message.HistoryBytes, 0, math.MaxInt32); err != nil {
		return message, part, err
	}
	part = historyPart{make([]byte, message.HistoryBytes), message.CompleteThrough}
	_, err = io.ReadFull(l.reader, part.data)
	return message, part, err
}

// assignment gives a generator its part of the load.
type assignment struct {
	Version      int
	Workload     *workload.Workload
	Network      protocol.NetworkFile
	Index, Count int
	// IsRemote is set unless the coordinator has started the generator on its own machine.
	IsRemote   bool
	IsProfiled bool
}

type command uint8

const (
	commandStart command = iota + 1
	commandStop
)

// update is a generator's state. The history since its previous update follows it.
type update struct {
	HistoryBytes    int
	CompleteThrough uint64
	// SettledBatch is the highest batch that any of the generator's connections has seen.
	SettledBatch uint64
	Usage        cluster.Usage
	// IsDrained is set once every operation has been sent and answered.
	IsDrained bool
	IsFinal   bool
	// CPUProfile is in the final update, if the assignment asked for it.
	CPUProfile []byte
	// DisruptorEffects is set by the process of the client faults, whose Index equals Count.
	DisruptorEffects []disruptive.Effect
	Error            string
}
