package config

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// writeConfig writes a valid configuration in which fields, a JSON fragment, take precedence.
func writeConfig(t *testing.T, fields string) string {
	path := filepath.Join(t.TempDir(), "config.json")
	for name, value := range map[string]string{`"version"`: "1", `"genesis_file"`: `"/etc/genesis.json"`, `"key_file"`: `"node.key"`, `"data_directory"`: `"data"`} {
		if !strings.Contains(fields, name) {
			fields += ", " + name + ": " + value
		}
	}
	text := "{" + fields + "}\r\n"
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestReadNodeResolvesRelativePaths(t *testing.T) {
	path := writeConfig(t, `"amendment_files": ["1.json"], "log_level": "debug", "browser_listen": "[::1]:80"`)
	actual, err := ReadNode(path)
	require.NoError(t, err)
	directory := filepath.Dir(path)
	require.Equal(t, &Node{
		Version: 1, GenesisFile: "/etc/genesis.json", KeyFile: filepath.Join(directory, "node.key"),
		DataDirectory: filepath.Join(directory, "data"), AmendmentFiles: []string{filepath.Join(directory, "1.json")},
		LogLevel: slog.LevelDebug, BrowserListen: "[::1]:80",
	}, actual)
}

func TestReadNodeNamesTheInvalidField(t *testing.T) {
	for fields, expected := range map[string]string{
		`"version": 2`:                  "version is 2",
		`"key_file": ""`:                "key_file is required",
		`"listen_address": ":1"`:        `unknown field "listen_address"`,
		`"log_level": "verbose"`:        `"verbose"`,
		`"browser_listen": ":8080"`:     `browser_listen ":8080" is not a loopback`,
		`"browser_key_file": "key.pem"`: "must be set together",
	} {
		_, err := ReadNode(writeConfig(t, fields))
		require.ErrorContains(t, err, expected, fields)
	}
}
