package knownissue

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesListEveryExpectedFailure(t *testing.T) {
	repository := os.DirFS("../../..")
	page, err := fs.ReadFile(repository, "README.md")
	require.NoError(t, err)
	var listedBugs []string
	for _, row := range regexp.MustCompile(`(?m)^\| (\d{3,4}(?:, \d{3,4})*) \|`).FindAllSubmatch(page, -1) {
		listedBugs = append(listedBugs, strings.Split(string(row[1]), ", ")...)
	}

	marker, markerCount := regexp.MustCompile(`(?:knownissue\.ExpectFailure\([\w.]+, |"known bug )(\d+)`), 0
	checkFile := func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == "node_modules":
			return fs.SkipDir
		case !strings.HasSuffix(path, "_test.go") && !strings.HasSuffix(path, ".test.ts"):
			return nil
		}
		source, err := fs.ReadFile(repository, path)
		for _, match := range marker.FindAllSubmatch(source, -1) {
			require.Contains(t, listedBugs, string(match[1]), "README.md omits a bug of %s", path)
			markerCount++
		}
		return err
	}
	for _, directory := range []string{"client", "cmd", "internal", "sdk", "web"} {
		require.NoError(t, fs.WalkDir(repository, directory, checkFile))
	}
	require.NotZero(t, markerCount)
}
