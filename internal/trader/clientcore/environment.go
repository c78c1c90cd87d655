package clientcore

import (
	"encoding/binary"
	"math"
	"time"
)

// Environment is a Core's only access to the network, the clock and randomness. No method blocks
// or calls the Core before it returns.
type Environment interface {
	Now() time.Time
	// After calls callback after delay, serialized with the Core's methods.
	After(delay time.Duration, callback func())
	FillRandom(buffer []byte)
	// Connect opens a connection whose events go to receiver, serialized with the Core's methods.
	Connect(gateway int, receiver Receiver) Connection
}

// Connection is a reliable, ordered connection to a gateway.
type Connection interface {
	// Send queues an encoded ClientFrame. It is not called before the first frame has arrived.
	Send(frame []byte)
	Close()
}

// Receiver takes the events of one Connection. It ignores those that follow Connection.Close.
type Receiver interface {
	// HandleFrame processes an encoded ServerFrame.
	HandleFrame(encoded []byte)
	// HandleDisconnect reports the connection's failure, including a failure to open.
	HandleDisconnect(err error)
}

// clock is an Environment whose timers end when the Core stops.
type clock struct {
	Environment
	isStopped bool
	// scratch saves drawUint16 an allocation.
	scratch [2]byte
}

func (c *clock) schedule(delay time.Duration, callback func()) {
	c.After(delay, func() {
		if !c.isStopped {
			callback()
		}
	})
}

func (c *clock) drawUint16() uint16 {
	c.FillRandom(c.scratch[:])
	return binary.BigEndian.Uint16(c.scratch[:])
}

// drawDuration returns a uniformly random duration in [shortest, longest).
func (c *clock) drawDuration(shortest, longest time.Duration) time.Duration {
	return shortest + (longest-shortest)*time.Duration(c.drawUint16())/(math.MaxUint16+1)
}
