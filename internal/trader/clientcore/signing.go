package clientcore

import (
	"slices"

	"kiwara.example/kiwara/internal/crypto/signature"
)

const (
	// minOffloadedSignatures is the count at which signing takes longer than a change of threads.
	minOffloadedSignatures = 16
	// maxOffloadedJobs is the backlog at which the submitter signs by itself again.
	maxOffloadedJobs = 32
)

// signingJob holds the envelopes of one flush.
type signingJob struct {
	envelopes []*Envelope
	// signatures is nil until the job is done.
	signatures []signature.Signature
}

// signAndSend sends envelopes once they and those of every earlier call are signed.
func (c *Core) signAndSend(envelopes []*Envelope) {
	if len(envelopes) == 0 {
		return
	}
	job, requests := &signingJob{envelopes: envelopes}, make([]signature.Request, len(envelopes))
	for i, envelope := range envelopes {
		requests[i] = signature.Request{Key: envelope.sender.Key, Digest: envelope.ID}
	}
	c.signing = append(c.signing, job)
	if c.Offload == nil || len(envelopes) < minOffloadedSignatures || len(c.signing) > maxOffloadedJobs {
		c.finishSigning(job, signature.SignBatch(requests))
		return
	}
	var signatures []signature.Signature
	c.Offload(func() { signatures = signature.SignBatch(requests) }, func() { c.finishSigning(job, signatures) })
}

func (c *Core) finishSigning(finished *signingJob, signatures []signature.Signature) {
	finished.signatures = signatures
	for len(c.signing) > 0 && c.signing[0].signatures != nil {
		job := c.signing[0]
		c.signing = slices.Delete(c.signing, 0, 1)
		for i, envelope := range job.envelopes {
			if !envelope.isFinal() {
				c.addPending(envelope, job.signatures[i])
			}
		}
		c.sendEnvelopes(slices.DeleteFunc(job.envelopes, (*Envelope).isFinal))
	}
}

func (c *Core) addPending(envelope *Envelope, signed signature.Signature) {
	if envelope.Signature = signed; c.config.Hooks.Intercept != nil {
		envelope.applyFault(c.config.Hooks.Intercept(envelope))
	}
	c.pending.addEnvelope(envelope)
}

func (e *Envelope) applyFault(fault Fault) {
	if e.Fault = fault; fault.CorruptSignature {
		e.Signature[len(e.Signature)/2] ^= 1
	}
	if fault.CorruptReveal {
		e.salt[0] ^= 1
	}
}

func (c *Core) listUnsigned() (envelopes []*Envelope) {
	for _, job := range c.signing {
		envelopes = append(envelopes, job.envelopes...)
	}
	return envelopes
}
