package routing

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// The largest size has enough messages for several workers to count them.
func TestRouteKeepsTheOrderOfEachDestinationOnAnyNumberOfWorkers(t *testing.T) {
	const destinationCount, maxOutboxMessages = 50, 3000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	random := rand.New(rand.NewPCG(1, 0))
	var router Router[int]
	for _, messageCount := range []int{2 * countedMessagesPerWorker, 0, 1, 3 * copiedMessagesPerWorker} {
		isSelected, expected := make([]bool, destinationCount), make([][]int, destinationCount)
		for destination := range isSelected {
			isSelected[destination], expected[destination] = destination%7 != 0, []int{}
		}
		outboxes := make([]Outbox[int], 1)
		for message := range messageCount {
			if random.IntN(maxOutboxMessages) == 0 {
				outboxes = append(outboxes, Outbox[int]{})
			}
			destination := uint32(random.IntN(destinationCount + 1))
			if destination == destinationCount {
				destination = NoDestination
			} else if isSelected[destination] {
				expected[destination] = append(expected[destination], message)
			}
			outboxes[len(outboxes)-1].Send(destination, message)
		}
		for _, workerCount := range []int{1, 3, 8} {
			runtime.GOMAXPROCS(workerCount)
			router.Route(destinationCount, outboxes, isSelected)
			for destination := range expected {
				require.Equal(t, expected[destination], router.GetMessages(destination), "%d messages on %d workers", messageCount, workerCount)
			}
		}
	}
}
