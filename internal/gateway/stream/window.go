package stream

import (
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
)

// maxWindowBytes bounds the slices of a window's published batches.
const maxWindowBytes = 128 << 20

// windowBatch is one batch of a window.
type windowBatch struct {
	*ledgerclient.Batch
	byteCount int
	// getView is safe for concurrent use. Its result encodes each market once for all streams.
	getView func() (*records.View, error)
}

// window holds a lane's latest batches, without a gap. A stream that has missed some of them gets them with the next
// one, at the cost of a live frame. A replay costs several times as much, so thousands of market streams, or that of the largest trader, would never catch up.
type window struct{ batches []windowBatch }

// addBatch does nothing if batch is already the last.
func (w *window) addBatch(batch *ledgerclient.Batch) {
	if count := len(w.batches); count > 0 && w.batches[count-1].Number()+1 != batch.Number() {
		if w.batches[count-1].Batch == batch {
			return
		}
		w.batches = nil
	}
	w.batches = append(w.batches, windowBatch{batch, records.CountSliceBytes(batch), sync.OnceValues(func() (*records.View, error) { return records.NewView(batch) })})
}

// keepLast keeps at most count batches and maxWindowBytes. It leaves the earlier results of listMissing unchanged.
func (w *window) keepLast(count int) {
	first, byteCount := len(w.batches), 0
	for first > max(len(w.batches)-count, 0) {
		byteCount += w.batches[first-1].byteCount
		if byteCount > maxWindowBytes {
			break
		}
		first--
	}
	w.batches = slices.Clone(w.batches[first:])
}

// listMissing returns the batches that current lacks, up to the first that may lack its sections. It returns none if w lacks the next.
func (w *window) listMissing(current *stream) []windowBatch {
	if len(w.batches) == 0 || current.offset != 0 || current.position+1 < w.batches[0].Number() {
		return nil
	}
	missing := w.batches[min(current.position+1-w.batches[0].Number(), uint64(len(w.batches))):]
	// Tickers are not replayed.
	if len(missing) > 1 && current.selection.Tickers && !current.needsTickers() {
		return nil
	}
	if index := slices.IndexFunc(missing, func(batch windowBatch) bool { return batch.FilterVersion < current.filterVersion }); index >= 0 {
		return missing[:index]
	}
	return missing
}
