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
