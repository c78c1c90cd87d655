package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
)

// A second operation would succeed or fail separately, and lose the exemption from the quota of rules 5.
func TestBlockIsOneOperation(t *testing.T) {
	require.Equal(t, []client.Operation{client.NewSetAccountStatus(4, client.AccountBlocked, true)}, client.NewBlockAccount(4))
}
