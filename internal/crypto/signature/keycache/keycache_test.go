package keycache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictedKeyDoesNotGetAnotherValue(t *testing.T) {
	var cache Cache[int]
	newKey := func(index int) *[32]byte { return &[32]byte{byte(index), byte(index >> 8), byte(index >> 16)} }
	for index := range slotCount + 1 {
		cache.Put(newKey(index), index)
	}
	for index := range slotCount + 1 {
		if value := cache.Get(newKey(index)); value != nil {
			require.Equal(t, index, *value)
		}
	}
	require.NotNil(t, cache.Get(newKey(slotCount)))
}
