package history

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestFileIsPrintedByTraderConnectionAndBatch(t *testing.T) {
	file := bytes.NewBufferString(FileHeader)
	require.NoError(t, WriteSegment(file, encodeSegment(sampleSegment)))
	require.NoError(t, WriteSegment(file, nil))
	listKinds := func(filter Filter) (kinds []string) {
		var text strings.Builder
		require.NoError(t, VisitFile(bytes.NewReader(file.Bytes()), func(segment *Segment) error { return segment.Print(&text, filter) }))
		for line := range strings.Lines(text.String()) {
			if kind, _, _ := strings.Cut(line, " "); kind != "" {
				kinds = append(kinds, kind)
			}
		}
		return kinds
	}
	require.Equal(t, []string{"envelope", "envelope", "settlement", "markets", "read"}, listKinds(Filter{}))
	require.Equal(t, []string{"envelope", "settlement", "markets", "read"}, listKinds(Filter{Connection: new(uint32(1))}))
	require.Equal(t, []string{"envelope"}, listKinds(Filter{Trader: new(protocol.TraderID(2))}))
	require.Equal(t, []string{"settlement"}, listKinds(Filter{Trader: new(protocol.TraderID(5)), Batch: new(uint64(2))}))

	ignoreSegment := func(*Segment) error { return nil }
	require.ErrorContains(t, VisitFile(bytes.NewReader(file.Bytes()[:len(FileHeader)+9]), ignoreSegment), "the last segment has 5 bytes")
	require.ErrorContains(t, VisitFile(strings.NewReader("{}"), ignoreSegment), `the file starts with "{}"`)
}
