package clustertest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

const mainPackage = "kiwara.example/kiwara/cmd/kiwara"

// BuildExecutable returns the path of the kiwara binary in Go's build cache, which links it once
// for each version of the source. It skips t under -short.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	skipIfShort(t)
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

func skipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short excludes tests that start processes")
	}
}

var buildOnce = sync.OnceValues(func() (string, error) {
	if err := recordSourcesAsTestInputs(); err != nil {
		return "", err
	}
	moduleFile, err := runGo("env", "GOMOD")
	if err != nil {
		return "", err
	}
	// The tests of one checkout's packages would otherwise all link the same binary at once.
	unlock, err := lockAnyFile(context.Background(), fmt.Sprintf("build-%x", sha256.Sum256([]byte(moduleFile))))
	if err != nil {
		return "", err
	}
	defer unlock()
	return runGo("tool", "-n", mainPackage)
})

// recordSourcesAsTestInputs opens the directory of each of the binary's packages. `go test` reuses a
// result until a file changes that the test imports or opens, and it cannot see what a child process reads.
func recordSourcesAsTestInputs() error {
	const format = `{{if and .Module .Module.Main}}{{.Dir}}{{range .EmbedFiles}}{{"\n"}}{{$.Dir}}/{{.}}{{end}}{{end}}`
	paths, err := runGo("list", "-deps", "-buildvcs=false", "-pgo=off", "-f", format, mainPackage)
	if err != nil {
		return err
	}
	for path := range strings.SplitSeq(paths, "\n") {
		file, err := os.Open(filepath.Clean(path))
		if err != nil {
			return err
		}
		file.Close()
	}
	return nil
}

func runGo(arguments ...string) (stdout string, err error) {
	command := exec.Command("go", arguments...)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, &stderr)
	}
	return strings.TrimSpace(string(output)), nil
}
