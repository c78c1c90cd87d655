package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Submission follows the operations of one Submit call. It is safe for concurrent use.
type Submission struct {
	connection *clientconn.Client
	envelope   *clientcore.Envelope
	signals    *clientconn.Signals
	// operations is a part of envelope, which other submissions may share. locateOperations gives its final indexes.
	operations clientcore.OperationRange
	submitted  []submittedOperation
}

// submittedOperation is what a Result needs to know of an operation.
type submittedOperation struct {
	kind          OperationKind
	clientOrderID uint64
}

// Result is the settled outcome of a submission. Indexes are relative to the submission.
type Result struct {
	Batch uint64
	// Codes has one entry per operation.
	Codes     []ResultCode
	Creations []Creation
	// Orders holds the orders that the submission opened, by client order ID. Of several with one ID, it has the last.
	Orders map[uint64]Order
	// FirstBatches holds, by client order ID, the batch that opened each of the submission's successful unique orders.
	// After ResultAlreadyApplied, that is the batch of the earlier order.
	FirstBatches map[uint64]uint64
	// Fills lists the executions, in Batch, of the orders that the submission opened.
	Fills []Fill
	// Closures holds those of the same orders that Batch cancelled, replaced or expired, by client order ID.
	// If the submission opened several orders with one ID, it describes the last of them.
	Closures map[uint64]OrderClosure
}

// OrderResult is an order after its first auction.
type OrderResult struct {
	ClientOrderID uint64
	Batch         uint64
	// Fill is nil if the order did not trade in Batch.
	Fill *Fill
	// OpenQuantity is the number of lots that rest in the book after Batch.
	OpenQuantity int64
}

// PlaceOrder places order and waits until its batch has settled. A ClientOrderID of 0 is replaced
// with NewOrderID. The result names the order even if the error, which is that of Execute, is not nil.
func (c *Client) PlaceOrder(ctx context.Context, trader TraderID, order Order) (OrderResult, error) {
	if order.ClientOrderID == 0 {
		order.ClientOrderID = c.NewOrderID()
	}
	placed := OrderResult{ClientOrderID: order.ClientOrderID}
	if err := ctx.Err(); err != nil {
		return placed, err
	}
	// A conversion would take enough stack to double that of each caller's goroutine, under the client's lock.
	submission, err := c.sendOperations(trader, protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order(order)})
	if err != nil {
		return placed, err
	}
	located, err := submission.waitApplied(ctx)
	if err != nil {
		return placed, err
	}
	envelope, orders := submission.envelope, submission.signals.Orders
	if code := envelope.Results[located.FirstIndex]; !isSuccess(code) {
		return placed, &OperationError{Kind: protocol.OperationPlaceOrder, Code: code, Batch: envelope.Batch}
	}
	state := orders.GetState(envelope, located.FirstIndex, order.ClientOrderID)
	if state.IsAmbiguous {
		return placed, submission.buildAmbiguityError(order.ClientOrderID)
	}
	placed.Batch, placed.OpenQuantity = envelope.Batch, state.OpenQuantity
	if state.FillNumber != 0 {
		placed.Fill = new(Fill(orders.GetFill(state.FillNumber)))
	}
	return placed, nil
}

// CancelOrder cancels an open order and waits for settlement. The error is that of Execute.
func (c *Client) CancelOrder(ctx context.Context, trader TraderID, clientOrderID uint64) error {
	_, err := c.Execute(ctx, trader, NewCancelOrder(clientOrderID))
	return err
}

// NewOrderID returns consecutive client order IDs from a random start, so that they differ from those of
// the trader's other clients. They are above Unix times in microseconds, and exact as JavaScript numbers.
func (c *Client) NewOrderID() uint64 {
	const minOrderID, startRange = 1 << 52, 1 << 51
	c.lastOrderID.CompareAndSwap(0, minOrderID+rand.Uint64N(startRange))
	return c.lastOrderID.Add(1)
}

// Execute is Submit followed by Submission.WaitSettled.
func (c *Client) Execute(ctx context.Context, trader TraderID, operations ...Operation) (*Result, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	submission, err := c.Submit(trader, operations...)
	if err != nil {
		return nil, err
	}
	return submission.WaitSettled(ctx)
}

// Submit sends 1 to 1,024 operations in one envelope, so that they are applied in order in one
// batch. Each succeeds or fails by itself. Submit does not block; after an error nothing was sent.
// Under overload, that error is an *EnvelopeError with StatusRefused.
func (c *Client) Submit(trader TraderID, operations ...Operation) (*Submission, error) {
	submission, err := c.sendOperations(trader, appendConverted(make([]protocol.Operation, 0, 1), operations)...)
	if err != nil {
		return nil, err
	}
	submission.submitted = mapSlice(operations, func(operation Operation) submittedOperation {
		return submittedOperation{operation.Kind, new(operation.convert()).GetOpenedOrderID()}
	})
	return &submission, nil
}

// sendOperations returns a Submission without its submitted operations.
func (c *Client) sendOperations(trader TraderID, operations ...protocol.Operation) (Submission, error) {
	sent, err := c.connection.Submit(trader, operations...)
	if err != nil {
		return Submission{}, wrapOverload(err)
	}
	operationRange := clientcore.OperationRange{FirstIndex: sent.FirstIndex, EndIndex: sent.FirstIndex + len(operations)}
	return Submission{connection: c.connection, envelope: sent.Envelope, signals: sent.Signals, operations: operationRange}, nil
}

// Enqueue is Submit without a Submission. Config.OnEnvelope reports the outcome, with tag in
// Envelope.Tags once for each operation.
func (c *Client) Enqueue(trader TraderID, tag int64, operations ...Operation) error {
	return wrapOverload(c.connection.Enqueue(trader, tag, appendConverted(make([]protocol.Operation, 0, 1), operations)...))
}

// wrapOverload gives a local refusal for lack of credit the form of a gateway's.
func wrapOverload(err error) error {
	if refusal, _ := errors.AsType[*Error](err); refusal.GetCode() == kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED {
		return &EnvelopeError{Status: StatusRefused, Cause: err}
	}
	return err
}

// WaitAcknowledged returns the verified acknowledgment. The error is an *EnvelopeError. If a failing
// gateway loses the acknowledgment of an applied envelope, it has StatusUnknown, and WaitSettled succeeds.
func (s *Submission) WaitAcknowledged(ctx context.Context) (*Acknowledgment, error) {
	if err := s.waitForSignal(ctx, s.signals.Acknowledged); err != nil {
		return nil, err
	}
	if _, err := s.locateOperations(); err != nil {
		return nil, err
	}
	network := s.connection.Network()
	select {
	case <-s.signals.Acknowledged:
		if acknowledgment := s.envelope.BuildAcknowledgment(network); acknowledgment != nil {
			return (*Acknowledgment)(acknowledgment), nil
		}
	default:
	}
	if s.envelope.Status == StatusApplied {
		cause := errors.Join(errors.New("the envelope was applied, but its acknowledgment was lost"), ctx.Err())
		return nil, &EnvelopeError{Status: StatusUnknown, Cause: cause, Handle: Handle(s.envelope.FormatHandle(network, s.operations))}
	}
	return nil, s.buildError()
}

// waitForSignal returns nil if signal is closed or the envelope's status is final. A refusal does not wait for the
// submissions that the envelope has kept.
func (s *Submission) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	split := s.signals.Split
	for {
		select {
		case <-signal:
			return nil
		case <-ctx.Done():
			return s.stopWaiting(ctx.Err())
		case <-split:
			nextSplit, refusal := s.connection.FindRefusal(s.envelope, s.signals, s.operations)
			if refusal != nil {
				return &EnvelopeError{Status: StatusRefused, Cause: refusal}
			}
			split = nextSplit
		}
	}
}

// locateOperations needs an acknowledged or final envelope. It returns an error if the operations were withdrawn from it.
func (s *Submission) locateOperations() (clientcore.OperationRange, error) {
	located, refusal := s.envelope.LocateOperations(s.operations)
	if refusal != nil {
		return located, &EnvelopeError{Status: StatusRefused, Cause: refusal}
	}
	return located, nil
}

// stopWaiting returns a refusal or an error with a handle, or nil if the envelope's status is final.
func (s *Submission) stopWaiting(cause error) error {
	switch handle, refusal := s.connection.ExportHandle(s.envelope, s.operations, cause); {
	case refusal != nil:
		return &EnvelopeError{Status: StatusRefused, Cause: refusal}
	case handle != "":
		return &EnvelopeError{Status: StatusUnknown, Cause: cause, Handle: Handle(handle)}
	}
	return nil
}

// buildError describes a final status other than StatusApplied.
func (s *Submission) buildError() error {
	envelope := s.envelope
	failure := &EnvelopeError{Status: envelope.Status, Batch: envelope.Batch, Cause: envelope.Err}
	if envelope.Status == StatusExpired && envelope.Verdict.Code.IsValid() && !IsBatchLost(envelope.Err) {
		failure.Cause = fmt.Errorf("the last verdict was %s", envelope.Verdict.Code)
	}
	if envelope.Status == StatusUnknown {
		failure.Handle = Handle(envelope.FormatHandle(s.connection.Network(), s.operations))
	}
	return failure
}

// buildAmbiguityError describes an applied submission whose order with clientOrderID has no definite state.
func (s *Submission) buildAmbiguityError(clientOrderID uint64) error {
	cause := fmt.Errorf("batch %d applied the envelope, but another client opened an equal order with the ID %d in it, "+
		"and the records do not tell them apart; read the order's status, and do not submit again", s.envelope.Batch, clientOrderID)
	return &EnvelopeError{Status: StatusUnknown, Cause: cause, Handle: Handle(s.envelope.FormatHandle(s.connection.Network(), s.operations))}
}

// WaitSettled waits for the final status. If the envelope was not applied, it returns an
// *EnvelopeError. If clearing rejected an operation, it returns both the Result and an
// *OperationError. The end of ctx gives StatusUnknown with a Handle and does not withdraw the operations,
// or StatusRefused if they could not be sent yet. It also gives StatusUnknown if an order's fill or closure may be that of
// an equal order, with the same ID, that another client opened in the same batch.
func (s *Submission) WaitSettled(ctx context.Context) (*Result, error) {
	located, err := s.waitApplied(ctx)
	if err != nil {
		return nil, err
	}
	result := &Result{Batch: s.envelope.Batch}
	result.Codes, result.Creations = selectResults(located, s.envelope.Results, s.envelope.Creations)
	if err := result.collectOrderEvents(s, located); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(result.Codes, func(code ResultCode) bool { return !isSuccess(code) }); index >= 0 {
		return result, &OperationError{index, s.submitted[index].kind, result.Codes[index], result.Batch}
	}
	return result, nil
}

// waitApplied returns an *EnvelopeError unless the envelope's status becomes StatusApplied.
func (s *Submission) waitApplied(ctx context.Context) (located clientcore.OperationRange, err error) {
	if !s.signals.WaitDone(ctx) {
		if err := s.waitForSignal(ctx, s.signals.Done); err != nil {
			return located, err
		}
	}
	if located, err = s.locateOperations(); err == nil && s.envelope.Status != StatusApplied {
		err = s.buildError()
	}
	return located, err
}

// isSuccess reports whether the operation has taken effect, now or under the same ID before.
func isSuccess(code ResultCode) bool { return code == ResultOK || code == ResultAlreadyApplied }

// selectResults returns the part of an envelope's results that concerns operations, with relative indexes.
func selectResults(operations clientcore.OperationRange, allCodes []ResultCode, allCreations []protocol.Creation) (codes []ResultCode, creations []Creation) {
	for _, creation := range allCreations {
		if creation.Index >= operations.FirstIndex && creation.Index < operations.EndIndex {
			creation.Index -= operations.FirstIndex
			creations = append(creations, Creation(creation))
		}
	}
	endIndex := min(operations.EndIndex, len(allCodes))
	return slices.Clone(allCodes[min(operations.FirstIndex, endIndex):endIndex]), creations
}

// collectOrderEvents finds what happened in the batch to the orders that s opened.
func (r *Result) collectOrderEvents(s *Submission, located clientcore.OperationRange) error {
	r.Orders, r.FirstBatches, r.Closures = map[uint64]Order{}, map[uint64]uint64{}, map[uint64]OrderClosure{}
	orders := s.signals.Orders
	var fillNumbers []int32
	for i, operation := range s.submitted {
		if operation.kind == protocol.OperationPlaceUniqueOrder && isSuccess(r.Codes[i]) {
			r.FirstBatches[operation.clientOrderID] = orders.GetFirstBatch(operation.clientOrderID)
		}
		if !operation.kind.OpensOrder() || r.Codes[i] != ResultOK {
			continue
		}
		state := orders.GetState(s.envelope, located.FirstIndex+i, operation.clientOrderID)
		if state.IsAmbiguous {
			return s.buildAmbiguityError(operation.clientOrderID)
		}
		r.Orders[operation.clientOrderID] = Order(state.Order)
		delete(r.Closures, operation.clientOrderID)
		if state.IsClosed {
			r.Closures[operation.clientOrderID] = OrderClosure(state.Closure)
		}
		if state.FillNumber != 0 {
			fillNumbers = append(fillNumbers, state.FillNumber)
		}
	}
	slices.Sort(fillNumbers)
	for _, fillNumber := range fillNumbers {
		r.Fills = append(r.Fills, Fill(orders.GetFill(fillNumber)))
	}
	return nil
}
