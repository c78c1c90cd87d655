package clientcore

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Nodes that are all restored from backups settle the later batch numbers again, each with a later time. A client keeps one
// certified batch and time, and stops on a certificate that contradicts them: that of an earlier batch with a later time, or
// that of the same batch with another time, which a gateway sends in answer to the first probe of a connection.

// SeenCut is the batch and the time of a verified cut or result certificate. The zero value is none.
type SeenCut struct {
	Batch  uint64 `json:"batch"`
	TimeMS int64  `json:"time_ms"`
}

// contradictionError stops a Core. Only a verified certificate causes it, so that no gateway can.
type contradictionError struct{ failure *kiwarav1.Error }

func (e contradictionError) Error() string { return e.failure.Error() }

func (s SeenCut) describeContradiction(certified SeenCut) error {
	formatTime := func(timeMS int64) string { return time.UnixMilli(timeMS).UTC().Format(time.RFC3339Nano) }
	return contradictionError{newError(kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST,
		"batch %d was lost: this client has seen it cut at %s, but the network has cut batch %d at %s, so its nodes were restored from backups",
		s.Batch, formatTime(s.TimeMS), certified.Batch, formatTime(certified.TimeMS))}
}

// isContradictedBy relies on batch times that never decrease.
func (s SeenCut) isContradictedBy(header *protocol.CutHeader) bool {
	return header.Batch < s.Batch && header.TimeMS > s.TimeMS
}

// checkCut takes a verified header.
func (s SeenCut) checkCut(header *protocol.CutHeader) error {
	if s.isContradictedBy(header) {
		return s.describeContradiction(SeenCut{header.Batch, header.TimeMS})
	}
	return nil
}

// observeCertifiedTime takes each verified cut or result. The placeholder of a skipped batch has the time of an earlier one.
func (v *chainView) observeCertifiedTime(batch uint64, timeMS int64) {
	if batch > v.latestCut.Batch && v.network.FindRecovery(batch) == nil {
		v.latestCut = SeenCut{batch, timeMS}
	}
}

// advanceSeenCut takes a settled batch from a stream or a query. A gateway serves none from seenCut on before it has compared that cut.
func (v *chainView) advanceSeenCut(settledBatch uint64) {
	if settledBatch >= v.seenCut.Batch && v.latestCut.Batch > v.seenCut.Batch {
		v.seenCut = v.latestCut
	}
}

// checkCutCertificate verifies the encoded certificate only if it contradicts seenCut.
func (v *chainView) checkCutCertificate(encoded []byte) error {
	claimed := protocol.ReadCutHeader(codec.NewDecoder(encoded))
	if !v.seenCut.isContradictedBy(&claimed) {
		return nil
	}
	header, err := v.proofs.verifyCertificate(v.network, encoded)
	if err != nil {
		return err
	}
	return v.seenCut.checkCut(header)
}

// classifyFailure returns the reason why source has closed. That is failure, unless its certificate contradicts the cut that source was sent.
func (v *chainView) classifyFailure(source *link, failure *kiwarav1.Error) error {
	if len(failure.GetCertificate()) == 0 {
		return failure
	}
	header, err := v.proofs.verifyResult(v.network, failure.Certificate)
	if err != nil || header.Batch != source.seenCut.Batch || header.TimeMS == source.seenCut.TimeMS || v.network.FindRecovery(header.Batch) != nil {
		return newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "gateway has no valid certificate for its claim: %s", failure.Message)
	}
	return source.seenCut.describeContradiction(SeenCut{header.Batch, header.TimeMS})
}

// GetSeenCut returns the Config.SeenCut of a later client that continues from this one.
func (c *Core) GetSeenCut() SeenCut { return c.view.seenCut }
