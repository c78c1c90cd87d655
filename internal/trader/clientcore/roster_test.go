package clientcore

import (
	"testing"

	"github.com/stretchr/testify/require"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestAuthenticateAsksForImmediateAcknowledgmentsOnlyIfConfigured(t *testing.T) {
	for _, expected := range []bool{false, true} {
		h := newHarness(t, Config{ImmediateAcknowledgments: expected})
		require.Equal(t, expected, collectSent(h, (*kiwarav1.ClientMessage).GetAuthenticate)[0].ImmediateAcknowledgments)
	}
}
