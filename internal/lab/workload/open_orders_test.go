package workload

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestOpenOrdersBehaveLikeAMap(t *testing.T) {
	random, orders, expected := rand.New(rand.NewPCG(1, 0)), newOpenOrders(7), map[uint64]bookSide{}
	for step := range 5000 {
		sequence := 1 + random.Uint64N(300)
		id := sequence*7 + sequence%7
		book, isOpen := orders.findBook(id)
		expectedBook, isExpected := expected[id]
		require.Equal(t, isExpected, isOpen)
		require.True(t, !isOpen || book == expectedBook)
		if random.IntN(3) == 0 {
			expected[id] = bookSide{instrument: protocol.InstrumentID(step)}
			orders.addOrder(openOrder{id, expected[id]})
		} else {
			delete(expected, id)
			orders.removeOrder(id)
		}
	}
}
