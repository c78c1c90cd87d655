package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func TestNegativeBalanceReservesNothing(t *testing.T) {
	balance := reservations{}.convertBalance(&ledgerrpc.Balance{Amount: -5})
	require.Equal(t, []int64{-5, 0, -5}, []int64{balance.Amount, balance.Reserved, balance.Available})
}
