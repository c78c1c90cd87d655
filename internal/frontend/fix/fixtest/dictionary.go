package fixtest

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/quickfix/datadictionary"
	"github.com/stretchr/testify/require"
)

// loadDictionary returns the FIX 4.4 dictionary of the quickfix module.
var loadDictionary = sync.OnceValues(func() (*datadictionary.DataDictionary, error) {
	directory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/quickfixgo/quickfix").Output()
	if err != nil {
		return nil, err
	}
	return datadictionary.Parse(filepath.Join(strings.TrimSpace(string(directory)), "spec", "FIX44.xml"))
})

// ValidateMessage fails t unless encoded conforms to the FIX 4.4 dictionary.
func ValidateMessage(t testing.TB, encoded []byte) {
	t.Helper()
	dictionary, err := loadDictionary()
	require.NoError(t, err)
	message := quickfix.NewMessage()
	require.NoError(t, quickfix.ParseMessageWithDataDictionary(message, bytes.NewBuffer(encoded), nil, dictionary), "%q", encoded)
	settings := quickfix.ValidatorSettings{CheckFieldsOutOfOrder: true, RejectInvalidMessage: true, CheckUserDefinedFields: true}
	require.NoError(t, quickfix.NewValidator(settings, dictionary, nil).Validate(message), "%q", encoded)
	// QuickFIX C++ checks the length of a char field, and QuickFIX/Go does not.
	for _, field := range message.Body.Tags() {
		if value, _ := message.Body.GetString(field); dictionary.FieldTypeByTag[int(field)].Type == "CHAR" {
			require.Len(t, value, 1, "tag %d of %q", field, encoded)
		}
	}
}
