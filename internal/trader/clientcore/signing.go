package clientcore

import (
	"slices"

	"kiwara.example/kiwara/internal/crypto/signature"
)

// maxDeferredJobs is the backlog at which the submitter signs by itself again.
const maxDeferredJobs = 32

// signingJob holds the envelopes of one flush.
type signingJob struct {
	envelopes []*Envelope
	// signatures is nil until the job is done.
	signatures []signature.Signature
}

// signer signs sealed envelopes, at once or through Config.SignLater.
type signer struct {
	view *chainView
	// getGateway returns the gateway to which envelopes are sent now.
	getGateway func() uint16
	signLater  func([]signature.Request, func([]signature.Signature)) bool
	emit       func([]*Envelope)
	// jobs is in nonce order.
	jobs []*signingJob
}

// signEnvelopes emits envelopes once they and those of every earlier call are signed.
func (s *signer) signEnvelopes(envelopes []*Envelope) {
	if len(envelopes) == 0 {
		return
	}
	job, requests := &signingJob{envelopes: envelopes}, s.prepareRequests(envelopes)
	s.jobs = append(s.jobs, job)
	finish := func(signatures []signature.Signature) { s.finishJob(job, signatures) }
	if s.signLater == nil || len(s.jobs) > maxDeferredJobs || !s.signLater(requests, finish) {
		finish(signature.SignBatch(requests))
	}
}

// prepareRequests sets the signedGateway of envelopes, and returns the requests for their signatures.
func (s *signer) prepareRequests(envelopes []*Envelope) []signature.Request {
	requests, gateway := make([]signature.Request, len(envelopes)), s.getGateway()
	for i, envelope := range envelopes {
		envelope.signedGateway = gateway
		requests[i] = signature.Request{Key: envelope.sender.Key, Digest: envelope.ComputeSignedDigest(s.view.network, envelope.ID, gateway)}
	}
	return requests
}

// rebindEnvelopes signs again those of envelopes that are bound to another gateway than the current one. Their IDs stay the same.
func (s *signer) rebindEnvelopes(envelopes []*Envelope) {
	var stale []*Envelope
	gateway := s.getGateway()
	for _, envelope := range envelopes {
		if envelope.IsGatewayBound && envelope.signedGateway != gateway {
			stale = append(stale, envelope)
		}
	}
	if len(stale) == 0 {
		return
	}
	for i, signed := range signature.SignBatch(s.prepareRequests(stale)) {
		stale[i].Signature = signed
	}
}

func (s *signer) finishJob(finished *signingJob, signatures []signature.Signature) {
	finished.signatures = signatures
	for len(s.jobs) > 0 && s.jobs[0].signatures != nil {
		job := s.jobs[0]
		s.jobs = slices.Delete(s.jobs, 0, 1)
		for i, envelope := range job.envelopes {
			if !envelope.isFinal() {
				envelope.Signature = job.signatures[i]
			}
		}
		s.emit(slices.DeleteFunc(job.envelopes, (*Envelope).isFinal))
	}
}

func (s *signer) listEnvelopes() (envelopes []*Envelope) {
	for _, job := range s.jobs {
		envelopes = append(envelopes, job.envelopes...)
	}
	return envelopes
}
