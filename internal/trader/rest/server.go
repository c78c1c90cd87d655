// Package rest serves one trader's commands of package cli as HTTP and JSON, and its records as an event stream.
// docs/rest.md specifies the API.
package rest

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"strings"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/cli"
	"kiwara.example/kiwara/internal/trader/listener"
)

const (
	minTokenBytes         = 16
	maxConcurrentRequests = 4096
	connectTimeout        = 30 * time.Second
	readTimeout           = 10 * time.Second
	shutdownTimeout       = 5 * time.Second
)

// Options configures a server.
type Options struct {
	Network  *client.Network
	Trader   client.Trader
	Endpoint *listener.Endpoint
	// Token must be the bearer token of each request.
	Token  string
	Logger *slog.Logger
}

// Run serves until ctx ends, which is not an error, or until the listener or the key fails.
func Run(ctx context.Context, options Options) error {
	if len(options.Token) < minTokenBytes {
		return fmt.Errorf("the token has %d bytes, expected at least %d", len(options.Token), minTokenBytes)
	}
	events := newEventSource(ctx)
	connecting, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	sdk, err := client.Dial(connecting, client.Config{Network: options.Network, Traders: []client.Trader{options.Trader}, OnSettlement: events.handleSettlement})
	if err != nil {
		return err
	}
	defer sdk.Close()
	events.connection = &cli.Connection{Client: sdk, Trader: options.Trader.ID}
	if _, err := events.connection.LoadCatalog(connecting); err != nil {
		return err
	}
	socket, err := options.Endpoint.Listen()
	if err != nil {
		return err
	}
	options.Logger.Info("serving HTTP", "address", socket.Addr().String())
	server := &http.Server{Handler: guardHandler(options.Token, newRouter(events)), ReadTimeout: readTimeout, IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(socket) }()
	select {
	case err = <-failure:
	case <-sdk.Done():
		err = sdk.Err()
	case <-ctx.Done():
	}
	// Closing the client gives the requests that are still pending their handles.
	defer time.AfterFunc(shutdownTimeout, sdk.Close).Stop()
	stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*shutdownTimeout)
	defer cancel()
	return cmp.Or(err, server.Shutdown(stopping))
}

// guardHandler passes at most maxConcurrentRequests authenticated requests to handler.
func guardHandler(token string, handler http.Handler) http.HandlerFunc {
	slots := make(chan struct{}, maxConcurrentRequests)
	return func(response http.ResponseWriter, request *http.Request) {
		scheme, credential, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		if !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(credential), []byte(token)) != 1 {
			response.Header().Set("WWW-Authenticate", "Bearer")
			errorReply{http.StatusUnauthorized, "unauthenticated", "expected the header Authorization: Bearer TOKEN", ""}.writeTo(response)
			return
		}
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
			handler.ServeHTTP(response, request)
		default:
			errorReply{http.StatusServiceUnavailable, "refused", fmt.Sprintf("%d requests are in progress", cap(slots)), ""}.writeTo(response)
		}
	}
}

func newRouter(events *eventSource) *http.ServeMux {
	router := http.NewServeMux()
	for _, r := range routes {
		router.HandleFunc(r.method+" "+r.path, func(response http.ResponseWriter, request *http.Request) {
			response.Header().Set("Content-Type", r.reply.getContentType())
			output := &replyWriter{response: response}
			output.finishReply(r.runRequest(events.connection, request, output))
		})
	}
	router.Handle("GET "+eventsPath, events)
	router.HandleFunc("GET /v1/openapi.json", func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", replyObject.getContentType())
		_ = json.NewEncoder(response).Encode(buildOpenAPI()) // The caller may have left.
	})
	router.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		errorReply{http.StatusNotFound, "not_found", fmt.Sprintf("%.16s %.128q is not in /v1/openapi.json", request.Method, request.URL.Path), ""}.writeTo(response)
	})
	return router
}

func (r *route) runRequest(connection *cli.Connection, request *http.Request, output cli.Output) error {
	fields, err := r.readFields(request)
	if err != nil {
		return err
	}
	arguments, err := r.buildArguments(fields)
	if err != nil {
		return err
	}
	return connection.RunCommand(request.Context(), output, reflect.New(r.grammar).Interface(), arguments)
}
