package chunks

import "kiwara.example/kiwara/internal/matcher/verdict"

// A peer expects a check only for a chunk that it gets itself, and delays every message of a matcher that sends more
// than a burst of others. So a gateway's chunks may cause maxUnexpectedChecks until cuts include them.
var (
	maxUnexpectedChecks = checkUsage{count: 64, byteCount: 64 << 10}
	// checksPerCut makes up for the chunks that no cut includes.
	checksPerCut = checkUsage{count: 1, byteCount: 1 << 10}
)

// checkUsage is a number of checks and their total length.
type checkUsage struct{ count, byteCount int }

// checkCredit keeps a faulty gateway from pushing this matcher above its peers' limit on checks. It is keyed by gateway.
type checkCredit map[uint16]checkUsage

// tryCharge reports whether a check of byteCount bytes may be sent for a chunk of gateway.
func (c checkCredit) tryCharge(gateway uint16, byteCount int) bool {
	used := checkUsage{c[gateway].count + 1, c[gateway].byteCount + byteCount}
	if used.count > maxUnexpectedChecks.count || used.byteCount > maxUnexpectedChecks.byteCount {
		return false
	}
	c[gateway] = used
	return true
}

func (c checkCredit) refund(gateway uint16, amount checkUsage) {
	c[gateway] = checkUsage{max(0, c[gateway].count-amount.count), max(0, c[gateway].byteCount-amount.byteCount)}
}

// HandleCut takes the chunks of each finalized cut, for which every peer expects checks.
func (v *Verifier) HandleCut(chunks []*verdict.CheckedChunk) {
	for gateway := range v.credit {
		v.credit.refund(gateway, checksPerCut)
	}
	for _, chunk := range chunks {
		if envelopeCount := len(chunk.Envelopes); envelopeCount >= MinSharedEnvelopes {
			v.credit.refund(chunk.Gateway, checkUsage{1, checkPrefixBytes + envelopeCount*checkIndexBytes})
		}
	}
}
