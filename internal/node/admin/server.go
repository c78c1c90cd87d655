package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"kiwara.example/kiwara/internal/node/survey"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	eventLoopTimeout = 2 * time.Second
	maxRequestBytes  = 4 << 10
)

// Server connects the HTTP interface to a node.
type Server struct {
	// GetStatus fails if the event loop does not respond before ctx ends.
	GetStatus func(ctx context.Context) (Status, error)
	// GetNetworkStatus asks the other nodes through their links.
	GetNetworkStatus func(ctx context.Context) ([]survey.Answer, error)
	// SetFaults replaces the injected faults. It is nil except on a test network.
	SetFaults     func(ctx context.Context, faults Faults) error
	GetGovernance func(ctx context.Context) (Governance, error)
	// SubmitAmendment checks a signed amendment and forwards it to the matchers.
	SubmitAmendment func(ctx context.Context, amendment protocol.LiveAmendment) error
	Metrics         http.Handler
	Profiling       bool
}

// NewHandler returns the handler of every route.
func (s *Server) NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", s.newStatusHandler(writeHealth))
	mux.Handle("GET /readyz", s.newStatusHandler(writeReadiness))
	mux.Handle("GET /status", s.newStatusHandler(writeStatus))
	mux.HandleFunc("GET /network", s.handleNetwork)
	mux.Handle("GET /metrics", s.Metrics)
	mux.HandleFunc("GET /amendments", s.handleGovernance)
	mux.HandleFunc("POST /amendments", s.handleAmendment)
	mux.HandleFunc("PUT /faults", s.handleFaults)
	if s.Profiling {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return mux
}

func (s *Server) newStatusHandler(respond func(http.ResponseWriter, Status)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), eventLoopTimeout)
		defer cancel()
		status, err := s.GetStatus(ctx)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		respond(writer, status)
	}
}

func (s *Server) handleNetwork(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), eventLoopTimeout+survey.MaxDuration)
	defer cancel()
	answers, err := s.GetNetworkStatus(ctx)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	WriteJSON(writer, answers)
}

func writeHealth(writer http.ResponseWriter, _ Status) { fmt.Fprintln(writer, "ok") }

func writeReadiness(writer http.ResponseWriter, status Status) {
	if !status.Ready {
		http.Error(writer, status.Reason, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}

func writeStatus(writer http.ResponseWriter, status Status) { WriteJSON(writer, status) }

// WriteJSON responds with value, which must be encodable.
func WriteJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(value) // It fails only if the client has disconnected.
}

func (s *Server) handleFaults(writer http.ResponseWriter, request *http.Request) {
	if s.SetFaults == nil {
		http.Error(writer, "fault injection requires test_network in the genesis", http.StatusForbidden)
		return
	}
	var faults Faults
	err := jsonfile.Decode(request.Body, maxRequestBytes, &faults)
	if err == nil {
		err = s.SetFaults(request.Context(), faults)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	}
}
