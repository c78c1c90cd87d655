package clientcore

import (
	"cmp"
	"encoding/binary"
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// prefetchDistance is how many envelopes beyond a found one are loaded into the processor's cache.
	prefetchDistance = 4
	// maxScanCount is the number of scans of a whole list that cost as much as building a hash table.
	maxScanCount = 8
)

// pendingList holds the signed envelopes in nonce order. Final ones are removed lazily.
// Verdicts and outcomes mostly arrive in that order too, so it needs no hash table.
type pendingList []pendingEntry

// pendingEntry repeats the keys of envelope, so that a search reads no envelope but the one it finds.
type pendingEntry struct {
	nonce, idWord uint64
	envelope      *Envelope
}

func getIDWord(id *protocol.Hash) uint64 { return binary.LittleEndian.Uint64(id[:]) }

func (l *pendingList) addEnvelope(envelope *Envelope) {
	*l = append(*l, pendingEntry{envelope.Nonce, getIDWord(&envelope.ID), envelope})
}

// visitEnvelopes calls visit with each envelope that is not final, and removes those that are final afterwards.
func (l *pendingList) visitEnvelopes(visit func(*Envelope)) {
	*l = slices.DeleteFunc(*l, func(entry pendingEntry) bool {
		if !entry.envelope.isFinal() {
			visit(entry.envelope)
		}
		return entry.envelope.isFinal()
	})
}

// pendingFinder finds the envelopes that one message names. The list must not change meanwhile.
type pendingFinder struct {
	list pendingList
	// nextIndex follows the entry that was found last.
	nextIndex int
	// indexByID replaces scanning once scannedCount shows that the IDs are not in order.
	scannedCount int
	indexByID    map[protocol.Hash]int
}

// findByID returns the envelope with id, or nil if there is none or it is final.
func (f *pendingFinder) findByID(id *protocol.Hash) *Envelope {
	if f.scannedCount < maxScanCount*len(f.list) {
		return f.scanForID(id)
	}
	if f.indexByID == nil {
		f.indexByID = make(map[protocol.Hash]int, len(f.list))
		for index, entry := range f.list {
			f.indexByID[entry.envelope.ID] = index
		}
	}
	if index, isFound := f.indexByID[*id]; isFound {
		return f.moveTo(index)
	}
	return nil
}

func (f *pendingFinder) scanForID(id *protocol.Hash) *Envelope {
	index := f.nextIndex
	for range f.list {
		if f.scannedCount++; index == len(f.list) {
			index = 0
		}
		if entry := &f.list[index]; entry.idWord == getIDWord(id) && entry.envelope.ID == *id {
			return f.moveTo(index)
		}
		index++
	}
	return nil
}

// findByNonce returns the envelope with nonce, or nil if there is none or it is final.
func (f *pendingFinder) findByNonce(nonce uint64) *Envelope {
	index, isFound := f.nextIndex, true
	if index == len(f.list) || f.list[index].nonce != nonce {
		index, isFound = slices.BinarySearchFunc(f.list, nonce, func(entry pendingEntry, nonce uint64) int { return cmp.Compare(entry.nonce, nonce) })
	}
	if !isFound {
		return nil
	}
	return f.moveTo(index)
}

func (f *pendingFinder) moveTo(index int) *Envelope {
	if f.nextIndex = index + 1; index+prefetchDistance < len(f.list) {
		memory.PrefetchValue(f.list[index+prefetchDistance].envelope)
	}
	if envelope := f.list[index].envelope; !envelope.isFinal() {
		return envelope
	}
	return nil
}
