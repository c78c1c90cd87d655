package rest

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
	"kiwara.example/kiwara/internal/trader/trading"
	"kiwara.example/kiwara/internal/trader/witness"
)

// keyedTransferTag starts the last ID prefix of a keyed transfer's handle. The request's Unix time in seconds, u32, and the movement ID, u64, follow.
// Every parser of handles accepts that prefix as a version of the envelope that has no outcome.
const keyedTransferTag = "KEYT"

// keyedTransfer is what a handle records of a transfer with idempotencyHeader.
type keyedTransfer struct {
	movementID  uint64
	requestedAt time.Time
}

func (k keyedTransfer) addToHandle(network *client.Network, text client.Handle) client.Handle {
	handle, err := clientcore.ParseHandle(network, string(text))
	if err != nil {
		return text
	}
	prefix := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(keyedTransferTag), uint32(k.requestedAt.Unix())), k.movementID)
	handle.IDPrefixes = append(handle.IDPrefixes, protocol.EnvelopeIDPrefix(prefix))
	if handle.VersionOperations != nil {
		handle.VersionOperations = append(handle.VersionOperations, handle.Operations)
	}
	return client.Handle(handle.Format(network))
}

// readKeyedTransfer returns nil if addToHandle did not write handle.
func readKeyedTransfer(handle *clientcore.Handle) *keyedTransfer {
	if len(handle.IDPrefixes) < 2 {
		return nil
	}
	prefix := handle.IDPrefixes[len(handle.IDPrefixes)-1]
	if string(prefix[:4]) != keyedTransferTag {
		return nil
	}
	return &keyedTransfer{binary.BigEndian.Uint64(prefix[8:]), time.Unix(int64(binary.BigEndian.Uint32(prefix[4:])), 0)}
}

// transferOnce requires that request.ID is that of the key.
func (c *call) transferOnce(ctx context.Context, request *trading.TransferRequest) (trading.OperationResult, error) {
	transfer := keyedTransfer{*request.ID, c.limitToBatchTime(time.Now())}
	result, err := executeOperation(ctx, c, request)
	if err != nil {
		if reply := describeError(err); reply.Handle != "" {
			reply.Handle = transfer.addToHandle(c.service.Client.Network(), reply.Handle)
			return result, reply
		}
	}
	return result, err
}

// resolveKeyedTransfer replaces resolution, which has no effect, if text is a keyed transfer's handle and another request with its key has paid.
func (s *server) resolveKeyedTransfer(ctx context.Context, text client.Handle, resolution trading.Resolution) (trading.Resolution, error) {
	handle, err := clientcore.ParseHandle(s.service.Client.Network(), string(text))
	if err != nil {
		return trading.Resolution{}, err
	}
	transfer := readKeyedTransfer(handle)
	if transfer == nil || resolution.Result == protocol.ResultMovementIDConflict.String() {
		return resolution, nil
	}
	lastBatch := max(resolution.Batch, s.service.Client.SettledBatch())
	batches, err := witness.ReadTwice(ctx, s.keyedOrders.witnesses, func(ctx context.Context, sdk *client.Client) (uint64, error) {
		return transfer.findDebit(ctx, sdk, handle.Trader, lastBatch)
	})
	if err != nil {
		return trading.Resolution{}, err
	}
	if batch := slices.Max(batches); batch != 0 {
		return trading.Resolution{State: string(client.ResolvedApplied), Result: client.ResultOK.String(), Batch: batch}, nil
	}
	return resolution, nil
}

// findDebit returns the first batch up to lastBatch in which trader paid with k.movementID, unless that use had lapsed by k.requestedAt, or 0.
func (k keyedTransfer) findDebit(ctx context.Context, sdk *client.Client, trader client.TraderID, lastBatch uint64) (uint64, error) {
	if err := witness.WaitForBatch(ctx, sdk, lastBatch); err != nil {
		return 0, err
	}
	firstBatch, err := sdk.FindBatch(ctx, k.requestedAt.Add(-protocol.MovementIDRetentionMS*time.Millisecond))
	if err != nil {
		return 0, err
	}
	query := client.HistoryQuery{Trader: trader, FirstBatch: firstBatch, LastBatch: lastBatch, Kinds: []client.RecordKind{client.RecordMovement}}
	return findRecordBatch(ctx, sdk, query, func(record *client.Record) bool {
		return record.Kind == client.RecordMovement && record.Movement.ID == k.movementID && record.Movement.Amount < 0
	})
}
