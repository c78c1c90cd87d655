package jsonfile

import (
	"encoding/json"
	"fmt"
	"io/fs"

	"kiwara.example/kiwara/internal/platform/storage"
)

// Write atomically and durably replaces the file at path with value as indented JSON.
// Every user may read a new file.
func Write(path string, value any) error { return writeWith(storage.ReplacePlainFile, path, value) }

// Create is Write for a new file. The error wraps fs.ErrExist if path exists.
func Create(path string, value any) error { return writeWith(storage.CreatePlainFile, path, value) }

func writeWith(writeFile func(string, []byte, fs.FileMode) error, path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return writeFile(path, append(text, '\n'), 0o644)
}
