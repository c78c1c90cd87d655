package book

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// Level lists the orders at one price by (batch, trader, operation). It is empty if Quantity is 0.
type Level struct {
	rank, Quantity int64
	Head, tail     uint32
	// CreatedBatch is the batch in which FindLevel added the level.
	CreatedBatch uint64
}

// Side keeps its best price last, where changes move the fewest levels.
type Side struct {
	// Levels is in ascending rank order. Those that an auction empties stay until the book's next one.
	Levels []Level
	// lowestEmptyRank is a lower bound on the rank of every empty level.
	lowestEmptyRank int64
}

// searchLevel returns the index of the first level whose rank is at least rank.
func (s *Side) searchLevel(rank int64) int {
	// Most changes are near the best price, so the search widens from there and leaves a deep book out of the cache.
	length := 16
	for length < len(s.Levels) && s.Levels[len(s.Levels)-length].rank > rank {
		length *= 4
	}
	length = min(length, len(s.Levels))
	low := len(s.Levels) - length
	for length > 0 {
		half := length / 2
		// Ranks of one side differ by less than 2^63, so the shift gives a mask that replaces an unpredictable branch.
		low += (length - half) & int((s.Levels[low+half].rank-rank)>>63)
		length = half
	}
	return low
}

// isLowerBound reports whether searchLevel returns index.
func (s *Side) isLowerBound(index int, rank int64) bool {
	return index <= len(s.Levels) && (index == 0 || s.Levels[index-1].rank < rank) && (index == len(s.Levels) || s.Levels[index].rank >= rank)
}

// IsDeep reports whether a search of s is likely to miss the cache several times.
func (s *Side) IsDeep() bool {
	const minDeepLevels = 1 << 13
	return len(s.Levels) >= minDeepLevels
}

// LevelKey names a level, which need not exist.
type LevelKey struct {
	Rank int64
	// Index is that of the first level of Side whose rank is at least Rank.
	Index uint32
	Side  protocol.Side
}

// SearchLevels sets the Index of each key. It takes one step of every binary search at a time, so that their misses overlap.
func (b *Book) SearchLevels(keys []LevelKey) {
	for i := range keys {
		keys[i].Index = 0
	}
	lengths := [2]int{len(b.Sides[0].Levels), len(b.Sides[1].Levels)}
	for ; lengths != [2]int{}; lengths = [2]int{lengths[0] / 2, lengths[1] / 2} {
		for i := range keys {
			key := &keys[i]
			if length := lengths[key.Side]; length > 0 {
				levels := b.Sides[key.Side].Levels
				probedRank := levels[int(key.Index)+length/2].rank
				key.Index += uint32((length - length/2) & int((probedRank-key.Rank)>>63))
				memory.Prefetch(&levels[min(int(key.Index)+length/4, len(levels)-1)])
			}
		}
	}
}

// LevelCache remembers level indexes by the low bits of their ranks. It checks each one, so it is never invalidated.
type LevelCache struct {
	indexes [rankSlots]uint32
	Batch   uint64
}

const rankSlots = 1024

// getRankSlot gives nearby prices of both sides different slots.
func getRankSlot(rank int64) uint64 { return uint64(rank<<1-rank>>63) % rankSlots }

func (c *LevelCache) locate(rank int64) *uint32 { return &c.indexes[getRankSlot(rank)] }

// Suggest makes the next FindLevel for the rank of key start at its index.
func (c *LevelCache) Suggest(key *LevelKey) { *c.locate(key.Rank) = key.Index }

// FindLevel returns the level of s at rank. If there is none, it adds one, or returns nil if that would move many levels.
func (c *LevelCache) FindLevel(s *Side, rank int64) *Level {
	const maxMovedLevels = 128
	cached := c.locate(rank)
	if int(*cached) < len(s.Levels) && s.Levels[*cached].rank == rank {
		return &s.Levels[*cached]
	}
	index := int(*cached)
	if !s.IsDeep() || !s.isLowerBound(index, rank) {
		index = s.searchLevel(rank)
	}
	*cached = uint32(index)
	if index == len(s.Levels) || s.Levels[index].rank != rank {
		if len(s.Levels)-index > maxMovedLevels {
			return nil
		}
		container.AppendStale(&s.Levels)
		copy(s.Levels[index+1:], s.Levels[index:])
		s.Levels[index] = Level{rank: rank, CreatedBatch: c.Batch}
	}
	return &s.Levels[index]
}

// AddLevels merges in one empty level for each distinct rank, none of which may exist. It reorders ranks.
func (s *Side) AddLevels(ranks []int64) {
	slices.Sort(ranks)
	ranks = slices.Compact(ranks)
	merged := container.Reserve(s.Levels, len(ranks))[:len(s.Levels)+len(ranks)]
	for i, rank := range slices.Backward(ranks) {
		index := s.searchLevel(rank)
		copy(merged[index+i+1:], s.Levels[index:])
		merged[index+i] = Level{rank: rank}
		s.Levels = s.Levels[:index]
	}
	s.Levels = merged
}

// RemoveEmptyLevels may instead make them new levels of batch, if its changes are many enough to refill them.
func (s *Side) RemoveEmptyLevels(batch uint64, changeCount int) {
	if s.lowestEmptyRank == math.MaxInt64 {
		return
	}
	start := s.searchLevel(s.lowestEmptyRank)
	if len(s.Levels)-start < changeCount {
		for i := start; i < len(s.Levels); i++ {
			if s.Levels[i].Quantity == 0 {
				s.Levels[i].CreatedBatch = batch
			}
		}
		return
	}
	end := start
	for i := start; i < len(s.Levels); i++ {
		s.Levels[end] = s.Levels[i]
		end -= int(-s.Levels[i].Quantity >> 63) // The shift replaces an unpredictable branch.
	}
	s.Levels, s.lowestEmptyRank = s.Levels[:end], math.MaxInt64
}
