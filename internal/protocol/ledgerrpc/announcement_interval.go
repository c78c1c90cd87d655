package ledgerrpc

import "kiwara.example/kiwara/internal/protocol"

// ComputeAnnouncementInterval returns the number of batches between two Progress messages to a matcher. Matchers need the
// watermark only to stay within MaxUnsettledBatches of it, so they are told once per half of the batches that the
// reveal window and the settlement leave of that limit.
func ComputeAnnouncementInterval(parameters *protocol.Parameters) uint64 {
	usualBacklog := 2 + parameters.RevealWindowMS/parameters.BatchIntervalMS
	return uint64(max(1, (int(parameters.MaxUnsettledBatches)-usualBacklog)/2))
}
