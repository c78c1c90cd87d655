package bulk

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDownloadCompletesDespiteASilentAndAWrongSource(t *testing.T) {
	const partBytes, silentSource, wrongSource = 3, 0, 1
	content := []byte("the last part of this content is shorter")
	parts := slices.Collect(slices.Chunk(content, partBytes))
	download := NewDownload(Config{
		ContentID: 7, TotalBytes: len(content), PartBytes: partBytes, SourceCount: 3, RequestTimeout: time.Second,
		IsPartValid: func(part Part) bool { return bytes.Equal(part.Data, parts[part.Index]) },
	})
	for source := range 3 {
		download.AddSource(source)
	}
	for range parts {
		var requests [3][]Part
		download.RequestParts(0, func(source int, request Part) { requests[source] = append(requests[source], request) })
		require.LessOrEqual(t, len(requests[silentSource]), MaxRequestsPerSource)
		for _, part := range requests[wrongSource] {
			part.Data = make([]byte, partBytes)
			_, err := download.AddPart(wrongSource, part)
			require.ErrorContains(t, err, "does not match content 7")
		}
		for _, part := range requests[2] {
			part.Data = parts[part.Index]
			_, err := download.AddPart(2, part)
			require.NoError(t, err)
		}
	}
	require.Zero(t, download.MissingCount())
	require.Equal(t, content, download.Content())
}
