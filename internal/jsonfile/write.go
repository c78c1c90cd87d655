package jsonfile

import (
	"encoding/json"
	"fmt"
	"os"
)

// Write replaces the file at path with value as indented JSON. Every user may read the file.
func Write(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}
