package batchhash

import (
	"crypto/sha256"
	"crypto/sha512"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol/codec"
)

func TestSumAgreesWithTheStandardLibraryForEveryPairOfLengths(t *testing.T) {
	data := make([]byte, 600)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for firstLength := range 300 {
		var messages [][]byte
		for secondLength := range 300 {
			messages = append(messages, data[:firstLength], data[300:][:secondLength])
		}
		messages = messages[:len(messages)-firstLength%2]
		expected, actual := make([]codec.Hash, len(messages)), make([]codec.Hash, len(messages))
		for i, message := range messages {
			expected[i] = sha256.Sum256(message)
		}
		Sum(actual, func(buffer []byte, i int) []byte { return append(buffer, messages[i]...) })
		require.Equal(t, expected, actual, "first length %d", firstLength)
	}
}

func TestSumAgreesWithTheStandardLibraryForEveryCount(t *testing.T) {
	data, source := make([]byte, 1<<12), rand.NewChaCha8([32]byte{})
	_, _ = source.Read(data)
	random := rand.New(source)
	for count := range 100 {
		expected, actual := []codec.Hash{}, make([]codec.Hash, count)
		Sum(actual, func(buffer []byte, _ int) []byte {
			message := data[:random.IntN(1<<random.IntN(13))]
			expected = append(expected, sha256.Sum256(message))
			return append(buffer, message...)
		})
		require.Equal(t, expected, actual)
	}
}

func TestSumTriplesAgreesWithTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for count := range 30 {
		messages, digests := make([]Triple, count), make([][sha512.Size]byte, count)
		for i := range messages {
			_, _ = source.Read(messages[i][:])
		}
		SumTriples(digests, messages)
		for i := range messages {
			require.Equal(t, sha512.Sum512(messages[i][:]), digests[i], "message %d of %d", i, count)
		}
	}
}

func BenchmarkThousandTreeNodes(b *testing.B) {
	digests, message := make([]codec.Hash, 1000), make([]byte, 65)
	b.Run("batchhash", func(b *testing.B) {
		for b.Loop() {
			Sum(digests, func(buffer []byte, _ int) []byte { return append(buffer, message...) })
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			for i := range digests {
				digests[i] = sha256.Sum256(message)
			}
		}
	})
}
