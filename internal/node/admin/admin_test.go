package admin

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/metrics"
)

func startServer(t *testing.T, server Server) *Client {
	server.Metrics = metrics.NewRegistry().NewHandler()
	listener := httptest.NewServer(server.NewHandler())
	t.Cleanup(listener.Close)
	return NewClient(listener.URL)
}

func TestRecoveringNodeIsHealthyButNotReady(t *testing.T) {
	expected := Status{Node: node.Ledger(4), Reason: "rebuilding", DisconnectedPeers: map[node.ID]string{node.Matcher(1): "EOF"}}
	client := startServer(t, Server{GetStatus: func(context.Context) (Status, error) { return expected, nil }})
	actual, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = client.sendRequest(t.Context(), http.MethodGet, "/healthz", nil)
	require.NoError(t, err)
	_, err = client.sendRequest(t.Context(), http.MethodGet, "/readyz", nil)
	require.ErrorContains(t, err, "503 Service Unavailable: rebuilding")
}

func TestBlockedNodeIsUnhealthyAndServesMetrics(t *testing.T) {
	client := startServer(t, Server{GetStatus: func(context.Context) (Status, error) { return Status{}, errors.New("blocked") }})
	_, err := client.sendRequest(t.Context(), http.MethodGet, "/healthz", nil)
	require.ErrorContains(t, err, "503")
	snapshot, err := client.GetMetrics(t.Context())
	require.NoError(t, err)
	require.Positive(t, snapshot.Gauges["go_goroutines"])
}

func TestFaultsAndProfilesAreDisabledByDefault(t *testing.T) {
	client := startServer(t, Server{})
	require.ErrorContains(t, client.SetFaults(t.Context(), Faults{Partitioned: true}), "requires test_network")
	_, err := client.GetProfile(t.Context(), "heap")
	require.ErrorContains(t, err, "404")
}

func TestFaultsAndProfilesWhenEnabled(t *testing.T) {
	received, expected := make(chan Faults, 1), Faults{DelayMS: 150, Behavior: "censor"}
	client := startServer(t, Server{Profiling: true, SetFaults: func(_ context.Context, faults Faults) error {
		received <- faults
		return nil
	}})
	require.NoError(t, client.SetFaults(t.Context(), expected))
	require.Equal(t, expected, <-received)
	profile, err := client.GetProfile(t.Context(), "heap")
	require.NoError(t, err)
	require.NotEmpty(t, profile)
}
