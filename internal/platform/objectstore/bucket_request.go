package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"kiwara.example/kiwara/internal/platform/backoff"
	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	maxRequestAttempts = 5
	// transferTimeout bounds all attempts for a whole object or a list, and rangeTimeout those for a range.
	transferTimeout = 10 * time.Minute
	rangeTimeout    = 30 * time.Second
	// stallTimeout ends an attempt that receives nothing.
	stallTimeout = 10 * time.Second
)

var requestBackoff = backoff.Policy{Initial: 50 * time.Millisecond, Max: time.Second}

// sendWithRetries repeats send after a transient error. The library's own retries would not cover a response's body.
// The error is fs.ErrNotExist, for errNoSuchKey, or wraps storage.ErrUnavailable alone, so a missing credentials file is no missing object.
func sendWithRetries(timeout time.Duration, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for attempt := 1; ; attempt++ {
		err := send(ctx)
		response := minio.ToErrorResponse(err)
		switch {
		case err == nil:
			return nil
		case errors.Is(err, errNoSuchKey):
			return fs.ErrNotExist
		case response.Code == minio.AccessDenied:
			return fmt.Errorf("%w: %s (check the credentials; without s3:ListBucket, a missing object gives this error too)", storage.ErrUnavailable, err.Error())
		case attempt == maxRequestAttempts || ctx.Err() != nil || !isTransient(err):
			return fmt.Errorf("%w: %s", storage.ErrUnavailable, err.Error())
		}
		time.Sleep(requestBackoff.DrawDelay(attempt-1, backoff.SystemRandom{}))
	}
}

func isTransient(err error) bool {
	response := minio.ToErrorResponse(err)
	switch response.Code {
	case "RequestTimeout", "BadDigest", "IncompleteBody", "OperationAborted":
		return true
	}
	switch response.StatusCode {
	case 0:
		return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errOversized) && !errors.Is(err, errUnexpectedResponse)
	case http.StatusRequestTimeout, http.StatusTooManyRequests:
		return true
	}
	return response.StatusCode >= http.StatusInternalServerError
}

var errOversized = errors.New("the response is longer than the requested range or than any object")

// stallGuard is a response's body that postpones timer while bytes arrive.
type stallGuard struct {
	io.Reader
	timer *time.Timer
}

func (g stallGuard) Read(buffer []byte) (int, error) {
	g.timer.Reset(stallTimeout)
	return g.Reader.Read(buffer)
}
