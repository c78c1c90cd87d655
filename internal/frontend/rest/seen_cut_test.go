package rest

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
)

func TestEachWriteOfAReplyFollowsThatOfItsCut(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cuts")
	store, other := &SeenCutStore{directory: directory, fileName: "a"}, &SeenCutStore{directory: directory, fileName: "b"}
	require.Zero(t, store.readCut())
	other.writeCut(client.SeenCut{Batch: 7, TimeMS: 70})
	require.NoError(t, os.WriteFile(filepath.Join(directory, "empty"), nil, 0o600))

	var seen client.SeenCut
	handler := http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		for _, seen = range []client.SeenCut{{Batch: 9, TimeMS: 123_456}, {Batch: 10, TimeMS: 123_457}} {
			_, err := response.Write([]byte("event"))
			require.NoError(t, err)
			require.NoError(t, http.NewResponseController(response).Flush())
			require.Equal(t, seen, other.readCut())
		}
	})
	store.wrapHandler(handler, func() client.SeenCut { return seen }).ServeHTTP(httptest.NewRecorder(), nil)
	store.writeCut(client.SeenCut{Batch: 8, TimeMS: 80})
	require.Equal(t, client.SeenCut{Batch: 10, TimeMS: 123_457}, other.readCut())
}

func TestUnwritableSeenCutStoreFailsNoReply(t *testing.T) {
	store, recorder := &SeenCutStore{directory: os.DevNull, fileName: "a", logger: slog.Default()}, httptest.NewRecorder()
	store.wrapHandler(http.NotFoundHandler(), func() client.SeenCut { return client.SeenCut{Batch: 1} }).ServeHTTP(recorder, nil)
	require.Contains(t, recorder.Body.String(), "not found")
	require.True(t, store.isFailing)
}
