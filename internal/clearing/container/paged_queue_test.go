package container

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func listElements(queue *PagedQueue[int]) []int {
	elements := make([]int, queue.GetLength())
	for index := range elements {
		elements[index] = *queue.At(index)
	}
	return elements
}

func TestPagedQueueAndItsCopiesEqualASlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue PagedQueue[int]
	model, copies := []int{}, map[*PagedQueue[int]][]int{}
	for round := range 200 {
		maxCount := []int{3, 2 * LaterPageLength}[round/20%2]
		for range random.IntN(maxCount) {
			element := random.Int()
			queue.Push(element)
			model = append(model, element)
		}
		for range min(len(model), random.IntN(2*maxCount)) {
			queue.RemoveOldest()
			model = model[1:]
		}
		copies[new(queue)] = slices.Clone(model)
	}
	for copied, expected := range copies {
		require.Equal(t, expected, listElements(copied))
	}
}
