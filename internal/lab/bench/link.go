package bench

import (
	"encoding/gob"
	"net"

	"kiwara.example/kiwara/internal/lab/fault/disruptive"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/protocol"
)

// linkVersion changes with the messages below and with the history encoding.
const linkVersion = 3

// link is the TCP connection between the coordinator and one generator. The
// coordinator sends an assignment, commandStart and commandStop, in that order.
// The generator sends an update when it has connected its traders, and then
// periodically until one has IsFinal set. Either side gives up if the other closes it.
type link struct {
	net.Conn
	*gob.Encoder
	*gob.Decoder
}

func newLink(connection net.Conn) *link {
	return &link{connection, gob.NewEncoder(connection), gob.NewDecoder(connection)}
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

// update is a generator's state and the history since its previous update.
type update struct {
	History []byte
	Usage   cluster.Usage
	// IsDrained is set once every operation has been sent and answered.
	IsDrained bool
	IsFinal   bool
	// CPUProfile is in the final update, if the assignment asked for it.
	CPUProfile []byte
	// DisruptorEffects is set by the process of the client faults, whose Index equals Count.
	DisruptorEffects []disruptive.Effect
	Error            string
}
