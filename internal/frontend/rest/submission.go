package rest

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// The SDK applies submissions in their order, and alone holds and resends them. The bridge extends that order to the
// requests: each takes a ticket once its body is read, and submits at most once, in ticket order. Nothing blocks between
// a ticket and its submission, so no request waits for another's upload, query or settlement.

var errOvertaken = unavailable.withMessage("a later request was sent while the bridge loaded this one's market or asset; it had no effect, so send it again")

// ticketQueue is safe for concurrent use.
type ticketQueue struct {
	mutex sync.Mutex
	last  *ticket
	// lastSubmittedNumber is the ticket.number of the latest submission. Only the first unreleased ticket may use it.
	lastSubmittedNumber uint64
}

// ticket belongs to one goroutine.
type ticket struct {
	number uint64
	// earlierReleased is closed once every earlier ticket is released. It is nil after this one's release.
	earlierReleased <-chan struct{}
	released        chan struct{}
}

func newTicketQueue() *ticketQueue {
	q := &ticketQueue{last: &ticket{released: make(chan struct{})}}
	close(q.last.released)
	return q
}

// takeTicket must be followed by ticket.release.
func (q *ticketQueue) takeTicket() *ticket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.last = &ticket{number: q.last.number + 1, earlierReleased: q.last.released, released: make(chan struct{})}
	return q.last
}

// release is idempotent.
func (t *ticket) release() {
	if t.earlierReleased != nil {
		<-t.earlierReleased
		t.earlierReleased = nil
		close(t.released)
	}
}

// limitToDelivery returns a context that also ends when the SDK would refuse the change, had it been submitted on arrival.
func (c *call) limitToDelivery(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, c.arrivalTime.Add(clientcore.DeliveryTimeout))
}

// runQueries takes the queries that precede a submission. Their time counts against its delivery timeout.
func (c *call) runQueries(ctx context.Context, run func(context.Context) error) error {
	c.hasQueried = true
	ctx, cancel := c.limitToDelivery(ctx)
	defer cancel()
	err := run(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("nothing was sent, because no gateway sent the market or the catalog in time: %w", err)
	}
	return err
}

// waitSettled withdraws a submission that followed a query if it is still unsent at the end of the delivery timeout.
func (c *call) waitSettled(ctx context.Context, submitted submission) (*client.Result, error) {
	if !c.hasQueried {
		return submitted.WaitSettled(ctx)
	}
	delivering, cancel := c.limitToDelivery(ctx)
	defer cancel()
	result, deliveryErr := submitted.WaitSettled(delivering)
	if !hasStatus(deliveryErr, client.StatusUnknown) {
		return result, deliveryErr
	}
	result, err := submitted.WaitSettled(ctx)
	if hasStatus(err, client.StatusRefused) { // A later seal omits operations that have a handle, but the earlier one can still take effect.
		return nil, deliveryErr
	}
	return result, err
}

func hasStatus(err error, status client.Status) bool {
	failure, isFailure := errors.AsType[*client.EnvelopeError](err)
	return isFailure && failure.Status == status
}

// readMarkets reads the markets that price or size the orders among requests. Such a change arrives after that, so it takes a new ticket.
func (c *call) readMarkets(ctx context.Context, requests ...trading.Request) error {
	var hasRead bool
	for index, request := range requests {
		placement, isPlacement := request.(*trading.PlaceRequest)
		if !isPlacement || !placement.NeedsMarket() {
			continue
		}
		c.ticket.release()
		err := c.runQueries(ctx, func(ctx context.Context) error { return placement.ReadMarket(ctx, c.service) })
		if err != nil {
			if len(requests) > 1 {
				err = fmt.Errorf("operations[%d]: %w", index, err)
			}
			return err
		}
		hasRead = true
	}
	if hasRead {
		c.ticket = c.tickets.takeTicket()
	}
	return nil
}

// buildFunc returns a request's operations. It blocks only in the queries of service.
type buildFunc func(ctx context.Context, service *trading.Service) ([]client.Operation, error)

// submitInOrder releases c.ticket. The submission is nil after an error.
func (c *call) submitInOrder(ctx context.Context, build buildFunc) ([]client.Operation, submission, error) {
	heldTicket := c.ticket
	operations, err := build(ctx, c.cachedService)
	if errors.Is(err, trading.ErrNotCached) {
		heldTicket.release()
		err = c.runQueries(ctx, func(ctx context.Context) (err error) {
			operations, err = build(ctx, c.service)
			return err
		})
		heldTicket = c.tickets.takeTicket()
	}
	defer heldTicket.release()
	<-heldTicket.earlierReleased
	switch {
	case err != nil:
		return nil, nil, err
	case ctx.Err() != nil:
		return nil, nil, ctx.Err()
	case c.tickets.lastSubmittedNumber > c.ticket.number:
		return nil, nil, errOvertaken
	}
	submitted, err := c.exchange.SubmitOperations(c.service.Trader, operations)
	if err != nil {
		return nil, nil, err
	}
	c.tickets.lastSubmittedNumber = c.ticket.number
	return operations, submitted, nil
}

// executeOperations waits for the settlement. As with client.Client.Execute, a rejection also has a result.
func (c *call) executeOperations(ctx context.Context, build buildFunc) ([]client.Operation, *client.Result, error) {
	operations, submitted, err := c.submitInOrder(ctx, build)
	if err != nil {
		return nil, nil, err
	}
	result, err := c.waitSettled(ctx, submitted)
	return operations, result, c.service.ExplainRejection(err, operations)
}

// executeRequest returns a nil operation if nothing was submitted.
func (c *call) executeRequest(ctx context.Context, request trading.Request) (*client.Operation, *client.Result, error) {
	operations, result, err := c.executeOperations(ctx, func(ctx context.Context, service *trading.Service) ([]client.Operation, error) {
		operation, err := request.BuildOperation(ctx, service)
		return []client.Operation{operation}, err
	})
	if operations == nil {
		return nil, nil, err
	}
	return &operations[0], result, err
}
