// Package csvtext keeps users' text inert in CSV files.
package csvtext

import "strings"

// EscapeFormula adds an apostrophe to text that a spreadsheet would evaluate, or that starts with one.
func EscapeFormula(text string) string {
	if strings.IndexAny(strings.TrimSpace(text), "=+-@'") == 0 {
		return "'" + text
	}
	return text
}
