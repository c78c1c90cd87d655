package objectstoretest

import (
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// Interceptor handles a request, and may pass it on to server.
type Interceptor func(writer http.ResponseWriter, request *http.Request, server http.Handler)

// Proxy is an HTTP proxy on loopback in front of a Server.
type Proxy struct {
	// BucketURL replaces that of the Server.
	BucketURL   string
	interceptor atomic.Pointer[Interceptor]
}

// StartProxy returns a Proxy that forwards every request, until SetInterceptor.
func (s *Server) StartProxy(t *testing.T) *Proxy {
	bucket, err := url.Parse(s.BucketURL)
	require.NoError(t, err)
	forwarder, proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: bucket.Scheme, Host: bucket.Host}), &Proxy{}
	forwarder.ErrorLog = log.New(io.Discard, "", 0)
	proxy.SetInterceptor(nil)
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if intercept := *proxy.interceptor.Load(); intercept != nil {
			intercept(writer, request, forwarder)
		} else {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(func() {
		listener.CloseClientConnections()
		listener.Close()
	})
	proxy.BucketURL = listener.URL + bucket.Path
	return proxy
}

// SetInterceptor takes the later requests. intercept may be nil.
func (p *Proxy) SetInterceptor(intercept Interceptor) { p.interceptor.Store(&intercept) }

// alterBody returns the Interceptor that sends what alter makes of the server's body, after the server's headers.
func alterBody(alter func(body []byte) []byte) Interceptor {
	return func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		recorder := httptest.NewRecorder()
		server.ServeHTTP(recorder, request)
		maps.Copy(writer.Header(), recorder.Header())
		writer.WriteHeader(recorder.Code)
		_, _ = writer.Write(alter(recorder.Body.Bytes()))
	}
}

func replyWithStatus(status int) Interceptor {
	return func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) { writer.WriteHeader(status) }
}

// Faults holds the ways in which a store misbehaves, by name.
var Faults = map[string]Interceptor{
	"unavailable": replyWithStatus(http.StatusServiceUnavailable),
	"throttled":   replyWithStatus(http.StatusTooManyRequests),
	"forbidden":   replyWithStatus(http.StatusForbidden),
	"empty":       replyWithStatus(http.StatusNotFound),
	"reset":       func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
	"hanging": func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	},
	"truncated": alterBody(func(body []byte) []byte { return body[:len(body)/2] }),
	"corrupt": alterBody(func(body []byte) []byte {
		for index := len(body) / 2; index < len(body); index++ {
			body[index] ^= 1
		}
		return body
	}),
}
