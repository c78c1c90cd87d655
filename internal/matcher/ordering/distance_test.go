package ordering

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
)

func TestProbeFormat(t *testing.T) {
	probe := Probe{SentAtUS: 1, IsReply: true, DistanceUS: 30_000}
	encoded := probe.Append(nil)
	fixture.CheckBytes(t, "probe", encoded)
	decoded, err := decodeProbe(encoded)
	require.NoError(t, err)
	require.Equal(t, probe, decoded)
	_, err = decodeProbe(encoded[:len(encoded)-1])
	require.Error(t, err)
}
