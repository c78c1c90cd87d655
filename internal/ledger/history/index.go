package history

import (
	"sync"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const cachedBlockCount = 4

// index maps a volume's batches to log positions and traders to batches. It is safe for
// concurrent use, and holds its mutex during no I/O.
type index struct {
	directory  storage.FS
	firstBatch uint64

	mutex sync.Mutex
	// The blocks below firstOpenBlock are in files, and the others in openBlocks.
	firstOpenBlock uint64
	openBlocks     []*openBlock
	// indexedBatch is the last batch whose traders have been added.
	indexedBatch uint64
	// cache is direct-mapped by block number.
	cache [cachedBlockCount]cachedBlock
}

type cachedBlock struct {
	number uint64
	block  storedBlock
}

func newIndex(directory storage.FS, firstBatch, storedBlockCount uint64) *index {
	indexedBatch := firstBatch + storedBlockCount*blockBatches - 1
	return &index{directory: directory, firstBatch: firstBatch, firstOpenBlock: storedBlockCount, indexedBatch: indexedBatch}
}

// splitBatch returns the number of the block of batch and its offset in that block.
func (x *index) splitBatch(batch uint64) (block uint64, offset int) {
	return (batch - x.firstBatch) / blockBatches, int((batch - x.firstBatch) % blockBatches)
}

// addPosition must be called for consecutive batches.
func (x *index) addPosition(batch uint64, position storage.Position) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	_, offset := x.splitBatch(batch)
	if offset == 0 {
		x.openBlocks = append(x.openBlocks, newOpenBlock())
	}
	x.openBlocks[len(x.openBlocks)-1].positions[offset] = position
}

func (x *index) getIndexedBatch() uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.indexedBatch
}

func (x *index) hasCompleteBlock() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	firstIncomplete, _ := x.splitBatch(x.indexedBatch + 1)
	return firstIncomplete > x.firstOpenBlock
}

// addTraders must follow addPosition. It ignores any batch but the next one.
func (x *index) addTraders(input *IndexInput) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if input.batch != x.indexedBatch+1 {
		return
	}
	number, offset := x.splitBatch(input.batch)
	x.indexedBatch = input.batch
	x.openBlocks[number-x.firstOpenBlock].addTraders(input, offset)
}

func (x *index) getPosition(batch uint64) (position storage.Position, err error) {
	number, offset := x.splitBatch(batch)
	err = x.visitBlock(number, func(block indexBlock) { position = block.getPosition(offset) })
	return position, err
}

// findBatches returns the batches of a block that may have a record for the traders of
// query: all of them where the index is damaged or not yet built, or was built
// while the record was damaged.
func (x *index) findBatches(number uint64, query *ledgerrpc.Query) Candidates {
	candidates, indexedBatch := Candidates{FirstBatch: x.firstBatch + number*blockBatches, BatchCount: blockBatches}, x.getIndexedBatch()
	err := x.visitBlock(number, func(block indexBlock) {
		candidates.addRows(block, query)
		for offset := range blockBatches {
			if block.getPosition(offset) == (storage.Position{}) {
				candidates.offsets.add(offset)
			}
		}
	})
	for offset := range blockBatches {
		if err != nil || candidates.FirstBatch+uint64(offset) > indexedBatch {
			candidates.offsets.add(offset)
		}
	}
	return candidates
}

// visitBlock calls visit with a block that has at least one position.
func (x *index) visitBlock(number uint64, visit func(indexBlock)) error {
	x.mutex.Lock()
	if number >= x.firstOpenBlock {
		defer x.mutex.Unlock()
		visit(x.openBlocks[number-x.firstOpenBlock])
		return nil
	}
	cached := x.cache[number%cachedBlockCount]
	x.mutex.Unlock()
	if cached.block == nil || cached.number != number {
		block, err := readStoredBlock(x.directory, formatName(number, indexSuffix))
		if err != nil {
			return err
		}
		cached = cachedBlock{number, block}
		x.mutex.Lock()
		x.cache[number%cachedBlockCount] = cached
		x.mutex.Unlock()
	}
	visit(cached.block)
	return nil
}

func (x *index) writeCompleteBlocks() error {
	x.mutex.Lock()
	first := x.firstOpenBlock
	firstIncomplete, _ := x.splitBatch(x.indexedBatch + 1)
	// A complete block is immutable, so it can be encoded without the mutex.
	complete := x.openBlocks[:firstIncomplete-first]
	x.mutex.Unlock()
	for i, block := range complete {
		if err := storage.WriteFile(x.directory, formatName(first+uint64(i), indexSuffix), block.encode()); err != nil {
			return err
		}
		x.mutex.Lock()
		x.firstOpenBlock, x.openBlocks = x.firstOpenBlock+1, append([]*openBlock(nil), x.openBlocks[1:]...)
		x.mutex.Unlock()
	}
	return nil
}
