package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"kiwara.example/kiwara/internal/node/metrics"
	"kiwara.example/kiwara/internal/node/survey"
)

const maxResponseBytes = 256 << 20

// httpClient ignores proxy settings, because admin listeners are on private networks, and keeps no
// idle connections, because nodes restart.
var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Client calls one node's admin listener. A paused node never responds, so every call's context
// should have a deadline.
type Client struct {
	// Address is the listener's host:port.
	Address string
}

// NewClient returns a client for address, which is host:port or http://host:port.
func NewClient(address string) *Client {
	return &Client{strings.TrimSuffix(strings.TrimPrefix(address, "http://"), "/")}
}

// GetStatus returns the node's status.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return getJSON[Status](ctx, c, "/status")
}

// GetNetworkStatus returns what the node hears from every node. It takes up to survey.MaxDuration.
func (c *Client) GetNetworkStatus(ctx context.Context) ([]survey.Answer, error) {
	return getJSON[[]survey.Answer](ctx, c, "/network")
}

func getJSON[T any](ctx context.Context, c *Client, path string) (value T, err error) {
	body, err := c.sendRequest(ctx, http.MethodGet, path, nil)
	if err == nil {
		err = json.Unmarshal(body, &value)
	}
	return value, err
}

// GetMetrics returns the node's metrics since its process started.
func (c *Client) GetMetrics(ctx context.Context) (metrics.Snapshot, error) {
	body, err := c.sendRequest(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return metrics.Snapshot{}, err
	}
	return metrics.ParseSnapshot(bytes.NewReader(body))
}

// SetFaults replaces the node's injected faults. They last until its process exits.
func (c *Client) SetFaults(ctx context.Context, faults Faults) error {
	body, err := json.Marshal(faults)
	if err == nil {
		_, err = c.sendRequest(ctx, http.MethodPut, "/faults", body)
	}
	return err
}

// GetProfile returns /debug/pprof/query, such as "heap" or "profile?seconds=10".
func (c *Client) GetProfile(ctx context.Context, query string) ([]byte, error) {
	return c.sendRequest(ctx, http.MethodGet, "/debug/pprof/"+query, nil)
}

func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.Address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s: %.1000s", method, request.URL, response.Status, bytes.TrimSpace(responseBody))
	}
	return responseBody, err
}
