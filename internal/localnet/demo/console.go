package demo

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// A matcher's state is one of these, or the name of the way in which it lies.
	stateRunning = "running"
	stateKilled  = "killed"

	// consoleGateway is the index of the gateway that the console's listener proxies.
	consoleGateway = 0

	maxRequestBytes = 1 << 10
	faultTimeout    = 5 * time.Second
)

// consoleState is the response of GET /demo/state and PUT /demo/matchers/{index}.
type consoleState struct {
	Gateway  int           `json:"gateway"`
	Trader   consoleTrader `json:"trader"`
	Matchers []string      `json:"matchers"`
}

type consoleTrader struct {
	ID      protocol.TraderID  `json:"id"`
	Account protocol.AccountID `json:"account"`
	// Seed is the private key in hexadecimal, so that the browser seals its own orders.
	Seed string `json:"seed"`
}

// controller serves the routes under /demo/.
type controller struct {
	cluster *cluster.Cluster
	// mutex guards state, and is held while a matcher's state changes.
	mutex sync.Mutex
	state consoleState
}

// newConsoleHandler adds the demo's routes to a proxy of the first gateway's browser listener, so
// that a gateway has no code that hands out a key or controls a process.
func (d *Demo) newConsoleHandler() http.Handler {
	seed := d.traders[UserID].Key.Seed()
	control := &controller{cluster: d.Cluster, state: consoleState{
		Gateway:  consoleGateway,
		Trader:   consoleTrader{UserID, getAccount(UserID), hex.EncodeToString(seed[:])},
		Matchers: slices.Repeat([]string{stateRunning}, len(d.Cluster.Network().Matchers)),
	}}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: d.Cluster.BrowserAddress(consoleGateway)})
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, err error) {
		http.Error(writer, err.Error(), http.StatusBadGateway)
	}
	mux := http.NewServeMux()
	mux.Handle("/", proxy)
	mux.Handle("GET /demo/state", control)
	mux.Handle("PUT /demo/matchers/{index}", control)
	return mux
}

func (c *controller) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// Another host name means that a web page has pointed its own domain at this listener.
	if !config.IsLoopback(request.Host) {
		http.Error(writer, fmt.Sprintf("host is %q, expected a loopback address", request.Host), http.StatusForbidden)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Method == http.MethodPut {
		if err := c.handleStateChange(request); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
	}
	admin.WriteJSON(writer, c.state)
}

func (c *controller) handleStateChange(request *http.Request) error {
	index, err := strconv.Atoi(request.PathValue("index"))
	if err != nil || index < 0 || index >= len(c.state.Matchers) {
		return fmt.Errorf("matcher index is %q, expected 0 to %d", request.PathValue("index"), len(c.state.Matchers)-1)
	}
	var body struct {
		State string `json:"state"`
	}
	if err := jsonfile.Decode(request.Body, maxRequestBytes, &body); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), faultTimeout)
	defer cancel()
	if err := c.changeMatcher(ctx, node.Matcher(index), c.state.Matchers[index], body.State); err != nil {
		return err
	}
	c.state.Matchers[index] = body.State
	return nil
}

func (c *controller) changeMatcher(ctx context.Context, id node.ID, previous, next string) error {
	switch {
	case next == "":
		return errors.New("state is required")
	case next == stateKilled:
		return c.cluster.Kill(id)
	case previous == stateKilled && next == stateRunning:
		return c.cluster.Restart(id)
	case previous == stateKilled:
		return fmt.Errorf("%s is killed; restart it before setting the state %q", id, next)
	case next == stateRunning:
		return c.cluster.Admin(id).SetFaults(ctx, admin.Faults{})
	}
	return c.cluster.Admin(id).SetFaults(ctx, admin.Faults{Behavior: next})
}
