package keycache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullCacheKeepsItsNewestKeysAndConfusesNone(t *testing.T) {
	const keyCount = 200_000
	cache := New[int](keyCount)
	newKey := func(index int) *[32]byte { return &[32]byte{byte(index), byte(index >> 8), byte(index >> 16)} }
	for index := range keyCount {
		cache.PrefetchValue(newKey(index))
		cache.Put(newKey(index), index)
	}
	foundCount := 0
	for index := range keyCount {
		if value := cache.Get(newKey(index)); value != nil {
			require.Equal(t, index, *value)
			foundCount++
		} else {
			require.Less(t, index, keyCount-wayCount)
		}
	}
	// A random hash keeps 85%, with a standard deviation of 0.1%.
	require.Greater(t, foundCount, keyCount*8/10)
}

func TestOnlyARecentMissIsRepeated(t *testing.T) {
	cache := New[int](wayCount)
	newKey := func(index int) *[32]byte { return &[32]byte{byte(index), byte(index >> 8), byte(index >> 16)} }
	require.False(t, cache.RecordMiss(newKey(0)))
	require.True(t, cache.RecordMiss(newKey(0)))
	// A random hash keeps the first key with a probability of e^-20.
	for index := range 20 * recentMissCount {
		cache.RecordMiss(newKey(1 + index))
	}
	require.False(t, cache.RecordMiss(newKey(0)))
}
