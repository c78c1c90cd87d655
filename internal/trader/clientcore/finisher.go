package clientcore

// finisher gives envelopes their final status, and counts the operations without one.
type finisher struct {
	clock                 *clock
	onEnvelope            func(*Envelope)
	pendingOperationCount int
	// refused awaits its final status, which must not be reported from within Submit.
	refused []*Envelope
}

func (f *finisher) finishEnvelope(envelope *Envelope, status Status, batch uint64, cause error) {
	envelope.Status, envelope.Batch, envelope.Err, envelope.DoneAt = status, batch, cause, f.clock.Now()
	f.pendingOperationCount -= len(envelope.Tags)
	if f.onEnvelope != nil {
		f.onEnvelope(envelope)
	}
}

// abandonEnvelope ends an envelope without an outcome. It is refused only if no copy can take effect.
func (f *finisher) abandonEnvelope(envelope *Envelope, cause error) {
	status := StatusUnknown
	if envelope.copyCount == 0 {
		status = StatusRefused
	}
	f.finishEnvelope(envelope, status, 0, cause)
}

// refuseLater refuses an unsent envelope from a timer.
func (f *finisher) refuseLater(envelope *Envelope, cause error) {
	envelope.Err = cause
	if f.refused = append(f.refused, envelope); len(f.refused) == 1 {
		f.clock.schedule(0, f.finishRefused)
	}
}

func (f *finisher) finishRefused() {
	for _, envelope := range f.refused {
		if !envelope.isFinal() {
			f.abandonEnvelope(envelope, envelope.Err)
		}
	}
	f.refused = nil
}
