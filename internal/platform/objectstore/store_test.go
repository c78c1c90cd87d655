package objectstore

import (
	"bytes"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/objectstore/objectstoretest"
	"kiwara.example/kiwara/internal/platform/storage"
)

func openStores(t *testing.T, locations ...string) []Store {
	stores, err := Open("network", locations...)
	require.NoError(t, err)
	return stores
}

func checkContract(t *testing.T, store Store) {
	_, err := store.Get("a/1")
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = store.GetRange("a/1", 0, 1)
	require.ErrorIs(t, err, fs.ErrNotExist)
	names, err := store.List("a")
	require.NoError(t, err)
	require.Empty(t, names)

	multipart := bytes.Repeat([]byte("0123456789"), 4<<20)
	require.NoError(t, errors.Join(store.Put("a/2", multipart), store.Put("a/1", []byte("old")), store.Put("a/1", []byte("abcdef")),
		store.Put("a/b/3", []byte("x")), store.Put("ab/4", []byte("x"))))
	content, err := store.Get("a/2")
	require.NoError(t, err)
	require.True(t, bytes.Equal(multipart, content))
	for expected, offset := range map[string]int64{"bcd": 1, "ef": 4, "": 9} {
		content, err = store.GetRange("a/1", offset, 3)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	names, err = store.List("a")
	require.NoError(t, err)
	require.Equal(t, []string{"1", "2"}, names)
}

// requireUnavailable checks that an unusable store does not look empty.
func requireUnavailable(t *testing.T, store Store) {
	_, getErr := store.Get("a/9")
	_, listErr := store.List("a")
	for _, err := range []error{getErr, listErr, store.Put("a/9", []byte("x"))} {
		require.Error(t, err)
		require.NotErrorIs(t, err, fs.ErrNotExist)
		require.True(t, storage.IsUnavailable(err), "%v", err)
	}
}

func TestMemoryStore(t *testing.T) {
	store := &memorystore.Store{}
	checkContract(t, store)
	store.SetFault(memorystore.Unreachable)
	requireUnavailable(t, store)
}

func TestDirectoryStore(t *testing.T) {
	root, link := createDirectory(t, t.TempDir()), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(root, link))
	checkContract(t, openStores(t, root)[0])
	requireUnavailable(t, openStores(t, filepath.Join(root, "unmounted"))[0])
	require.NoError(t, CheckIndependence(openStores(t, root, createDirectory(t, t.TempDir())), "probe"))
	require.ErrorContains(t, CheckIndependence(openStores(t, root, link), "probe"), "not an independent store")
}

func TestS3Store(t *testing.T) {
	server := objectstoretest.StartServer(t)
	stores := openStores(t, server.BucketURL+"/prefix?profile=test", server.BucketURL+"/prefix/?profile=test&region=us-east-1")
	checkContract(t, stores[0])
	require.ErrorContains(t, CheckIndependence(stores, "probe"), "not an independent store")
	requireUnavailable(t, openStores(t, server.BucketURL+"-absent?profile=test")[0])
	requireUnavailable(t, openStores(t, server.BucketURL+"?profile=absent")[0])
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "absent"))
	requireUnavailable(t, openStores(t, server.BucketURL+"?profile=test")[0])
	server.Stop()
	requireUnavailable(t, stores[0])
}

func TestS3RequestsAreRetriedAndCarryAChecksum(t *testing.T) {
	proxy := objectstoretest.StartServer(t).StartProxy(t)
	store := openStores(t, proxy.BucketURL+"?profile=test&region=us-east-1")[0]
	for _, fault := range []string{"unavailable", "throttled", "reset", "truncated"} {
		var requestCount atomic.Int64
		proxy.SetInterceptor(func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			switch {
			case request.Method == http.MethodPut && request.Header.Get("Content-Md5") == "":
				writer.WriteHeader(http.StatusBadRequest)
			case requestCount.Add(1)%3 != 0:
				objectstoretest.Faults[fault](writer, request, server)
			default:
				server.ServeHTTP(writer, request)
			}
		})
		require.NoError(t, store.Put("a/1", []byte(fault)), fault)
		content, err := store.GetRange("a/1", 1, 100)
		require.NoError(t, err, fault)
		require.Equal(t, fault[1:], string(content))
		names, err := store.List("a")
		require.NoError(t, err, fault)
		require.Equal(t, []string{"1"}, names)
	}
	proxy.SetInterceptor(objectstoretest.Faults["forbidden"])
	requireUnavailable(t, store)
	_, err := store.Get("a/2")
	require.ErrorContains(t, err, "s3:ListBucket")
}

func TestS3BucketWithObjectLock(t *testing.T) {
	checkContract(t, openStores(t, objectstoretest.StartServer(t).CreateLockedBucket(t)+"?profile=test")[0])
}

func TestGroupTellsAFailureFromAbsence(t *testing.T) {
	stores, faults := [2]*memorystore.Store{{}, {}}, []error(nil)
	group := &Group{Stores: []Store{stores[0], stores[1]}, OnFault: func(err error) { faults = append(faults, err) }}
	readObject := func() error {
		_, err := ReadValid(group, "a/1", func(content []byte) ([]byte, error) { return content, nil })
		return err
	}
	require.ErrorIs(t, readObject(), fs.ErrNotExist)
	stores[0].SetFault(memorystore.Unreachable)
	require.True(t, storage.IsUnavailable(readObject()))
	require.NotErrorIs(t, readObject(), fs.ErrNotExist)
	require.NoError(t, errors.Join(stores[1].Put("a/1", nil), readObject()))
	names, err := group.List("a")
	require.NoError(t, err)
	require.Equal(t, []string{"1"}, names)
	require.Len(t, faults, 2)
	group.RequiresEveryStore = true
	_, err = group.List("a")
	require.True(t, storage.IsUnavailable(err))
}

func TestInvalidURLsAreRefusedWithoutTheirSecrets(t *testing.T) {
	for _, location := range []string{"s3://bucket/x", "https://127.0.0.1", "https://127.0.0.1/b//x", "https://127.0.0.1/b/../x", "https://user:hidden@127.0.0.1/b", "https://127.0.0.1/b?secret=hidden", "https://u:hidden@127.0.0.1:x/b"} {
		_, err := Open("network", location)
		require.Error(t, err, location)
		require.NotContains(t, err.Error(), "hidden")
	}
}

func newTestObject(built string) (object *Object, corruptCount *int) {
	corruptCount = new(int)
	return &Object{
		Name: "object", Build: func() ([]byte, error) { return []byte(built), nil }, OnCorrupt: func(error) { *corruptCount++ },
		Verify: func(content []byte) error {
			if !bytes.HasPrefix(content, []byte("valid")) {
				return storage.ErrCorrupt
			}
			return nil
		},
	}, corruptCount
}

func TestReplicateKeepsOnlyAValidCopy(t *testing.T) {
	for stored, expected := range map[string]string{"valid 1": "valid 1", "wrong": "valid 2"} {
		store := &memorystore.Store{}
		object, corruptCount := newTestObject("valid 2")
		require.NoError(t, errors.Join(store.Put("object", []byte(stored)), object.Replicate(store)))
		content, _ := store.Get("object")
		require.Equal(t, expected, string(content))
		require.Equal(t, stored != expected, *corruptCount == 1)
	}
}

func TestReplicateFailsUnlessTheCopyIsReadBack(t *testing.T) {
	store := &memorystore.Store{}
	object, _ := newTestObject("wrong")
	require.ErrorIs(t, object.Replicate(store), ErrNoSource)
	require.Empty(t, store.ListAll())
	object, _ = newTestObject("valid")
	for fault := memorystore.FaultCount - 1; fault > memorystore.NoFault; fault-- {
		store.SetFault(fault)
		require.Error(t, object.Replicate(store), "fault %d", fault)
	}
}

func TestDamagedFrameNeverGivesOtherContent(t *testing.T) {
	expected := bytes.Repeat([]byte("content "), 20)
	frame := AppendFrame(nil, expected)
	for bit := range 8 * len(frame) {
		flipped, truncated := bytes.Clone(frame), frame[:bit/8]
		flipped[bit/8] ^= 1 << (bit % 8)
		if content, err := ReadFrame(&flipped, nil); err == nil {
			require.Equal(t, expected, content)
		}
		_, err := ReadFrame(&truncated, nil)
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
}
