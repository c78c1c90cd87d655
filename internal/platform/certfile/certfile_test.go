package certfile_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/certfile"
	"kiwara.example/kiwara/internal/platform/certfile/certfiletest"
)

func TestRenewalTakesEffectOnceBothFilesMatch(t *testing.T) {
	certificatePath, keyPath := filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	var log strings.Builder
	logger := slog.New(slog.NewTextHandler(&log, nil))
	_, err := certfile.Open(certificatePath, keyPath, logger)
	require.ErrorContains(t, err, certificatePath)

	first := certfiletest.WriteCertificate(t, certificatePath, keyPath)
	source, err := certfile.Open(certificatePath, keyPath, logger)
	require.NoError(t, err)
	requireServed := func(expected []byte) {
		certificate, err := source.GetCertificate(nil)
		require.NoError(t, err)
		require.Equal(t, [][]byte{expected}, certificate.Certificate)
	}
	requireServed(first)

	second := certfiletest.WriteCertificate(t, certificatePath, keyPath+".new")
	requireServed(first)
	requireServed(first)
	require.Equal(t, 1, strings.Count(log.String(), "private key does not match"))

	require.NoError(t, os.Rename(keyPath+".new", keyPath))
	requireServed(second)
	require.NoError(t, os.Remove(certificatePath))
	requireServed(second)
}
