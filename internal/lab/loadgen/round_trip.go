package loadgen

import (
	"bytes"
	"sync"
	"time"
)

// delayFrames is the clientconn.Interceptor of client_round_trip_ms and site_round_trips_ms.
func (c *connection) delayFrames(gateway int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
	load := c.generator.options.Workload
	delay := (load.ClientRoundTrip() + load.GetSiteRoundTrip(int(c.index), gateway)) / 2
	if delay == 0 {
		return send, deliver
	}
	return (&delayLine{delay: delay, forward: send}).addFrame, (&delayLine{delay: delay, forward: deliver}).addFrame
}

// delayLine forwards each frame after a constant delay, in order.
type delayLine struct {
	delay   time.Duration
	forward func(frame []byte)
	// forwardMutex orders the timers' calls of forward. It is taken before framesMutex.
	forwardMutex, framesMutex sync.Mutex
	frames                    [][]byte
}

func (d *delayLine) addFrame(frame []byte) {
	d.framesMutex.Lock()
	defer d.framesMutex.Unlock()
	d.frames = append(d.frames, bytes.Clone(frame))
	time.AfterFunc(d.delay, d.forwardOldest)
}

func (d *delayLine) forwardOldest() {
	d.forwardMutex.Lock()
	defer d.forwardMutex.Unlock()
	d.framesMutex.Lock()
	frame := d.frames[0]
	d.frames[0], d.frames = nil, d.frames[1:]
	d.framesMutex.Unlock()
	d.forward(frame)
}
