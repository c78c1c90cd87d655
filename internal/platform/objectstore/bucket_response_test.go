package objectstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/objectstore/objectstoretest"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/platform/storage"
)

const noSuchKeyBody = `<?xml version="1.0"?><Error><Code>NoSuchKey</Code></Error>`

func setTestCredentials(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(path, []byte("[test]\naws_access_key_id = id\naws_secret_access_key = secret\n"), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", path)
}

// openFixedBucket returns a store whose server gives every request the same response, which has the headers of an object.
func openFixedBucket(t *testing.T, query string, status int, body string, header ...string) Store {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		writer.Header().Set("ETag", `"0"`)
		for index := 0; index < len(header); index += 2 {
			writer.Header().Set(header[index], header[index+1])
		}
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}))
	t.Cleanup(server.Close)
	return openStores(t, server.URL+"/bucket?profile=test"+query)[0]
}

func requireNoAnswer(t *testing.T, err error) {
	t.Helper()
	require.True(t, storage.IsUnavailable(err), "%v", err)
	require.NotErrorIs(t, err, fs.ErrNotExist)
}

func TestOnlyNoSuchKeyForAnObjectMeansMissing(t *testing.T) {
	setTestCredentials(t)
	store := openFixedBucket(t, "&region=us-east-1", http.StatusNotFound, noSuchKeyBody)
	_, err := store.Get("a/1")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.False(t, storage.IsUnavailable(err))
	_, err = store.GetRange("a/1", 1, 1)
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = store.List("a")
	requireNoAnswer(t, err)
	require.ErrorContains(t, err, "if the host name selects the bucket")
	requireNoAnswer(t, store.Put("a/1", nil))

	// The response concerns the request for the region.
	_, err = openFixedBucket(t, "", http.StatusNotFound, noSuchKeyBody).Get("a/1")
	requireNoAnswer(t, err)
}

func TestResponseOfAProxyIsNoAnswer(t *testing.T) {
	setTestCredentials(t)
	const page = "<html><body>maintenance</body></html>"
	for name, response := range map[string]struct {
		status int
		body   string
		header []string
	}{
		"empty 404":            {http.StatusNotFound, "", nil},
		"plain-text 404":       {http.StatusNotFound, "no route to a backend", nil},
		"HTML 404":             {http.StatusNotFound, page, nil},
		"truncated error":      {http.StatusNotFound, strings.TrimSuffix(noSuchKeyBody, "</Error>"), nil},
		"missing bucket":       {http.StatusNotFound, "<Error><Code>NoSuchBucket</Code></Error>", nil},
		"NoSuchKey with 400":   {http.StatusBadRequest, noSuchKeyBody, nil},
		"plain-text 416":       {http.StatusRequestedRangeNotSatisfiable, "no", nil},
		"redirect":             {http.StatusFound, page, []string{"Location", "/login"}},
		"static page":          {http.StatusOK, page, []string{"Content-Type", "text/html; charset=utf-8"}},
		"success without ETag": {http.StatusOK, "<ListBucketResult/>", []string{"ETag", ""}},
		"no content":           {http.StatusNoContent, "", nil},
	} {
		for _, query := range []string{"&region=us-east-1", ""} {
			t.Run(name+query, func(t *testing.T) {
				store := openFixedBucket(t, query, response.status, response.body, response.header...)
				_, getErr := store.Get("a/1")
				_, rangeErr := store.GetRange("a/1", 0, 1000)
				_, listErr := store.List("a")
				for _, err := range []error{getErr, rangeErr, listErr} {
					requireNoAnswer(t, err)
				}
			})
		}
	}
}

func TestResponseWithAnotherRangeIsNoAnswer(t *testing.T) {
	setTestCredentials(t)
	const query = "&region=us-east-1"
	_, err := openFixedBucket(t, query, http.StatusOK, "abc").GetRange("a/1", 1, 10)
	requireNoAnswer(t, err)
	partial := openFixedBucket(t, query, http.StatusPartialContent, "abc", "Content-Range", "bytes 0-2/9")
	_, err = partial.GetRange("a/1", 1, 10)
	requireNoAnswer(t, err)
	_, err = partial.Get("a/1")
	requireNoAnswer(t, err)
	content, err := partial.GetRange("a/1", 0, 3)
	require.NoError(t, err)
	require.Equal(t, "abc", string(content))
}

func TestListingIsSortedAndWithinItsDirectory(t *testing.T) {
	setTestCredentials(t)
	listKeys := func(keys ...string) ([]string, error) {
		body := "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>" + strings.Join(keys, "</Key></Contents><Contents><Key>") + "</Key></Contents></ListBucketResult>"
		return openFixedBucket(t, "&region=us-east-1", http.StatusOK, body).List("a")
	}
	names, err := listKeys("network/a/3", "network/a/1", "network/a/", "network/a/b/4", "network/a/2", "network/a/1")
	require.NoError(t, err)
	require.Equal(t, []string{"1", "2", "3"}, names)
	_, err = listKeys("other/a/1")
	requireNoAnswer(t, err)
}

func TestS3AcceptsEveryFormOfAPrefix(t *testing.T) {
	server := objectstoretest.StartServer(t)
	for _, prefix := range []string{"", "/one/", "/two//levels/./", "/a%20space", "/a+plus", "/100%25", "/%C3%A9", "/question%3F"} {
		store := openStores(t, server.BucketURL+prefix+"?profile=test")[0]
		_, err := store.Get("a/1")
		require.ErrorIs(t, err, fs.ErrNotExist, prefix)
		require.NoError(t, store.Put("a/1", nil), prefix)
		names, err := store.List("a")
		require.NoError(t, err, prefix)
		require.Equal(t, []string{"1"}, names, prefix)
		content, err := store.GetRange("a/1", 0, 1)
		require.NoError(t, err, prefix)
		require.Empty(t, content, prefix)
	}
}

// The server takes the first element of the URL's path for a part of the key, so only the requests for objects succeed.
func TestS3ListingOfAVirtualHostedURLIsAnError(t *testing.T) {
	store := openStores(t, objectstoretest.StartVirtualHostedServer(t)+"/prefix?profile=test&region=us-east-1")[0]
	require.NoError(t, store.Put("a/1", []byte("x")))
	_, err := store.Get("a/1")
	require.NoError(t, err)
	_, err = store.List("a")
	requireNoAnswer(t, err)
}

func TestS3ListingSpansSeveralPages(t *testing.T) {
	const objectCount = 1001
	store := openStores(t, objectstoretest.StartServer(t).BucketURL+"?profile=test")[0]
	failures := make([]error, objectCount)
	parallel.Run(objectCount, 16, func(index int) { failures[index] = store.Put(fmt.Sprint("a/", index), nil) })
	require.NoError(t, errors.Join(failures...))
	names, err := store.List("a")
	require.NoError(t, err)
	require.Len(t, names, objectCount)
}
