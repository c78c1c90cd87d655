package clientcore

import (
	"fmt"
	"time"
)

// Silence is counted in ticks, so that a pause of the client's own process is not taken for a
// stalled gateway.
const (
	ticksPerStallTimeout = 3
	// busyProbeTicks is the lowest count that implies one whole tick of silence.
	busyProbeTicks = 2
	idleProbeTicks = 6
	// handshakeTimeoutTicks allows for the many handshakes that follow the loss of a gateway.
	handshakeTimeoutTicks = 3 * ticksPerStallTimeout
)

func (c *Core) getTickInterval() time.Duration { return c.config.StallTimeout / ticksPerStallTimeout }

func (c *Core) scheduleTick() {
	c.scheduleCall(c.getTickInterval(), func() {
		c.scheduleTick()
		if c.isGatewayStalled() {
			c.HandleDisconnect(fmt.Errorf("gateway sent nothing for %s", time.Duration(c.connection.silentTicks-1)*c.getTickInterval()))
		}
		c.retryEnvelopes()
	})
}

// isGatewayStalled counts one tick, and probes a gateway that has become silent.
func (c *Core) isGatewayStalled() bool {
	state := &c.connection
	state.silentTicks++
	if state.phase != phaseReady {
		return state.silentTicks > handshakeTimeoutTicks
	}
	if state.probeTicks > 0 {
		state.probeTicks++
		return state.probeTicks >= ticksPerStallTimeout
	}
	wasBusy := state.isBusy
	state.isBusy = c.pendingOperationCount+len(c.queries) > 0
	if state.silentTicks < idleProbeTicks && (!state.isBusy || state.silentTicks < busyProbeTicks) {
		return false
	}
	if state.probeTicks = 1; state.isBusy && !wasBusy {
		// The silence began before the work did, whose answer usually makes the probe unnecessary.
		c.scheduleCall(c.getTickInterval()/2, c.sendProbe)
	} else {
		c.sendProbe()
	}
	return false
}

// sendProbe does nothing if a frame has arrived since the probe became due.
func (c *Core) sendProbe() {
	if c.connection.probeTicks > 0 {
		c.sendMessage(newProgressRequest())
	}
}
