package ingest

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// RequireRules refuses the submissions whose format is newer than the rules of the next batch, and returns
// the others. The matchers would drop a chunk that has one. It is safe for concurrent use.
func (i *Ingest) RequireRules(client *session.Session, submissions []Submission) []Submission {
	rules := i.config.Network.RulesAt(i.GetLatestCut().Batch + 1)
	if rules == protocol.LatestRules {
		return submissions
	}
	var refusedIDs []byte
	requiredRules := rules
	submissions = slices.DeleteFunc(submissions, func(current Submission) bool {
		if current.envelope.GetMinRules() > rules {
			refusedIDs = append(refusedIDs, current.id[:]...)
			requiredRules = max(requiredRules, current.envelope.GetMinRules())
		}
		return current.envelope.GetMinRules() > rules
	})
	if refusedIDs == nil {
		return submissions
	}
	code := kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	if i.config.Network.RulesAt(math.MaxUint64) >= requiredRules {
		code = kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE
	}
	i.refuseEnvelopes(client, refusedIDs, session.NewError(code, "the envelope's format needs rules version %d, but the next batch has version %d", requiredRules, rules))
	return submissions
}
