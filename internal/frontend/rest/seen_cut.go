package rest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"kiwara.example/kiwara/client"
)

// SeenCutStore keeps the client.SeenCut of one trader's bridges on one machine. Each bridge overwrites a file of its own, and a start reads
// them all. It does not sync: a power loss leaves an earlier cut, which still detects every restore of an older backup.
// It is safe for concurrent use.
type SeenCutStore struct {
	directory, fileName string
	logger              *slog.Logger

	// mutex guards the fields below, and is held during a write, which every reply must follow.
	mutex     sync.Mutex
	lastBatch uint64
	isFailing bool
}

// NewSeenCutStore returns the store of the bridge at listenAddress. It depends on networkPath, because two test networks can have the same ID.
func NewSeenCutStore(networkPath string, network *client.Network, trader client.TraderID, listenAddress string, logger *slog.Logger) *SeenCutStore {
	if absolutePath, err := filepath.Abs(networkPath); err == nil {
		networkPath = absolutePath
	}
	root := filepath.Join(os.TempDir(), fmt.Sprint("kiwara-", os.Getuid()))
	if cacheDirectory, err := os.UserCacheDir(); err == nil {
		root = filepath.Join(cacheDirectory, "kiwara")
	}
	directoryName := fmt.Sprintf("rest-%d-%x", trader, sha256.Sum256(fmt.Append(nil, network.ID, networkPath)))
	return &SeenCutStore{directory: filepath.Join(root, directoryName), fileName: fmt.Sprintf("%x", sha256.Sum256([]byte(listenAddress))), logger: logger}
}

// readCut returns the readable cut with the highest batch, or the zero value.
func (s *SeenCutStore) readCut() (highest client.SeenCut) {
	entries, _ := os.ReadDir(s.directory) // writeCut reports an unusable directory.
	for _, entry := range entries {
		var cut client.SeenCut
		content, _ := os.ReadFile(filepath.Join(s.directory, entry.Name()))
		_, err := fmt.Sscanln(string(content), &cut.Batch, &cut.TimeMS)
		if err == nil && cut.Batch > highest.Batch {
			highest = cut
		}
	}
	return highest
}

// writeCut stores cut unless it has stored that batch or a later one. It only logs a failure, so that a full disk stops no cancellation.
func (s *SeenCutStore) writeCut(cut client.SeenCut) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cut.Batch <= s.lastBatch {
		return
	}
	err := s.overwriteFile(cut)
	if err != nil && !s.isFailing {
		s.logger.Warn("cannot store the seen batch, so a restart may miss a restore of the network from backups", "directory", s.directory, "error", err)
	}
	s.lastBatch, s.isFailing = cut.Batch, err != nil
}

// overwriteFile writes a line of fixed length without truncating, so that a killed process leaves the previous line or this one.
func (s *SeenCutStore) overwriteFile(cut client.SeenCut) error {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(s.directory, s.fileName), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%20d %20d\n", cut.Batch, cut.TimeMS)
	return errors.Join(err, file.Close())
}

// dialGateway returns a client that stops if the network's chain contradicts the stored cut.
func (s *SeenCutStore) dialGateway(ctx context.Context, config client.Config) (*client.Client, error) {
	config.SeenCut = s.readCut()
	sdk, err := client.Dial(ctx, config)
	if client.IsBatchLost(err) && config.Network.Parameters.TestNetwork {
		// A test network may be created again with the same ID.
		s.logger.Warn("the test network has changed since the previous start", "error", err)
		if err := os.RemoveAll(s.directory); err != nil {
			return nil, err
		}
		config.SeenCut = client.SeenCut{}
		sdk, err = client.Dial(ctx, config)
	}
	if err != nil {
		return nil, s.explainFailure(err)
	}
	s.writeCut(sdk.GetSeenCut())
	return sdk, nil
}

func (s *SeenCutStore) explainFailure(err error) error {
	if !client.IsBatchLost(err) {
		return err
	}
	return fmt.Errorf("%w. Check what the bridge has reported, and then remove %s to continue", err, s.directory)
}

// wrapHandler stores the cut before each write of a reply, so that no report outlives the knowledge of its batch.
func (s *SeenCutStore) wrapHandler(handler http.Handler, getSeenCut func() client.SeenCut) http.HandlerFunc {
	storeCut := func() { s.writeCut(getSeenCut()) }
	return func(response http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(hookedResponse{response, storeCut}, request)
	}
}

type hookedResponse struct {
	http.ResponseWriter
	beforeWrite func()
}

func (r hookedResponse) Write(content []byte) (int, error) {
	r.beforeWrite()
	return r.ResponseWriter.Write(content)
}

// Unwrap serves http.ResponseController.
func (r hookedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
