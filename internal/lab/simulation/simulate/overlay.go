package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// patch replaces text that occurs exactly once in the production files of a package.
// A space in original matches any number of spaces, so that alignment does not matter.
// If original is empty, replacement is the content of an additional file.
type patch struct {
	directory             string
	original, replacement string
}

// applyPatches returns the new content of each file under root that patches change.
func applyPatches(root string, patches []patch) (map[string]string, error) {
	changed := map[string]string{}
	for _, p := range patches {
		if p.original == "" {
			changed[filepath.Join(root, p.directory, "overlay_addition.go")] = p.replacement
			continue
		}
		paths, err := filepath.Glob(filepath.Join(root, p.directory, "*.go"))
		if err != nil {
			return nil, err
		}
		pattern, matchCount := regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(p.original), " ", " +")), 0
		for _, path := range paths {
			content, isChanged := changed[path]
			if !isChanged {
				data, err := os.ReadFile(path)
				if err != nil {
					return nil, err
				}
				content = string(data)
			}
			if count := len(pattern.FindAllString(content, -1)); count > 0 && !strings.HasSuffix(path, "_test.go") {
				matchCount += count
				changed[path] = pattern.ReplaceAllLiteralString(content, p.replacement)
			}
		}
		if matchCount != 1 {
			return nil, fmt.Errorf("%q occurs %d times in %s, expected once", p.original, matchCount, filepath.Join(root, p.directory))
		}
	}
	return changed, nil
}

// writeOverlay stores files in directory and returns the path for the -overlay flag.
func writeOverlay(directory string, files map[string]string) (string, error) {
	replacements := map[string]string{}
	for path, content := range files {
		replacement := filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
		if err := os.WriteFile(replacement, []byte(content), 0o600); err != nil {
			return "", err
		}
		replacements[path] = replacement
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}
