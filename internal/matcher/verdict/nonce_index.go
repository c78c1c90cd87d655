package verdict

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// The low batchOffsetBits of a slot hold a batch minus firstBatch. The others hold a part of the key's hash, and are not all 0.
	batchOffsetBits = 10
	batchOffsetMask = 1<<batchOffsetBits - 1
	// slotsPerEntry keeps the probe sequences short.
	slotsPerEntry = 2
	// A new generation has room for minGenerationRuns like its first, and for 1/generationDivisor of the indexed entries.
	minGenerationRuns = 8
	generationDivisor = 2
)

// nonceSeed is secret, so that no trader can choose colliding nonces. No verdict depends on it.
var nonceSeed = maphash.MakeSeed()

// nonceIndex finds the runs that may have a trader's nonce, at a cost that does not depend on the order of nonces.
// It consists of a few hash tables, each for consecutive runs, so none is ever rehashed or has an entry deleted.
type nonceIndex struct {
	// generations is in batch order.
	generations []indexGeneration
}

// indexGeneration is a hash table with linear probing, in which an empty slot is 0.
type indexGeneration struct {
	firstBatch uint64
	// expiryBatch is the last batch in which one of its entries is unexpired.
	expiryBatch uint64
	entryCount  int
	slots       []uint32
	// highestNonces is indexed by trader. Most traders use increasing nonces, which it shows to be new without a cache miss in slots.
	highestNonces []uint64
}

func hashNonce(trader protocol.TraderID, nonce uint64) uint64 {
	return maphash.Comparable(nonceSeed, [2]uint64{uint64(trader), nonce})
}

// computeTag returns the bits of a slot above batchOffsetBits.
func computeTag(hash uint64) uint32 { return max(uint32(hash)&^batchOffsetMask, 1<<batchOffsetBits) }

func (g *indexGeneration) findFirstSlot(hash uint64) int {
	slot, _ := bits.Mul64(hash, uint64(len(g.slots)))
	return int(slot)
}

func (g *indexGeneration) getNextSlot(slot int) int {
	if slot+1 == len(g.slots) {
		return 0
	}
	return slot + 1
}

func (g *indexGeneration) hasCapacity(run *nonceRun) bool {
	return run.batch-g.firstBatch <= batchOffsetMask && (g.entryCount+len(run.entries))*slotsPerEntry <= len(g.slots)
}

// addRun indexes the run of the next batch, and drops expired generations.
func (x *nonceIndex) addRun(run *nonceRun) {
	x.generations = slices.DeleteFunc(x.generations, func(g indexGeneration) bool { return g.expiryBatch < run.batch })
	if len(run.entries) == 0 {
		return
	}
	if len(x.generations) == 0 || !x.generations[len(x.generations)-1].hasCapacity(run) {
		indexedCount := 0
		for _, generation := range x.generations {
			indexedCount += generation.entryCount
		}
		capacity := max(minGenerationRuns*len(run.entries), indexedCount/generationDivisor)
		x.generations = append(x.generations, indexGeneration{firstBatch: run.batch, slots: make([]uint32, capacity*slotsPerEntry)})
	}
	x.generations[len(x.generations)-1].addRun(run)
}

func (g *indexGeneration) addRun(run *nonceRun) {
	const groupEntries = 32
	if missingCount := int(run.entries[len(run.entries)-1].trader) + 1 - len(g.highestNonces); missingCount > 0 {
		g.highestNonces = append(g.highestNonces, make([]uint64, missingCount)...)
	}
	var hashes [groupEntries]uint64
	for group := range slices.Chunk(run.entries, groupEntries) {
		for i := range group {
			entry := &group[i]
			hashes[i] = hashNonce(entry.trader, entry.nonce)
			memory.Prefetch(&g.slots[g.findFirstSlot(hashes[i])])
			g.expiryBatch = max(g.expiryBatch, run.batch+uint64(entry.lifetime))
			g.highestNonces[entry.trader] = max(g.highestNonces[entry.trader], entry.nonce)
		}
		for _, hash := range hashes[:len(group)] {
			value, slot := computeTag(hash)|uint32(run.batch-g.firstBatch), g.findFirstSlot(hash)
			for g.slots[slot] != 0 && g.slots[slot] != value {
				slot = g.getNextSlot(slot)
			}
			g.slots[slot] = value
		}
	}
	g.entryCount += len(run.entries)
}

// appendBatches appends the batch of each run in which trader has an unexpired entry with nonce, and sometimes others.
func (x *nonceIndex) appendBatches(batches []uint64, trader protocol.TraderID, nonce uint64) []uint64 {
	for i := range x.generations {
		if generation := &x.generations[i]; int(trader) < len(generation.highestNonces) && nonce <= generation.highestNonces[trader] {
			batches = generation.appendBatches(batches, hashNonce(trader, nonce))
		}
	}
	return batches
}

func (g *indexGeneration) appendBatches(batches []uint64, hash uint64) []uint64 {
	for slot := g.findFirstSlot(hash); g.slots[slot] != 0; slot = g.getNextSlot(slot) {
		if value := g.slots[slot]; value&^batchOffsetMask == computeTag(hash) {
			batches = append(batches, g.firstBatch+uint64(value&batchOffsetMask))
		}
	}
	return batches
}
