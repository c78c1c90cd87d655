package session

// deferringConnection holds back at most one frame, and sends it before any later one. Session.mutex guards it.
type deferringConnection struct {
	Connection
	buildDeferred func() []byte
}

func (c *deferringConnection) flushDeferred() {
	if build := c.buildDeferred; build != nil {
		c.buildDeferred = nil
		c.Connection.Send(build())
	}
}

func (c *deferringConnection) Send(frame []byte) {
	c.flushDeferred()
	c.Connection.Send(frame)
}

func (c *deferringConnection) Close() {
	c.flushDeferred()
	c.Connection.Close()
}

// DeferFrame sends the result of build with the next frame of s, so that both can share a packet.
// The caller must bound that wait with FlushDeferredFrame. build must not call s.
func (s *Session) DeferFrame(build func() []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connection := s.connection.(*deferringConnection); !s.IsClosed() {
		connection.flushDeferred()
		connection.buildDeferred = build
	}
}

// FlushDeferredFrame sends the deferred frame, if there is one.
func (s *Session) FlushDeferredFrame() { s.DeferFrame(nil) }
