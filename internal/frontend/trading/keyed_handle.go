package trading

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"strings"
	"sync"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// An envelope's handle says nothing about the other copies of a keyed request, nor whether the ID's first order was equal.
// So a keyed handle appends the request's terms, and its resolution searches the history unless the envelope decides.

const (
	// KeyConflictCode is the result of a keyed order whose ID a different order has used.
	KeyConflictCode = "idempotency_key_conflict"
	// keyedHandleSeparator is no character of an envelope's handle, so the SDKs refuse a keyed one.
	keyedHandleSeparator = "."
	// keyWitnessCount gateways must deny a key's use, unless the network has only one.
	keyWitnessCount = 2
	// maxKeySearches bounds the concurrent searches, each of which has a connection to every gateway.
	maxKeySearches = 8
)

// GatewayReader is a client of one gateway.
type GatewayReader interface {
	FindBatch(ctx context.Context, instant time.Time) (uint64, error)
	ReadHistory(ctx context.Context, query client.HistoryQuery) iter.Seq2[*client.Settlement, error]
	Close()
}

// GatewayDialer connects to the gateway with an index.
type GatewayDialer func(ctx context.Context, gateway int) (GatewayReader, error)

// NewGatewayDialer returns a dialer that authenticates traders in the network of sdk.
func NewGatewayDialer(sdk *client.Client, traders ...client.Trader) GatewayDialer {
	return func(ctx context.Context, gateway int) (GatewayReader, error) {
		return client.Dial(ctx, client.Config{Network: sdk.Network(), Traders: traders, Gateways: []int{gateway}})
	}
}

// keyedSuffix follows keyedHandleSeparator, big-endian and in unpadded URL-safe Base64.
type keyedSuffix struct {
	Terms         KeyedTerms
	RequestedAtMS int64
	// Checksum is the CRC-32 of the envelope's handle and of this struct with a Checksum of 0.
	Checksum uint32
}

func (k keyedSuffix) encode() []byte {
	encoded, err := binary.Append(nil, binary.BigEndian, k)
	if err != nil {
		panic(err) // Every field has a fixed size.
	}
	return encoded
}

func (k keyedSuffix) computeChecksum(envelope client.Handle) uint32 {
	k.Checksum = 0
	return crc32.ChecksumIEEE(append([]byte(envelope), k.encode()...))
}

// FormatHandle returns the handle of a request with t that arrived at requestedAt, and was sent in envelope.
func (t *KeyedTerms) FormatHandle(envelope client.Handle, requestedAt time.Time) client.Handle {
	suffix := keyedSuffix{Terms: *t, RequestedAtMS: requestedAt.UnixMilli()}
	suffix.Checksum = suffix.computeChecksum(envelope)
	return envelope + keyedHandleSeparator + client.Handle(base64.RawURLEncoding.EncodeToString(suffix.encode()))
}

// splitHandle returns a nil suffix unless FormatHandle wrote handle.
func splitHandle(handle client.Handle) (client.Handle, *keyedSuffix, error) {
	envelope, text, isKeyed := strings.Cut(string(handle), keyedHandleSeparator)
	if !isKeyed {
		return handle, nil, nil
	}
	suffix := &keyedSuffix{}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil {
		_, err = binary.Decode(encoded, binary.BigEndian, suffix)
	}
	if err != nil || len(encoded) != binary.Size(suffix) || suffix.Checksum != suffix.computeChecksum(client.Handle(envelope)) {
		return "", nil, fmt.Errorf("handle %.256q is mistyped", handle)
	}
	return client.Handle(envelope), suffix, nil
}

// resolveKey returns what became of a keyed request, given the resolution of its own envelope.
func (s *Service) resolveKey(ctx context.Context, keyed *keyedSuffix, own Resolution) (Resolution, error) {
	isRepetition := own.Result == client.ResultAlreadyApplied.String()
	// The exchange compares the terms of transfers, but only the IDs of orders.
	if own.Result == client.ResultOK.String() || keyed.Terms.IsTransfer && (isRepetition || own.Result == protocol.ResultMovementIDConflict.String()) {
		return own, nil
	}
	batch, err := s.searchGateways(ctx, keyed, own.Batch)
	if err == nil && batch == 0 && !isRepetition {
		// Another request with the key may be pending, also at another bridge.
		if err := s.Client.WaitForEarlierEnvelopes(ctx); err != nil {
			return Resolution{}, err
		}
		batch, err = s.searchGateways(ctx, keyed, own.Batch)
	}
	switch {
	case err != nil:
		return Resolution{}, err
	case batch != 0 && !isRepetition:
		return Resolution{State: string(client.ResolvedApplied), Result: client.ResultAlreadyApplied.String(), Batch: batch}, nil
	case batch == 0 && isRepetition:
		return Resolution{State: string(client.ResolvedRejected), Result: KeyConflictCode, Batch: own.Batch}, nil
	}
	return own, nil
}

// searchGateways returns the batch in which a copy of the request took effect, or 0 once enough serving gateways have
// denied that, up to minLastBatch and the current batch.
func (s *Service) searchGateways(ctx context.Context, keyed *keyedSuffix, minLastBatch uint64) (uint64, error) {
	select {
	case s.keySearches <- struct{}{}:
		defer func() { <-s.keySearches }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	trader, err := s.Client.GetTrader(ctx, s.Trader)
	if err != nil {
		return 0, err
	}
	// A key with a range of accounts sees no other key, and no record of another account.
	if len(trader.Keys) == 1 && !HasAccount(trader.Keys[0].Scope, keyed.Terms.Account) {
		message := fmt.Sprintf("the request's account %d is outside the scope of the key", keyed.Terms.Account)
		return 0, &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, Message: message}
	}
	type answer struct {
		batch uint64
		err   error
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	gateways := s.Client.ListServingGateways()
	answers := make(chan answer, len(gateways))
	for _, gateway := range gateways {
		workers.Go(func() {
			batch, err := s.searchGateway(ctx, gateway, keyed, max(minLastBatch, trader.Batch))
			answers <- answer{batch, err}
		})
	}
	denialCount, reason := 0, "no gateway is serving"
	for range gateways {
		switch answered := <-answers; {
		case answered.err != nil:
			reason = answered.err.Error()
		case answered.batch != 0:
			return answered.batch, nil
		default:
			denialCount++
		}
		if denialCount == min(keyWitnessCount, len(gateways)) {
			return 0, nil
		}
	}
	message := fmt.Sprintf("the status is still unknown: only %d gateways have searched for other requests with the key: %s", denialCount, reason)
	return 0, &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: message}
}

// searchGateway ignores a use of the key that had lapsed when the request arrived.
func (s *Service) searchGateway(ctx context.Context, gateway int, keyed *keyedSuffix, lastBatch uint64) (uint64, error) {
	reader, err := s.DialGateway(ctx, gateway)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	// NewestFirst finds a recent copy early, and lets the range start among the batches that a recovery skipped.
	query := client.HistoryQuery{Trader: s.Trader, LastBatch: lastBatch, NewestFirst: true, ClientOrderID: &keyed.Terms.ID, Kinds: orderEventKinds}
	retentionMS := int64(protocol.UniqueOrderIDRetentionMS)
	if keyed.Terms.IsTransfer {
		query.ClientOrderID, query.Kinds = nil, []client.RecordKind{client.RecordMovement}
		retentionMS = protocol.MovementIDRetentionMS
	}
	query.FirstBatch, err = reader.FindBatch(ctx, time.UnixMilli(keyed.RequestedAtMS-retentionMS))
	if err != nil || query.FirstBatch > lastBatch {
		return 0, err
	}
	for settlement, err := range reader.ReadHistory(ctx, query) {
		if err != nil {
			return 0, err
		}
		isFound, err := keyed.Terms.matchesAnyRecord(ctx, s, listRecords(settlement))
		if err != nil || isFound {
			return settlement.Batch, err
		}
	}
	return 0, nil
}

// matchesAnyRecord takes the records of one batch. An amendment keeps its order's ID, but is no copy of the request.
func (t *KeyedTerms) matchesAnyRecord(ctx context.Context, s *Service, records []client.Record) (isFound bool, err error) {
	for index := 0; index < len(records) && !isFound && err == nil; index++ {
		if t.IsTransfer {
			isFound = t.matchesDebit(&records[index])
		} else if records[index].Kind == client.RecordOrderOpened && !isReplacement(records, index) {
			isFound, err = t.MatchesOpening(ctx, s, records[index].Order)
		}
	}
	return isFound, err
}
