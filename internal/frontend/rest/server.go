// Package rest serves one trader's requests of package trading as HTTP and JSON, and its records and market data as event streams.
// docs/rest.md specifies the API.
package rest

import (
	"cmp"
	"context"
	"crypto/subtle"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"strings"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/listener"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	minTokenBytes         = 16
	maxConcurrentRequests = 16_384
	connectTimeout        = 30 * time.Second
	readTimeout           = 10 * time.Second
	shutdownTimeout       = 5 * time.Second
	catchUpRetryInterval  = time.Second
	maxHeaderBytes        = 16 << 10
	// idleTimeout exceeds that of usual proxies, so that the bridge does not close a connection as one reuses it.
	idleTimeout = 11 * time.Minute
)

// Options configures a server.
type Options struct {
	Network  *client.Network
	Trader   client.Trader
	Endpoint *listener.Endpoint
	// SeenCuts lets the bridge detect that the nodes were restored while it was down.
	SeenCuts *SeenCutStore
	// Token must be the bearer token of each request.
	Token  string
	Logger *slog.Logger
}

// server is what the requests share.
type server struct {
	lifetime context.Context
	exchange exchange
	// cachedService is service without queries.
	service, cachedService *trading.Service
	settlements            *settlementSignal
	tickets                *ticketQueue
	// marketStreams has one element for each open stream of a market.
	marketStreams chan struct{}
	// caughtUp is closed once the reads include every batch that an earlier process can have seen.
	caughtUp chan struct{}
	// key has the restrictions of the bridge's key, which never change. It may be nil if there is none.
	key *kiwarav1.TraderKey
}

// newServer loads what requests need for their operations. The settlement stream of exchange must go to settlements.
func newServer(lifetime context.Context, exchange exchange, trader client.Trader, settlements *settlementSignal) (*server, error) {
	s := &server{
		lifetime: lifetime, exchange: exchange, service: trading.NewService(exchange, trader.ID), settlements: settlements,
		tickets: newTicketQueue(), marketStreams: make(chan struct{}, maxMarketStreams), caughtUp: make(chan struct{}),
	}
	s.cachedService = s.service.WithoutQueries()
	ctx, cancel := context.WithTimeout(lifetime, connectTimeout)
	defer cancel()
	_, err := s.service.LoadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	state, err := s.service.LoadTrader(ctx)
	if err != nil {
		return nil, err
	}
	s.key = trading.FindKey(state, trader.Key.PublicKey())
	go s.catchUp()
	return s, nil
}

// Run serves until ctx ends, which is not an error, or until the listener or the key fails.
func Run(ctx context.Context, options Options) error {
	if len(options.Token) < minTokenBytes {
		return fmt.Errorf("the token has %d bytes, expected at least %d", len(options.Token), minTokenBytes)
	}
	settlements := newSettlementSignal()
	connecting, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	sdk, err := options.SeenCuts.dialGateway(connecting, client.Config{
		Network: options.Network, Traders: []client.Trader{options.Trader}, OnSettlement: settlements.handleSettlement, HoldsDuringOverload: true,
	})
	if err != nil {
		return err
	}
	defer sdk.Close()
	s, err := newServer(ctx, sdkExchange{sdk}, options.Trader, settlements)
	if err != nil {
		return err
	}
	s.service.DialGateway = trading.NewGatewayDialer(sdk, options.Trader)
	rules := sdk.Network().RulesAt(sdk.SettledBatch() + 1)
	if rules < protocol.Rules5 {
		options.Logger.Warn("replaces and orders with an idempotency key fail until the network is amended", "rules_version", rules, "required_rules_version", protocol.Rules5)
	}
	socket, err := options.Endpoint.Listen()
	if err != nil {
		return err
	}
	options.Logger.Info("serving HTTP", "address", socket.Addr().String())
	httpServer := s.newHTTPServer(options.Token)
	httpServer.Handler = options.SeenCuts.wrapHandler(httpServer.Handler, sdk.GetSeenCut)
	failure := make(chan error, 1)
	go func() { failure <- httpServer.Serve(socket) }()
	select {
	case err = <-failure:
	case <-sdk.Done():
		err = options.SeenCuts.explainFailure(sdk.Err())
	case <-ctx.Done():
	}
	// Closing the client gives the requests that are still pending their handles.
	defer time.AfterFunc(shutdownTimeout, sdk.Close).Stop()
	stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*shutdownTimeout)
	defer cancel()
	return cmp.Or(err, httpServer.Shutdown(stopping))
}

func (s *server) newHTTPServer(token string) *http.Server {
	return &http.Server{
		Handler: guardHandler(token, s.newRouter()), ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
	}
}

func (s *server) catchUp() {
	for s.exchange.WaitForEarlierBatches(s.lifetime) != nil {
		select {
		case <-time.After(catchUpRetryInterval):
		case <-s.lifetime.Done():
			return
		}
	}
	close(s.caughtUp)
}

// waitUntilCaughtUp precedes reads only. A change reads nothing that a lagging gateway could get wrong.
func (s *server) waitUntilCaughtUp(ctx context.Context) error {
	select {
	case <-s.caughtUp:
		return nil
	default:
	}
	select {
	case <-s.caughtUp:
		return nil
	case <-ctx.Done():
	case <-s.lifetime.Done():
	}
	return &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: fmt.Sprintf(
		"the gateway is at batch %d, and has settled no batch that was cut after the bridge's start by this machine's clock; nothing was sent, so retry",
		s.exchange.SettledBatch())}
}

// guardHandler passes at most maxConcurrentRequests authenticated requests to handler.
func guardHandler(token string, handler http.Handler) http.HandlerFunc {
	slots := make(chan struct{}, maxConcurrentRequests)
	return func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Cache-Control", "no-store")
		scheme, credential, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		if !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(credential), []byte(token)) != 1 {
			response.Header().Set("WWW-Authenticate", "Bearer")
			(&errorReply{http.StatusUnauthorized, "unauthenticated", "expected the header Authorization: Bearer TOKEN", ""}).writeTo(response)
			return
		}
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
			handler.ServeHTTP(response, request)
		default:
			(&errorReply{http.StatusServiceUnavailable, "refused", fmt.Sprintf("%d requests are in progress", cap(slots)), ""}).writeTo(response)
		}
	}
}

func (s *server) newRouter() *http.ServeMux {
	router := http.NewServeMux()
	for _, r := range routes {
		router.HandleFunc(r.method+" "+r.path, func(response http.ResponseWriter, request *http.Request) {
			if err := r.serveCall(&call{server: s, response: response, request: request}); err != nil {
				describeError(err).writeTo(response)
			}
		})
	}
	router.HandleFunc("GET /v1/openapi.json", func(response http.ResponseWriter, _ *http.Request) {
		writeJSON(response, http.StatusOK, buildOpenAPI())
	})
	router.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		(&errorReply{http.StatusNotFound, "not_found", fmt.Sprintf("%.16s %.128q is not in /v1/openapi.json", request.Method, request.URL.Path), ""}).writeTo(response)
	})
	return router
}

func (r *route) serveCall(c *call) error {
	if c.key.GetReadOnly() && r.method != http.MethodGet {
		return permissionDenied.withMessage("the bridge's key is read-only")
	}
	body, err := io.ReadAll(io.LimitReader(c.request.Body, r.maxBodyBytes+1))
	if err != nil {
		return fmt.Errorf("request body: %w", err)
	}
	if r.method != http.MethodGet {
		c.ticket, c.arrivalTime = c.tickets.takeTicket(), time.Now()
		defer func() { c.ticket.release() }() // This precedes the error's reply, which blocks while the client does not read.
	}
	values, err := r.readValues(c.request, body)
	if err := cmp.Or(err, r.checkIdempotencyKey(c.request)); err != nil {
		return err
	}
	common, request := commonFields{Timeout: defaultTimeout}, reflect.New(r.requestType).Interface()
	var commonValues []value
	if r.format != formatEvents {
		commonValues, values = splitValues(values, "timeout")
	}
	if err := cmp.Or(decodeValues(values, request), decodeValues(commonValues, &common)); err != nil {
		return err
	}
	if common.Timeout <= 0 {
		return fmt.Errorf("timeout is %s, expected a positive duration", common.Timeout)
	}
	c.timeout = common.Timeout
	ctx, cancel := context.WithTimeout(c.request.Context(), common.Timeout)
	defer cancel()
	if r.method == http.MethodGet && r.format != formatEvents { // Streams wait in readCursor.
		if err := c.waitUntilCaughtUp(ctx); err != nil {
			return err
		}
	}
	return r.serve(ctx, c, request)
}
