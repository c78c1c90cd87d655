package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDurabilityCheckAcceptsOnlyTheInjectedBitFlip(t *testing.T) {
	signature := []byte{0x10, 0x20}
	flip := bitFlip{before: []byte{0, 0x10, 0x20, 0}, after: []byte{0, 0x11, 0x20, 0}}
	require.True(t, flip.containsSignature(flip.before, signature), "intact signature")
	require.True(t, flip.containsSignature(flip.after, signature), "injected flip")
	require.False(t, flip.containsSignature([]byte{0, 0x12, 0x20, 0}, signature), "flip of another bit")
	require.False(t, flip.containsSignature([]byte{0}, signature), "written but not synced")
	require.False(t, bitFlip{}.containsSignature(flip.after, signature), "no injected flip")
}
