package rest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"

	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	idempotencyHeader = "Idempotency-Key"
	// keyedIDFlag separates the IDs that keys give from those that the SDKs generate.
	keyedIDFlag = 1 << 63
)

var errIDWithKey = fmt.Errorf("field \"id\" cannot be used with the header %s, which gives the ID; send only one of them", idempotencyHeader)

// idempotency says what idempotencyHeader means for a route.
type idempotency uint8

const (
	// alwaysIdempotent routes only read or cancel, and ignore the header.
	alwaysIdempotent idempotency = iota
	// idempotentByKey routes derive an ID from the header. The exchange stores it, so it outlives the bridge.
	idempotentByKey
	// notIdempotent routes refuse the header.
	notIdempotent
)

func (r *route) checkIdempotencyKey(request *http.Request) error {
	switch keys := request.Header.Values(idempotencyHeader); {
	case len(keys) == 0 || r.idempotency == alwaysIdempotent:
		return nil
	case r.idempotency == notIdempotent:
		return fmt.Errorf("%s %s does not support the header %s, so a repetition could take effect again", r.method, r.path, idempotencyHeader)
	case len(keys) > 1 || keys[0] == "":
		return fmt.Errorf("the header %s is repeated or empty", idempotencyHeader)
	default:
		return nil
	}
}

// computeKeyedID must be the same in every bridge and release.
func computeKeyedID(key string) uint64 {
	digest := sha256.Sum256([]byte(key))
	return binary.BigEndian.Uint64(digest[:]) | keyedIDFlag
}

// applyIdempotencyKey sets *id, which is a field of the request, if the request has a key.
func (c *call) applyIdempotencyKey(id **uint64) (hasKey bool, err error) {
	key := c.request.Header.Get(idempotencyHeader)
	if key == "" {
		return false, nil
	}
	if *id != nil {
		return true, errIDWithKey
	}
	*id = new(computeKeyedID(key))
	return true, nil
}

// addKeyToHandle gives an unknown status a handle whose resolution covers every request with the key.
func (c *call) addKeyToHandle(err error, terms *trading.KeyedTerms) error {
	reply := describeError(err)
	if reply.Handle == "" {
		return err
	}
	reply.Handle = terms.FormatHandle(reply.Handle, c.arrivalTime)
	return reply.withMessage("the request may still take effect; send it again with its " + idempotencyHeader + ", or resolve its handle")
}

// checksLimitsBeforeKeys reports whether the exchange can reject a used ID for the key's scope or the batch's limit on operations.
func (c *call) checksLimitsBeforeKeys() bool {
	return c.exchange.Network().RulesAt(c.exchange.SettledBatch()) <= protocol.Rules5
}

// transferOnce gives status 422, which says that the key is unused, only to a rejection that follows the key's lookup.
func (c *call) transferOnce(ctx context.Context, request *trading.TransferRequest) (trading.OperationResult, error) {
	if c.key.GetTradeOnly() {
		return trading.OperationResult{}, permissionDenied.withMessage("the bridge's key is trade-only")
	}
	isLimitAmbiguous := c.checksLimitsBeforeKeys()
	operation, result, err := c.executeRequest(ctx, request)
	switch {
	case err == nil:
		return trading.DescribeOperation(operation.Kind, result), nil
	case result != nil && result.Codes[0] == protocol.ResultLimitExceeded && isLimitAmbiguous:
		err = unavailable.withMessage(fmt.Sprintf("%v; an earlier request with this key may have paid, so send it again with the key", err))
	case operation != nil:
		err = c.addKeyToHandle(err, new(trading.NewTransferTerms(operation)))
	}
	return trading.OperationResult{}, err
}
