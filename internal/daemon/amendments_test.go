package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
)

func FuzzDecodeProgress(f *testing.F) {
	encoded := progress{amendmentCount: 2, batch: 900_000}.encode()
	fixture.CheckBytes(f, "progress", encoded)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeProgress(data); err == nil {
			require.Equal(t, data, decoded.encode())
		}
	})
}
