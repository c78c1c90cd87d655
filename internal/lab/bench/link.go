package bench

import (
	"bufio"
	"encoding/gob"
	"io"
	"math"
	"net"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/lab/fault/disruptive"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/protocol"
)

// linkVersion changes with the messages below and with the history encoding.
const linkVersion = 6

// link is the TCP connection between the coordinator and one generator. The coordinator sends an
// assignment, commandStart and commandStop, in that order, and any number of commandSendPart.
// The generator sends an update when it has connected its traders, and then periodically until one
// has IsFinal set. It sends a part of its history only on request, so no update waits for the checker.
// The coordinator closes the link once it has everything. Either side gives up if that happens earlier.
type link struct {
	net.Conn
	*gob.Decoder
	// reader is that of the Decoder, which reads nothing beyond a message.
	reader *bufio.Reader

	writeMutex sync.Mutex
	encoder    *gob.Encoder
	copyBuffer []byte
}

func newLink(connection net.Conn) *link {
	reader := bufio.NewReader(connection)
	return &link{Conn: connection, Decoder: gob.NewDecoder(reader), reader: reader, encoder: gob.NewEncoder(connection)}
}

// writeMessage is safe for concurrent use.
func (l *link) writeMessage(message any) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return l.encoder.Encode(message)
}

// writePart sends header and then the history's bytes, which gob would copy several times.
func (l *link) writePart(header partHeader, data io.Reader) error {
	const copyBufferBytes = 256 << 10
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if err := l.encoder.Encode(generatorMessage{Part: &header}); err != nil {
		return err
	}
	l.copyBuffer = slices.Grow(l.copyBuffer, copyBufferBytes)
	// The wrapper hides the connection's ReadFrom, which would use a smaller buffer of its own.
	_, err := io.CopyBuffer(struct{ io.Writer }{l.Conn}, data, l.copyBuffer[:copyBufferBytes])
	return err
}

// readPart reads the bytes that follow header.
func (l *link) readPart(header *partHeader) (historyPart, error) {
	if err := protocol.CheckRange("the history's length", header.Length, 0, math.MaxInt32); err != nil {
		return historyPart{}, err
	}
	part := historyPart{make([]byte, header.Length), header.CompleteThrough}
	_, err := io.ReadFull(l.reader, part.data)
	return part, err
}

// generatorMessage has one of its fields.
type generatorMessage struct {
	Update *update
	Part   *partHeader
	// IsLast follows the final update and the last part.
	IsLast bool
	Error  string
}

type partHeader struct {
	Length          int64
	CompleteThrough uint64
}

// historyPart is the encoded history between two updates.
type historyPart struct {
	data            []byte
	completeThrough uint64
}

// assignment gives a generator its part of the load.
type assignment struct {
	Version      int
	Workload     *workload.Workload
	Network      protocol.NetworkFile
	Index, Count int
	// SubscriberPartCount is that of loadgen.Options. The disruptors' process follows those parts.
	SubscriberPartCount int
	// IsRemote is set unless the coordinator has started the generator on its own machine.
	IsRemote   bool
	IsProfiled bool
}

func (a *assignment) countProcesses() int {
	return a.Count + a.SubscriberPartCount + countDisruptorProcesses(a.Workload)
}

type command uint8

const (
	commandStart command = iota + 1
	commandStop
	commandSendPart
)

// update is a generator's state.
type update struct {
	// CompleteThrough is that of the history that has been spooled.
	CompleteThrough uint64
	// SettledBatch is the highest batch that any of the generator's connections has seen.
	SettledBatch uint64
	Usage        cluster.Usage
	// IsDrained is set once every operation has been sent and answered.
	IsDrained              bool
	IsFinal                bool
	RefusedSubscriberCount int
	// CPUProfile is in the final update, if the assignment asked for it.
	CPUProfile []byte
	// DisruptorEffects is set by the process of the client faults, whose Index equals Count.
	DisruptorEffects []disruptive.Effect
}
