package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestTemplateInstrumentsGetABandByDefault(t *testing.T) {
	for template, expectedPPM := range map[string]int64{`{}`: 100_000, `{"band_ppm": 0}`: 0, `{"parameters": {"test_network": true}}`: 0} {
		path, genesis := filepath.Join(t.TempDir(), "template.json"), &protocol.Genesis{}
		require.NoError(t, os.WriteFile(path, []byte(template), 0o600))
		require.NoError(t, readTemplate(path, genesis))
		require.Equal(t, expectedPPM, genesis.BandPPM, template)
	}
}
