// Package chunks receives, verifies, caches and fetches the chunks of the gateways.
//
// Envelope signatures are checked when a chunk arrives. The digest of a chunk with at least MinSharedEnvelopes
// envelopes assigns it to f + 1 available matchers, which verify it and broadcast a SignatureCheck. The others adopt a
// check on which f + 1 agree, since one of those matchers is correct. They verify the chunk themselves after half of
// view_timeout_ms plus twice their own verification latency, sooner once its cut is proposed, and at once if checks
// disagree or an assigned matcher keeps missing its checks. A matcher is unavailable while it is disconnected, silent or behind.
// One that fetches the chunk of a finalized cut also requests its peers' stored checks, and adopts f + 1 equal ones.
package chunks
