// Package witness runs a read on two different gateways.
//
// No certificate shows that a record is absent, and one gateway can omit it. So a bridge that sends an order again,
// or reports that it had no effect, requires that two gateways lack it. A network's only gateway is trusted.
// An added gateway counts from its effective batch.
package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	requiredAnswerCount = 2
	// hedgeDelay is the time without enough answers after which one more gateway is asked.
	hedgeDelay   = 400 * time.Millisecond
	pollInterval = 10 * time.Millisecond
)

// Pool has at most one client per gateway, each dialed on first use. It is safe for concurrent use.
type Pool struct {
	lifetime context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	mutex  sync.Mutex
	config client.Config
	// gateways is in order of preference: those that answered last are first.
	gateways []*gatewayClient
}

type gatewayClient struct {
	index int
	// dial is nil before the first use, and after the client has stopped.
	dial *dialResult
}

// dialResult is valid once done is closed.
type dialResult struct {
	done   chan struct{}
	client *client.Client
	err    error
}

// NewPool makes no connection. Without traders, its clients read public data only.
func NewPool(ctx context.Context, network *client.Network, traders ...client.Trader) *Pool {
	p := &Pool{config: client.Config{Network: network, Traders: traders, DisableStandby: true}}
	p.lifetime, p.cancel = context.WithCancel(ctx)
	return p
}

// Close disconnects, which fails the reads in progress.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.workers.Wait()
}

// ReadTwice returns the results of read on two gateways, or on the only one. read may run concurrently with itself.
func ReadTwice[Result any](ctx context.Context, p *Pool, read func(context.Context, *client.Client) (Result, error)) ([]Result, error) {
	type answer struct {
		gateway *gatewayClient
		result  Result
		err     error
		// servingCount is the number of gateways that the client knew to serve after the read.
		servingCount int
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var askedGateways []*gatewayClient
	requiredCount, pendingCount := min(requiredAnswerCount, p.getConfig().Network.CountGateways()), 0
	answers := make(chan answer, protocol.MaxGateways)
	askNextGateway := func() {
		asked := answer{gateway: p.selectGateway(askedGateways)}
		if asked.gateway == nil {
			return
		}
		askedGateways = append(askedGateways, asked.gateway)
		pendingCount++
		go func() {
			var sdk *client.Client
			sdk, asked.err = p.getClient(ctx, asked.gateway)
			if asked.err == nil {
				asked.result, asked.err = read(ctx, sdk)
				asked.servingCount = max(sdk.CountServingGateways(), asked.gateway.index+1)
				p.addGateways(sdk.Network())
			}
			answers <- asked
		}()
	}
	for range requiredCount {
		askNextGateway()
	}
	hedgeTimer := time.NewTicker(hedgeDelay)
	defer hedgeTimer.Stop()
	var results []Result
	for len(results) < requiredCount {
		select {
		case <-hedgeTimer.C:
			askNextGateway()
		case received := <-answers:
			pendingCount--
			if received.err == nil {
				results, requiredCount = append(results, received.result), min(requiredAnswerCount, received.servingCount)
				p.preferGateway(received.gateway)
				continue
			}
			askNextGateway()
			if len(results)+pendingCount < requiredCount {
				return nil, fmt.Errorf("%d of the %d required gateways answered; gateway %d: %w", len(results), requiredCount, received.gateway.index, received.err)
			}
		}
	}
	return results, nil
}

// FindExpiryBatch waits like client.Client.WaitForEarlierEnvelopes. No envelope that was sent before the call can take
// effect after the batch that it returns.
func FindExpiryBatch(ctx context.Context, network *client.Network) (uint64, error) {
	p := NewPool(ctx, network)
	defer p.Close()
	batches, err := ReadTwice(ctx, p, func(ctx context.Context, sdk *client.Client) (uint64, error) {
		err := sdk.WaitForEarlierEnvelopes(ctx)
		return sdk.SettledBatch(), err
	})
	if err != nil {
		return 0, err
	}
	return slices.Max(batches), nil
}

// WaitForBatch returns once the reads of sdk include batch.
func WaitForBatch(ctx context.Context, sdk *client.Client, batch uint64) error {
	for sdk.SettledBatch() < batch {
		progress, err := sdk.GetProgress(ctx)
		if err != nil {
			return err
		}
		if progress.SettledBatch < batch {
			time.Sleep(pollInterval)
		}
	}
	return nil
}

// addGateways appends, in a random order, the gateways of network that p lacks.
func (p *Pool) addGateways(network *client.Network) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	knownCount, count := len(p.gateways), network.CountGateways()
	if count <= knownCount {
		return
	}
	p.config.Network = network
	for _, offset := range rand.Perm(count - knownCount) {
		p.gateways = append(p.gateways, &gatewayClient{index: knownCount + offset})
	}
}

// selectGateway returns the preferred gateway outside excluded, or nil.
func (p *Pool) selectGateway(excluded []*gatewayClient) *gatewayClient {
	p.addGateways(p.getConfig().Network)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, gateway := range p.gateways {
		if !slices.Contains(excluded, gateway) {
			return gateway
		}
	}
	return nil
}

func (p *Pool) getConfig() client.Config {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.config
}

func (p *Pool) preferGateway(preferred *gatewayClient) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.gateways, preferred)
	copy(p.gateways[1:], p.gateways[:index])
	p.gateways[0] = preferred
}

func (p *Pool) getClient(ctx context.Context, gateway *gatewayClient) (*client.Client, error) {
	p.mutex.Lock()
	if p.lifetime.Err() != nil {
		p.mutex.Unlock()
		return nil, client.ErrClosed
	}
	if gateway.dial == nil {
		started := &dialResult{done: make(chan struct{})}
		gateway.dial = started
		p.workers.Go(func() { p.runClient(gateway, started) })
	}
	dial := gateway.dial
	p.mutex.Unlock()
	select {
	case <-dial.done:
		return dial.client, dial.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// runClient returns when the client or the pool stops. The client reconnects by itself until then.
func (p *Pool) runClient(gateway *gatewayClient, dial *dialResult) {
	config := p.getConfig()
	config.Gateways = []int{gateway.index}
	dial.client, dial.err = client.Dial(p.lifetime, config)
	close(dial.done)
	if dial.err == nil {
		select {
		case <-dial.client.Done():
		case <-p.lifetime.Done():
		}
		dial.client.Close()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	gateway.dial = nil
}
