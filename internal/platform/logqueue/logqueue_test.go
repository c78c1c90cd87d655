package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedOutputBlocksNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer, start, filler := NewWriter(output), time.Now(), strings.Repeat("x", maxQueuedBytes)
		for _, line := range []string{"first", filler, "dropped", "dropped"} {
			fmt.Fprintln(writer, line)
		}
		writer.Close()
		require.Equal(t, closeTimeout, time.Since(start))

		go func() {
			writer.Close()
			fmt.Fprintln(writer, "last")
			writer.Close()
			output.Close()
		}()
		text, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Regexp(t, "^first\n\n2 log lines were dropped.*\nlast\n$", strings.Replace(string(text), filler, "", 1))
	})
}
