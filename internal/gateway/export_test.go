package gateway

import "kiwara.example/kiwara/internal/gateway/ingest"

// ListSubmissions returns the decoded envelopes of f, and none if it is malformed.
func (f Frame) ListSubmissions() (submissions []ingest.Submission) {
	for _, decoded := range f.requests {
		submissions = append(submissions, decoded.submissions...)
	}
	return submissions
}
