package modelexchange

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// bundlingPercent of the calls of Enqueue and Submit add to the previous envelope, if that is from the same instant.
const bundlingPercent = 50

var errOverloaded = &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, Message: "the gateway has no credit"}

// envelope has the Status, Batch and Results of the exchange, and final what its client reported.
type envelope struct {
	client.Envelope
	final *client.Envelope
	// dueBatch is the first that can admit the envelope.
	dueBatch uint64
	// refusalTime is zero unless the envelope is refused.
	refusalTime time.Time
	// isUnknown hides an expiry from the client. isShared lets Enqueue and Submit add operations.
	isUnknown, isShared bool
	// isOffline is set if the client has had no connection since it opened the envelope.
	isOffline bool
}

func (e *envelope) isDecidedBy(batch uint64) bool {
	if e.Batch != 0 {
		return e.Batch <= batch
	}
	return e.refusalTime.IsZero() && e.ExpiryBatch <= batch
}

func (e *envelope) formatHandle() client.Handle {
	return client.Handle(strconv.FormatUint(e.Nonce, 10))
}

// buildFinal takes the error of the envelope's client.
func (e *envelope) buildFinal(clientErr error) *client.Envelope {
	final := e.Envelope
	switch {
	case !e.refusalTime.IsZero():
		final.Status, final.Err = client.StatusRefused, errOverloaded
	case clientErr != nil:
		final.Status, final.Batch, final.Results, final.Err, final.Handle = client.StatusUnknown, 0, nil, clientErr, e.formatHandle()
	case e.Batch != 0:
	case e.isUnknown:
		final.Status, final.Err, final.Handle = client.StatusUnknown, errors.New("no second gateway answered"), e.formatHandle()
	default:
		final.Status, final.Batch = client.StatusExpired, e.ExpiryBatch
	}
	return &final
}

// takeAdmitted returns the envelopes that batch admits, and drops those that they pass or that have expired.
func (c *Client) takeAdmitted(batch uint64) (admitted []*envelope) {
	c.inFlight = slices.DeleteFunc(c.inFlight, func(sent *envelope) bool { return sent.ExpiryBatch < batch })
	if !c.isConnected() {
		return nil
	}
	takenCount := 0
	for index, sent := range c.inFlight {
		sent.isOffline = false
		if sent.dueBatch <= batch {
			admitted, takenCount = append(admitted, sent), index+1
		}
	}
	c.inFlight = c.inFlight[takenCount:]
	return admitted
}

func (c *Client) openEnvelope(trader client.TraderID) *envelope {
	e := c.exchange
	opened := &envelope{dueBatch: e.getLastBatch() + 1, isUnknown: e.drawFault(e.faults.UnknownPercent), isOffline: !c.isConnected()}
	opened.Trader, opened.Nonce, opened.ExpiryBatch = trader, uint64(len(e.envelopes)), e.getLastBatch()+e.getExpiryBatches()
	opened.Body, opened.SealedAt = protocol.AppendBody(nil), time.Now()
	e.envelopes, c.pending = append(e.envelopes, opened), append(c.pending, opened)
	switch {
	case e.isStopped:
		opened.refusalTime = time.Now().Add(deliveryTimeout)
	case e.drawFault(e.faults.RefusalPercent):
		opened.refusalTime = time.Now().Add(time.Duration(e.random.Int64N(int64(deliveryTimeout))))
	case e.drawFault(e.faults.LossPercent):
	default:
		if e.drawFault(e.faults.DelayPercent) {
			opened.dueBatch += e.random.Uint64N(e.getExpiryBatches())
		}
		// Half of the envelopes stay behind a delayed one, as on one connection.
		if len(c.inFlight) > 0 && e.random.IntN(2) == 0 {
			opened.dueBatch = max(opened.dueBatch, c.inFlight[len(c.inFlight)-1].dueBatch)
		}
		c.inFlight = append(c.inFlight, opened)
	}
	return opened
}

// findSharedEnvelope returns the envelope to which a call adds operationCount operations, or nil.
func (c *Client) findSharedEnvelope(trader client.TraderID, operationCount int) *envelope {
	if len(c.pending) == 0 {
		return nil
	}
	last := c.pending[len(c.pending)-1]
	isOpen := last.isShared && last.Batch == 0 && last.SealedAt.Equal(time.Now()) && last.Nonce == uint64(len(c.exchange.envelopes)-1)
	if !isOpen || last.Trader != trader || len(last.Tags)+operationCount > protocol.MaxBodyOperations || !c.exchange.drawFault(bundlingPercent) {
		return nil
	}
	return last
}

func (c *Client) submitOperations(trader client.TraderID, tag int64, isShared bool, operations []client.Operation) (submitted *Submission, err error) {
	var encoded []byte
	for _, operation := range operations {
		encoded = convertOperation(operation).Append(encoded)
	}
	if _, err := protocol.DecodeBody(nil, append(protocol.AppendBody(nil), encoded...)); err != nil {
		return nil, fmt.Errorf("the %d operations are invalid: %w", len(operations), err)
	}
	c.exchange.update(func() {
		err = c.err
		if err != nil {
			return
		}
		var sent *envelope
		if isShared {
			sent = c.findSharedEnvelope(trader, len(operations))
		}
		if sent == nil {
			sent = c.openEnvelope(trader)
		}
		submitted = &Submission{exchange: c.exchange, envelope: sent, firstIndex: len(sent.Tags), operations: operations}
		sent.isShared, sent.Body = isShared, append(sent.Body, encoded...)
		sent.Tags = append(sent.Tags, slices.Repeat([]int64{tag}, len(operations))...)
	})
	return submitted, err
}

// convertOperation supports trading, sessions and movements.
func convertOperation(o client.Operation) *protocol.Operation {
	return &protocol.Operation{
		Kind: o.Kind, Order: protocol.Order(o.Order), TargetOrderID: o.TargetOrderID, TargetQuantity: o.TargetQuantity, TimeoutMS: o.TimeoutMS,
		FilterByAccount: o.FilterByAccount, FilterByInstrument: o.FilterByInstrument, Instrument: o.Instrument, Halted: o.Halted,
		Asset: o.Asset, Account: o.Account, Destination: o.Destination, Amount: o.Amount, MovementID: o.MovementID, Reference: o.Reference,
		Revision: (*protocol.OrderRevision)(o.Revision), SessionID: o.SessionID, Generation: o.Generation, GuardedCount: o.GuardedCount,
	}
}

// Enqueue sends operations in one envelope, which other calls may share.
func (c *Client) Enqueue(trader client.TraderID, tag int64, operations ...client.Operation) error {
	_, err := c.submitOperations(trader, tag, true, operations)
	return err
}

// Submit sends operations in one envelope, which other calls may share.
func (c *Client) Submit(trader client.TraderID, operations ...client.Operation) (*Submission, error) {
	return c.submitOperations(trader, 0, true, operations)
}

// Execute sends operations in an envelope of their own, and waits for its final status.
func (c *Client) Execute(ctx context.Context, trader client.TraderID, operations ...client.Operation) (*client.Result, error) {
	submitted, err := c.submitOperations(trader, 0, false, operations)
	if err != nil {
		return nil, err
	}
	return submitted.WaitSettled(ctx)
}

func isSuccess(code client.ResultCode) bool {
	return code == client.ResultOK || code == client.ResultAlreadyApplied
}

// Resolve waits until the envelope that handle names has an outcome or has expired.
func (c *Client) Resolve(ctx context.Context, handle client.Handle) (resolution *client.Resolution, err error) {
	nonceText, rangeText, hasRange := strings.Cut(string(handle), ":")
	nonce, err := strconv.Atoi(nonceText)
	firstIndex, endIndex := 0, protocol.MaxBodyOperations
	if err == nil && hasRange {
		_, err = fmt.Sscanf(rangeText, "%d-%d", &firstIndex, &endIndex)
	}
	if err != nil {
		return nil, fmt.Errorf("handle is %q, expected a nonce and an optional range of operations", handle)
	}
	err = c.waitAndRead(ctx, func() bool {
		switch sent := c.exchange.envelopes[nonce]; {
		case sent.Batch != 0:
			resolution = &client.Resolution{State: client.ResolvedRejected, Status: sent.Status, Batch: sent.Batch}
			resolution.Codes, resolution.Creations = sent.selectResults(firstIndex, min(endIndex, len(sent.Results)))
			if slices.ContainsFunc(resolution.Codes, isSuccess) {
				resolution.State = client.ResolvedApplied
			}
		case sent.ExpiryBatch <= c.settledBatch:
			resolution = &client.Resolution{State: client.ResolvedExpired, Status: client.StatusExpired, Batch: sent.ExpiryBatch}
		}
		return resolution != nil
	})
	return resolution, err
}

// WaitForEarlierEnvelopes waits until every envelope from before the call has settled or expired.
func (c *Client) WaitForEarlierEnvelopes(ctx context.Context) error {
	progress, err := c.GetProgress(ctx)
	if err != nil {
		return err
	}
	lastBatch := progress.CutBatch + c.exchange.network.Parameters.MaxUnsettledBatches + c.exchange.getExpiryBatches()
	return c.waitAndRead(ctx, func() bool { return c.settledBatch >= lastBatch })
}

// WaitForEarlierBatches waits for a cut from after the call.
func (c *Client) WaitForEarlierBatches(ctx context.Context) error {
	progress, err := c.GetProgress(ctx)
	if err != nil {
		return err
	}
	return c.waitAndRead(ctx, func() bool { return c.settledBatch > progress.CutBatch })
}

// NewOrderID returns an ID that no client of the exchange has had from it.
func (c *Client) NewOrderID() uint64 {
	const minOrderID = 1 << 52
	return minOrderID + c.exchange.orderIDCount.Add(1)
}
