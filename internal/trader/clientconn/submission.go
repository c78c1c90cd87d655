package clientconn

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Signals are closed as an envelope progresses.
type Signals struct {
	Acknowledged, Done chan struct{}
}

// Submission locates the operations of one Submit call.
type Submission struct {
	// Envelope may be read once Done is closed, and its acknowledgment once Acknowledged is.
	Envelope *clientcore.Envelope
	// FirstIndex is the index of the first operation in Envelope, which other submissions may share.
	FirstIndex int
	*Signals
}

// Submit appends operations to one envelope of trader.
func (c *Client) Submit(trader protocol.TraderID, operations ...protocol.Operation) (Submission, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	envelope, firstIndex, err := c.core.Submit(trader, 0, operations...)
	if err != nil {
		return Submission{}, err
	}
	if c.signals[envelope] == nil {
		c.signals[envelope] = &Signals{make(chan struct{}), make(chan struct{})}
	}
	return Submission{envelope, firstIndex, c.signals[envelope]}, nil
}

// Enqueue is Submit without signals. Config.OnEnvelope reports the outcome, with tag.
func (c *Client) Enqueue(trader protocol.TraderID, tag int64, operations ...protocol.Operation) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, _, err := c.core.Submit(trader, tag, operations...)
	return err
}

// Forward sends a duplicate of an envelope that another client of the same trader sealed. Its
// verdict goes to Hooks.OnVerdict and Hooks.OnAcknowledgments.
func (c *Client) Forward(envelope protocol.Envelope) {
	c.runLocked(func() { c.core.Forward(&envelope) })
}

// AcceptAcknowledgments takes a message from Hooks.OnAcknowledgments of a client that forwards c's
// envelopes. Without it, c reveals too late whenever a duplicate joins an earlier batch than its original.
func (c *Client) AcceptAcknowledgments(message *kiwarav1.Acknowledgments) (err error) {
	c.runLocked(func() { err = c.core.AcceptAcknowledgments(message) })
	return err
}

func (c *Client) signalAcknowledged(envelope *clientcore.Envelope) {
	if signals := c.signals[envelope]; signals != nil {
		close(signals.Acknowledged)
	}
}

func (c *Client) signalDone(envelope *clientcore.Envelope) {
	if signals := c.signals[envelope]; signals != nil {
		close(signals.Done)
		delete(c.signals, envelope)
	}
}
