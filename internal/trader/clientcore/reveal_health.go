package clientcore

import (
	"time"
)

const (
	// A client leaves after busyLateBatches if they held minBusyLateOperations.
	busyLateBatches       = 2
	minBusyLateOperations = 16
	// A lighter client loses little by waiting, and one stall must not make thousands of them reconnect.
	// It leaves after lightLateBatches, the default number of free withholding incidents, if they
	// span minLightLateSpanBatches, before protocol.Parameters.ScaleBatchCount.
	lightLateBatches        = 3
	minLightLateSpanBatches = 15
	// minRatedConnectionAge excludes the reveals that the previous connection made late, and bounds
	// the rate of failovers when every gateway is slow.
	minRatedConnectionAge = 5 * time.Second
)

// revealHealth detects a gateway that answers, but too slowly for the reveal window.
type revealHealth struct {
	connectedAt time.Time
	// The counts cover the prompt reveals that were late since one was in time, from firstLateBatch on.
	lateBatchCount, lateOperationCount int
	firstLateBatch                     uint64
	ratedBatch                         uint64
}

// observeOutcome takes an envelope whose outcome the settlement stream has delivered.
func (h *revealHealth) observeOutcome(envelope *Envelope) {
	if envelope.Status != StatusUnrevealed {
		h.lateBatchCount, h.lateOperationCount, h.ratedBatch = 0, 0, envelope.Batch
		return
	}
	if envelope.SealedAt.Sub(h.connectedAt) < minRatedConnectionAge {
		return
	}
	if h.lateOperationCount += len(envelope.Tags); envelope.Batch > h.ratedBatch {
		if h.lateBatchCount == 0 {
			h.firstLateBatch = envelope.Batch
		}
		h.lateBatchCount, h.ratedBatch = h.lateBatchCount+1, envelope.Batch
	}
}

func (h *revealHealth) isGatewaySlow(view *chainView) bool {
	if h.lateOperationCount >= minBusyLateOperations {
		return h.lateBatchCount >= busyLateBatches
	}
	minSpanBatches := view.network.ParametersAt(h.ratedBatch).ScaleBatchCount(minLightLateSpanBatches)
	return h.lateBatchCount >= lightLateBatches && h.ratedBatch-h.firstLateBatch >= minSpanBatches
}
