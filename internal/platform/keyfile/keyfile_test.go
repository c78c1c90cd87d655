package keyfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"kiwara.example/kiwara/internal/crypto/signature"
)

func writeTestKey(t testing.TB) (string, *signature.PrivateKey) {
	path, key := filepath.Join(t.TempDir(), "node.key"), signature.NewPrivateKey(signature.Seed{1})
	require.NoError(t, Write(path, key))
	return path, key
}

func TestWriteNeverReplacesAKey(t *testing.T) {
	path, expected := writeTestKey(t)
	require.ErrorIs(t, Write(path, signature.GeneratePrivateKey()), os.ErrExist)
	actual, err := Read(path)
	require.NoError(t, err)
	require.Equal(t, expected.Seed(), actual.Seed())
}

func TestReadRefusesAKeyThatOthersCanRead(t *testing.T) {
	path, _ := writeTestKey(t)
	require.NoError(t, os.Chmod(path, 0o640))
	_, err := Read(path)
	require.ErrorContains(t, err, path+": mode 0640 gives other users access")
}

func TestReadRefusesOtherContent(t *testing.T) {
	path, key := writeTestKey(t)
	require.NoError(t, os.WriteFile(path, []byte(key.PublicKey().String()), 0o600))
	_, err := Read(path)
	require.ErrorContains(t, err, `expected a PEM block of type "PRIVATE KEY"`)
}

func TestDecodeKeyAcceptsFilesSavedOnWindows(t *testing.T) {
	path, expected := writeTestKey(t)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, textEncoding := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		encoded, err := textEncoding.NewEncoder().Bytes(bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n")))
		require.NoError(t, err)
		actual, err := decodeKey(bytes.NewReader(encoded))
		require.NoError(t, err)
		require.Equal(t, expected.Seed(), actual.Seed())
	}
}

func TestDecodeKeyNamesTheCause(t *testing.T) {
	path, _ := writeTestKey(t)
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for expected, input := range map[string][]byte{
		"several private keys":      bytes.Repeat(text, 2),
		"unindented":                append([]byte("  "), text...),
		`got "OPENSSH PRIVATE KEY"`: bytes.ReplaceAll(text, []byte("PRIVATE"), []byte("OPENSSH PRIVATE")),
	} {
		_, err := decodeKey(bytes.NewReader(input))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzDecodeKey(f *testing.F) {
	path, _ := writeTestKey(f)
	text, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(text)
	f.Fuzz(func(t *testing.T, data []byte) {
		if key, err := decodeKey(bytes.NewReader(data)); err == nil {
			require.NoError(t, key.PublicKey().Validate())
		}
	})
}
