package promisecheck

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
)

const (
	restAsset            = "REST"
	restToken            = "promise-check-token"
	restWorkerCount      = 16
	restTypeScriptServer = "typescript"
	// Each process serves for one to two restProcessDuration before it is killed.
	restProcessDuration = 2 * time.Second
	restRetryInterval   = 20 * time.Millisecond
	// A bridge denies a keyed request's effect only after a wait that outlasts its process. So after
	// restKeyedResolutionTimeout, which exceeds an envelope's expiry, the client repeats the request with its key,
	// and leaves the handle to resolveKeyedHandles.
	restKeyedResolutionTimeout = 10 * time.Second
	// restPlainIDCount is small, so that replaces, cancels and duplicates find open orders.
	restPlainIDCount = 8
	// restStatusUnsent is the status of a request whose connection did not open.
	restStatusUnsent = -1
)

// restServer is a REST bridge, or a driver of the TypeScript SDK that serves the same requests.
type restServer struct {
	name, address  string
	arguments      []string
	releaseAddress func()
}

// restClient sends one trader's requests to all of its servers, and kills them.
type restClient struct {
	*restRecord
	trader       client.Trader
	buyerAccount client.AccountID
	directory    string
	seed         uint64
	servers      []restServer
	requestCount atomic.Int64
	// mutex guards the record.
	mutex sync.Mutex
}

// restRequest has a quantity that no other request has, by which the checks find its opening. That of a cancel is 0.
type restRequest struct {
	method, path, body, key string
	quantity                int64
}

func (r *runner) newRESTClient() (*restClient, error) {
	genesis := BuildGenesis(r.options)
	id := len(genesis.Traders) - 1
	r.record.rest = &restRecord{}
	c := &restClient{
		restRecord: r.record.rest, trader: client.Trader{ID: client.TraderID(id), Key: deriveKey("trader", id)}, seed: r.options.Seed,
		buyerAccount: countAccounts(genesis) - privateAccountCount + 1, directory: filepath.Join(r.local.Directory(), "rest"),
	}
	keyPath, keySeed := filepath.Join(c.directory, "trader.key"), c.trader.Key.Seed()
	if err := errors.Join(os.Mkdir(c.directory, 0o700), client.WriteKey(keyPath, c.trader.Key)); err != nil {
		return nil, err
	}
	bridge := []string{r.options.Executable, "rest", "--network", r.local.NetworkPath(), "--trader", fmt.Sprint(id), "--key", keyPath, "--token", restToken, "--listen"}
	servers := []restServer{{name: "bridge-0", arguments: bridge}, {name: "bridge-1", arguments: bridge}}
	if r.options.TypeScript != "" {
		driver := []string{"node", r.options.TypeScript, r.local.NetworkPath(), fmt.Sprint(id), hex.EncodeToString(keySeed[:])}
		servers = append(servers, restServer{name: restTypeScriptServer, arguments: driver})
	}
	for _, server := range servers {
		var err error
		server.address, server.releaseAddress, err = cluster.ReserveAddress()
		if err != nil {
			c.releaseAddresses()
			return nil, err
		}
		c.servers, c.serverNames = append(c.servers, server), append(c.serverNames, server.name)
	}
	return c, nil
}

func (c *restClient) releaseAddresses() {
	for _, server := range c.servers {
		server.releaseAddress()
	}
}

// tradeThroughKills runs until ctx ends, or a server exits by itself.
func (c *restClient) tradeThroughKills(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	for index := range uint64(restWorkerCount) {
		workers.Go(func() {
			for random := rand.New(rand.NewPCG(c.seed, sessionCount+1+index)); waitForDuration(ctx, restRetryInterval); {
				c.sendRandomRequest(ctx, random)
			}
		})
	}
	return runConcurrently(c.servers, func(server restServer) (err error) {
		defer cancel()
		for err == nil && ctx.Err() == nil {
			err = c.runServer(ctx, server, func(ctx context.Context) {
				if connection := waitForConnection(ctx, server.address); connection != nil {
					_ = connection.Close() // It only shows that the server listens.
					waitForDuration(ctx, restProcessDuration+rand.N(restProcessDuration))
				}
			})
		}
		return err
	})
}

func (c *restClient) sendRandomRequest(ctx context.Context, random *rand.Rand) {
	request := restRequest{method: http.MethodPost, path: "/v1/orders", quantity: c.requestCount.Add(1)}
	id, side := 1+random.IntN(restPlainIDCount), random.IntN(2)
	// A short timeout makes a bridge answer with a handle.
	limit := fmt.Sprintf(`"quantity":"%d","price":"%d","timeout":%q`, request.quantity, minPrice+random.IntN(priceCount), []string{"150ms", "30s"}[random.IntN(2)])
	order := fmt.Sprintf(`"symbol":%q,"side":%q,"account":%d,%s`, restAsset+privateQuoteSuffix, client.Side(side), c.buyerAccount+client.AccountID(side), limit)
	switch percent := random.IntN(100); {
	case percent < 50:
		request.key, request.body = fmt.Sprint(request.quantity), "{"+order+"}"
		c.sendKeyedOrder(ctx, random, request)
		return
	case percent < 70:
		request.body = fmt.Sprintf(`{%s,"id":"%d"}`, order, id)
	case percent < 97:
		request.method, request.path, request.body = http.MethodPut, fmt.Sprint("/v1/orders/", id), "{"+limit+"}"
	default:
		request.path, request.quantity = "/v1/cancel-all", 0
	}
	c.attemptRequest(ctx, random.IntN(len(c.servers)), request)
}

// sendKeyedOrder sends request to two servers at once, and repeats it through the others until each has a definite answer.
func (c *restClient) sendKeyedOrder(ctx context.Context, random *rand.Rand, request restRequest) {
	firstServers := []int{random.IntN(len(c.servers)), random.IntN(len(c.servers))}
	_ = runConcurrently(firstServers, func(server int) error {
		for !c.attemptRequest(ctx, server, request) && waitForDuration(ctx, restRetryInterval) {
			server = (server + 1) % len(c.servers)
		}
		return nil
	})
}

// attemptRequest records the reply and the resolution of its handle. It reports whether the request was applied or rejected.
func (c *restClient) attemptRequest(ctx context.Context, server int, request restRequest) (isDecided bool) {
	attempt := restAttempt{server: c.servers[server].name, quantity: request.quantity, isKeyed: request.key != ""}
	attempt.status, attempt.reply = c.sendRequest(ctx, server, request)
	// Any server can resolve a handle.
	resolution := restRequest{method: http.MethodGet, path: "/v1/resolutions/" + attempt.reply.Handle}
	startTime := time.Now()
	for attempt.reply.Handle != "" && attempt.resolution.State == "" && waitForDuration(ctx, restRetryInterval) {
		if attempt.isKeyed && time.Since(startTime) > restKeyedResolutionTimeout {
			break
		}
		server = (server + 1) % len(c.servers)
		_, attempt.resolution = c.sendRequest(ctx, server, resolution)
	}
	if request.quantity != 0 && attempt.status != restStatusUnsent {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.attempts = append(c.attempts, attempt)
	}
	return attempt.status == http.StatusOK || attempt.status == http.StatusUnprocessableEntity || attempt.resolution.State == string(client.ResolvedApplied)
}

// resolveKeyedHandles resolves, through a bridge that is not killed meanwhile, the keyed handles that the kills have left unresolved.
func (c *restClient) resolveKeyedHandles(ctx context.Context) error {
	var unresolved []*restAttempt
	for index := range c.attempts {
		attempt := &c.attempts[index]
		// The TypeScript SDK's handle covers only its own envelope.
		if attempt.isKeyed && attempt.reply.Handle != "" && attempt.resolution.State == "" && attempt.server != restTypeScriptServer {
			unresolved = append(unresolved, attempt)
		}
	}
	var resolutionErr error
	processErr := c.runServer(ctx, c.servers[0], func(ctx context.Context) {
		resolutionErr = runConcurrently(unresolved, func(attempt *restAttempt) error {
			for attempt.resolution.State == "" {
				if !waitForDuration(ctx, restRetryInterval) {
					return fmt.Errorf("resolve the handle of REST request %d: %w", attempt.quantity, ctx.Err())
				}
				_, attempt.resolution = c.sendRequest(ctx, 0, restRequest{method: http.MethodGet, path: "/v1/resolutions/" + attempt.reply.Handle})
			}
			attempt.isResolvedLast = true
			return nil
		})
	})
	return errors.Join(processErr, resolutionErr)
}

// runServer calls use while a process of server runs.
func (c *restClient) runServer(ctx context.Context, server restServer, use func(context.Context)) error {
	command := exec.Command(server.arguments[0], slices.Concat(server.arguments[1:], []string{server.address})...)
	return runUntilKilled(ctx, command, filepath.Join(c.directory, server.name+".log"), use)
}

// sendRequest returns the status 0 without a whole reply.
func (c *restClient) sendRequest(ctx context.Context, server int, request restRequest) (status int, reply restReply) {
	sent, err := http.NewRequestWithContext(ctx, request.method, "http://"+c.servers[server].address+request.path, strings.NewReader(request.body))
	if err != nil {
		return 0, restReply{}
	}
	sent.Close = true // The transport repeats a keyed request on a reused connection, which would hide an attempt.
	sent.Header.Set("Authorization", "Bearer "+restToken)
	if request.key != "" {
		sent.Header.Set("Idempotency-Key", request.key)
	}
	response, err := http.DefaultClient.Do(sent)
	if failure, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && failure.Op == "dial" {
		return restStatusUnsent, restReply{}
	}
	if err != nil {
		return 0, restReply{}
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(&reply) != nil {
		return 0, restReply{}
	}
	return response.StatusCode, reply
}
