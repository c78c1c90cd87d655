package index

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"time"
)

const (
	// maxConcurrentReads leaves the database's other connections to the followers.
	maxConcurrentReads = 8
	readTimeout        = 10 * time.Second
	writeTimeout       = 30 * time.Second
	idleTimeout        = 2 * time.Minute
	maxHeaderBytes     = 16 << 10
)

// server serves the public tables. It never reads a drop copy.
type server struct {
	database *database
	logger   *slog.Logger
	tickers  tickerCache
	// readSlots has one element for each read in progress.
	readSlots chan struct{}
}

// requestError is a reply other than 200.
type requestError struct {
	status  int
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *requestError) Error() string { return e.Message }

func newInvalidRequest(format string, arguments ...any) error {
	return &requestError{http.StatusBadRequest, "invalid_request", fmt.Sprintf(format, arguments...)}
}

func newNotFound(format string, arguments ...any) error {
	return &requestError{http.StatusNotFound, "not_found", fmt.Sprintf(format, arguments...)}
}

type route struct {
	parameters []string
	read       func(*server, context.Context, url.Values) (any, error)
}

var routes = map[string]route{
	"/v1/status":  {nil, (*server).getStatus},
	"/v1/tickers": {nil, (*server).listTickers},
	"/v1/candles": {[]string{"symbol", "interval", "limit", "before"}, (*server).listCandles},
	"/v1/closes":  {[]string{"symbol", "limit", "before"}, (*server).listCloses},
}

func newHTTPServer(source *database, logger *slog.Logger) *http.Server {
	handler := &server{database: source, logger: logger, readSlots: make(chan struct{}, maxConcurrentReads)}
	return &http.Server{Handler: handler, ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes}
}

func (s *server) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("Content-Type", "application/json")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	response.Header().Set("Access-Control-Allow-Origin", "*")
	reply, err := s.answerRequest(request)
	if err != nil {
		failure, isExpected := errors.AsType[*requestError](err)
		if !isExpected {
			// The driver's message can name the database's host and user.
			failure = &requestError{http.StatusServiceUnavailable, "unavailable", "the database did not answer; retry"}
		}
		if !isExpected && request.Context().Err() == nil {
			s.logger.Warn("a read failed", "path", request.URL.Path, "error", err)
		}
		response.WriteHeader(failure.status)
		reply = failure
	}
	// The caller may have left.
	if encoded, isEncoded := reply.(json.RawMessage); isEncoded {
		_, _ = response.Write(encoded)
	} else {
		_ = json.NewEncoder(response).Encode(reply)
	}
}

func (s *server) answerRequest(request *http.Request) (any, error) {
	selected, exists := routes[request.URL.Path]
	if !exists || request.Method != http.MethodGet && request.Method != http.MethodHead {
		return nil, newNotFound("the request is %.16s %.128q, expected a GET of /v1/status, /v1/tickers, /v1/candles or /v1/closes", request.Method, request.URL.Path)
	}
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, newInvalidRequest("the query string is malformed: %.128v", err)
	}
	for name, values := range parameters {
		if !slices.Contains(selected.parameters, name) || len(values) > 1 {
			return nil, newInvalidRequest("the parameter %.64q is unknown or repeated, expected at most one each of %q", name, selected.parameters)
		}
	}
	ctx, cancel := context.WithTimeout(request.Context(), readTimeout)
	defer cancel()
	select {
	case s.readSlots <- struct{}{}:
		defer func() { <-s.readSlots }()
		return selected.read(s, ctx, parameters)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *server) getStatus(ctx context.Context, _ url.Values) (any, error) {
	position, err := s.database.readCursor(ctx, marketCursorName)
	return describeCursor(position), err
}

// listTickers finishes its read even if the caller leaves, because the next caller needs the same one.
func (s *server) listTickers(ctx context.Context, _ url.Values) (any, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), writeTimeout)
	defer cancel()
	return s.tickers.encodeTickers(ctx, s.database)
}
