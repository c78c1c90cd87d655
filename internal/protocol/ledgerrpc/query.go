package ledgerrpc

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

// queryVersion is the first byte of a Query and of a Reply.
const queryVersion = 3

// Limits on queries.
const (
	// MaxQueryIDs bounds each list of identifiers in a message.
	MaxQueryIDs = 1 << 16
	// MaxPageRows bounds the balances or the open orders in one Reply, and so the time for which it delays others.
	MaxPageRows = 8192
	// MaxReplyRows bounds the rows that a gateway assembles from several pages.
	MaxReplyRows = 1 << 18
	// RecentHistoryBatches is the longest range of history that is read in separate queues,
	// so that the clients of a failed gateway do not wait behind long scans.
	RecentHistoryBatches = 64
	maxQueryTimeout      = time.Hour
)

// QueryKind selects the fields of a Query that are read and of a Reply that are set.
type QueryKind uint8

// The query kinds.
const (
	// QueryTrader returns the keys and accounts of Trader.
	QueryTrader QueryKind = iota + 1
	// QueryBalances returns up to Limit non-zero Balances of Accounts, which Trader must own,
	// from FirstAsset of the first account.
	QueryBalances
	// QueryOpenOrders returns up to Limit of Trader's Orders, from FirstOrderID.
	QueryOpenOrders
	// QueryListings returns the Listings of Instruments. Without Instruments it
	// returns all of the shard's, and on shard 0 also the Assets.
	QueryListings
	// QueryHistory returns, as Entries, the sections of Traders and Instruments
	// in some of the batches from FirstBatch to Batch.
	QueryHistory
	// QueryOpenOrder returns Trader's order FirstOrderID in Orders, if it is open.
	QueryOpenOrder
	// QueryOrderEnd is QueryHistory up to the first batch that ends an order FirstOrderID
	// of Traders. It returns only that batch, with only the last such record.
	QueryOrderEnd
	// QueryOrderEvents is QueryHistory with only the openings, fills, closures and rejections of FirstOrderID.
	QueryOrderEvents
	// QueryProvenHistory is QueryHistory whose slices are those of proof.ProveSections.
	QueryProvenHistory
	// QueryBatchTime returns the TimeMS of Batch, and its result certificate as the Proof.
	QueryBatchTime
	// QueryBalanceProof returns the Proof of Accounts[0], which Trader must own, at a certified
	// snapshot from FirstBatch to Batch. It is empty if there is none.
	QueryBalanceProof
	// QueryAccountOrders returns, unsorted, about Limit of Trader's Orders in Accounts, from FirstOrderID.
	// From rules 3 on, a first page may instead have in Balances all that those orders reserve.
	QueryAccountOrders
	// QueryLevels returns the Levels of Instruments[0] on Shard and ExtraShards: up to Limit of each side, from FirstRanks.
	QueryLevels
	// QueryOutcomeList scans like QueryHistory for Trader, and returns a signed protocol.OutcomeList as the Proof.
	QueryOutcomeList
	// QueryLevelChanges returns the LevelChanges of Instruments on Shard and ExtraShards, in the last ScannedCount batches from FirstBatch to Batch.
	// The earlier ones are no longer kept.
	QueryLevelChanges
)

// IsHistory reports whether k reads the history rather than the state.
func (k QueryKind) IsHistory() bool {
	return k == QueryHistory || k == QueryOrderEnd || k == QueryOrderEvents || k == QueryProvenHistory || k == QueryBatchTime || k == QueryOutcomeList
}

// ReadableBatches is the least number of batches below the watermark whose state a replica can read, before protocol.Parameters.ScaleBatchCount.
const ReadableBatches = 25

// ClientID names the party that a read is charged to. A ledger node shares its time equally between them.
type ClientID uint64

// The parties that are no trader.
const (
	// AnonymousClient stands for all readers of public data.
	AnonymousClient ClientID = iota
	// GatewayClient is a gateway's own reads, such as one that several streams share.
	GatewayClient
	firstTraderClient
)

// GetTraderClient returns the ClientID of trader.
func GetTraderClient(trader protocol.TraderID) ClientID { return firstTraderClient + ClientID(trader) }

// Query reads one shard as of one batch. Its lists are strictly increasing.
type Query struct {
	// ID is repeated in the Reply.
	ID           uint64
	Kind         QueryKind
	Shard        int
	Batch        uint64
	Trader       protocol.TraderID
	Traders      []protocol.TraderID
	Accounts     []protocol.AccountID
	Instruments  []protocol.InstrumentID
	FirstOrderID uint64
	Limit        int
	FirstBatch   uint64
	// NewestFirst scans the history from Batch down.
	NewestFirst bool
	// ExtraShards extends a history scan or a read of levels to shards that have the same hosts as Shard.
	ExtraShards []int
	// AllInstruments extends a history scan to every instrument.
	AllInstruments bool
	// AllTraders extends such a scan to every trader too.
	AllTraders bool
	Client     ClientID
	FirstAsset protocol.AssetID
	// MaxBytes, if not 0, lowers the length of the selected sections after which a page of history ends.
	MaxBytes int
	// FirstRanks is indexed by side. Only a QueryLevels encodes it.
	FirstRanks [2]int64
	// StartTimeout, if not 0, is how long the query may wait in a queue. It is then dropped, because the gateway would not await its reply.
	StartTimeout time.Duration
	// IsHedge marks a copy of a query that a responding replica has queued. It is dropped unless no other read waits.
	IsHedge bool
	// IsSettlement marks a read for traders' own settlements, which does not wait behind other queries.
	IsSettlement bool
}

// GetPageRows returns the number of rows that a Reply may hold.
func (q *Query) GetPageRows() int { return min(cmp.Or(q.Limit, MaxPageRows), MaxPageRows) }

// BatchCount returns the number of batches from FirstBatch to Batch.
func (q *Query) BatchCount() uint64 { return q.Batch + 1 - min(q.FirstBatch, q.Batch+1) }

// GetScanBatch returns the batch that a history scan reads after offset others.
func (q *Query) GetScanBatch(offset uint64) uint64 {
	if q.NewestFirst {
		return q.Batch - offset
	}
	return q.FirstBatch + offset
}

// SelectsSection reports whether a history scan returns section.
func (q *Query) SelectsSection(section *protocol.Section) (found bool) {
	switch section.Kind {
	case protocol.SectionTrader, protocol.SectionTraderPart:
		_, found = slices.BinarySearch(q.Traders, protocol.TraderID(section.ID))
		found = found || q.AllTraders
	case protocol.SectionInstrument:
		_, found = slices.BinarySearch(q.Instruments, protocol.InstrumentID(section.ID))
		found = found || q.AllInstruments
	}
	return found
}

// SelectsOrder reports whether order is in one of Accounts.
func (q *Query) SelectsOrder(order *protocol.Order) bool {
	_, hasAccount := slices.BinarySearch(q.Accounts, order.Account)
	return hasAccount
}

// Message returns q as a message.
func (q *Query) Message() internode.Message {
	payload := append(binary.BigEndian.AppendUint64([]byte{queryVersion}, q.ID), byte(q.Kind))
	payload = appendUvarints(payload, uint64(q.Shard), q.Batch, uint64(q.Trader))
	payload = appendIDs(appendIDs(appendIDs(payload, q.Traders), q.Accounts), q.Instruments)
	payload = appendUvarints(payload, q.FirstOrderID, uint64(q.Limit), q.FirstBatch)
	payload = appendIDs(codec.AppendBool(payload, q.NewestFirst), q.ExtraShards)
	payload = appendUvarints(codec.AppendBool(codec.AppendBool(payload, q.AllInstruments), q.AllTraders), uint64(q.Client), uint64(q.FirstAsset), uint64(q.MaxBytes))
	payload = binary.AppendVarint(binary.AppendVarint(payload, q.FirstRanks[0]), q.FirstRanks[1])
	payload = codec.AppendBool(codec.AppendBool(binary.AppendUvarint(payload, uint64(q.StartTimeout)), q.IsHedge), q.IsSettlement)
	return internode.Message{Kind: KindQuery, Payload: payload}
}

// DecodeQuery decodes the payload of a KindQuery message.
func DecodeQuery(payload []byte) (*Query, error) {
	decoder := codec.NewDecoder(payload)
	decoder.Version(queryVersion)
	query := &Query{
		ID:             decoder.Uint64(),
		Kind:           QueryKind(decoder.Uint8()),
		Shard:          decoder.Int(math.MaxUint16),
		Batch:          decoder.Uvarint(),
		Trader:         protocol.TraderID(decoder.Uvarint32()),
		Traders:        readIDs[protocol.TraderID](decoder, math.MaxUint32),
		Accounts:       readIDs[protocol.AccountID](decoder, math.MaxUint64),
		Instruments:    readIDs[protocol.InstrumentID](decoder, math.MaxUint32),
		FirstOrderID:   decoder.Uvarint(),
		Limit:          decoder.Int(MaxReplyRows),
		FirstBatch:     decoder.Uvarint(),
		NewestFirst:    decoder.Bool(),
		ExtraShards:    readIDs[int](decoder, math.MaxUint16),
		AllInstruments: decoder.Bool(),
		AllTraders:     decoder.Bool(),
		Client:         ClientID(decoder.Uvarint()),
		FirstAsset:     protocol.AssetID(decoder.Uvarint32()),
		MaxBytes:       decoder.Int(math.MaxInt32),
		FirstRanks:     [2]int64{decoder.Varint(), decoder.Varint()},
		StartTimeout:   time.Duration(decoder.Int(int(maxQueryTimeout))),
		IsHedge:        decoder.Bool(),
		IsSettlement:   decoder.Bool(),
	}
	return query, decoder.Finish()
}

// Status is the outcome of a Query.
type Status uint8

// The statuses. Each but StatusOK stands for the error of the same name.
const (
	StatusOK Status = iota
	StatusUnavailable
	StatusNotFound
	StatusNotOwner
	StatusTooLarge
	StatusUnprovable
)

// The errors of a Query.
var (
	// ErrUnavailable is temporary: another replica or a later batch may answer.
	ErrUnavailable = errors.New("no ledger replica can answer at this batch")
	ErrNotFound    = errors.New("the trader or instrument does not exist")
	// ErrNotOwner does not disclose whether the account exists.
	ErrNotOwner   = errors.New("an account does not belong to the trader")
	ErrTooLarge   = errors.New("the query or its result exceeds the size limit")
	ErrUnprovable = errors.New("a batch of rules version 1 has no proofs")
)

var statusErrors = [...]error{nil, ErrUnavailable, ErrNotFound, ErrNotOwner, ErrTooLarge, ErrUnprovable}

// Err returns the error that s stands for, or nil.
func (s Status) Err() error { return statusErrors[s] }

// Reply answers the Query with the same ID.
type Reply struct {
	ID     uint64
	Status Status
	Trader Trader
	// Balances is in (account, asset) order.
	Balances []Balance
	// Orders is in client order ID order.
	Orders   []OpenOrder
	Assets   []protocol.Asset
	Listings []Listing
	// Entries holds, in scan order, those of the first ScannedCount batches that
	// have a requested section. Their slices are filtered and have no path.
	Entries      []Entry
	ScannedCount uint64
	// HasMore is set if the page ends before the last balance or order. The next page of balances starts at NextBalance.
	HasMore     bool
	NextBalance BalanceKey
	// HasParts is set if one of Query.Traders may have a protocol.SectionTraderPart in the scanned batches.
	HasParts bool
	// Cost estimates the time that the query took. It is computed from the rows and bytes read.
	Cost time.Duration
	// NextOrderID is the FirstOrderID of the next page of an order scan.
	NextOrderID uint64
	TimeMS      int64
	Proof       []byte
	Levels      Depth
	// LevelChanges is in no order.
	LevelChanges []LevelChanges
}

// Message returns r as a message.
func (r *Reply) Message() internode.Message {
	payload := append(binary.BigEndian.AppendUint64([]byte{queryVersion}, r.ID), byte(r.Status))
	payload = r.Trader.Append(payload)
	payload = codec.AppendList(payload, r.Balances, (*Balance).Append)
	payload = codec.AppendList(payload, r.Orders, (*OpenOrder).Append)
	payload = codec.AppendList(payload, r.Assets, (*protocol.Asset).Append)
	payload = codec.AppendList(payload, r.Listings, (*Listing).Append)
	payload = codec.AppendList(payload, r.Entries, (*Entry).Append)
	payload = binary.AppendUvarint(payload, r.ScannedCount)
	payload = appendUvarints(codec.AppendBool(payload, r.HasMore), uint64(r.NextBalance.Account), uint64(r.NextBalance.Asset))
	payload = appendUvarints(codec.AppendBool(payload, r.HasParts), uint64(r.Cost), r.NextOrderID, uint64(r.TimeMS))
	payload = codec.AppendBytes(payload, r.Proof)
	payload = codec.AppendList(r.Levels.appendLevels(payload), r.LevelChanges, (*LevelChanges).appendChanges)
	return internode.Message{Kind: KindReply, Payload: payload}
}

// DecodeReply decodes the payload of a KindReply message.
func DecodeReply(payload []byte) (*Reply, error) {
	decoder := codec.NewDecoder(payload)
	decoder.Version(queryVersion)
	reply := &Reply{
		ID:           decoder.Uint64(),
		Status:       Status(decoder.Int(len(statusErrors) - 1)),
		Trader:       ReadTrader(decoder),
		Balances:     codec.ReadList(decoder, readBalance),
		Orders:       codec.ReadList(decoder, ReadOpenOrder),
		Assets:       codec.ReadList(decoder, protocol.ReadAsset),
		Listings:     codec.ReadList(decoder, ReadListing),
		Entries:      codec.ReadList(decoder, readEntry),
		ScannedCount: decoder.Uvarint(),
		HasMore:      decoder.Bool(),
		NextBalance:  BalanceKey{protocol.AccountID(decoder.Uvarint()), protocol.AssetID(decoder.Uvarint32())},
		HasParts:     decoder.Bool(),
		Cost:         time.Duration(decoder.Int(math.MaxInt)),
		NextOrderID:  decoder.Uvarint(),
		TimeMS:       int64(decoder.Uvarint()),
		Proof:        append([]byte(nil), decoder.Bytes(math.MaxInt)...),
		Levels:       readDepth(decoder),
		LevelChanges: codec.ReadList(decoder, readLevelChanges),
	}
	return reply, decoder.Finish()
}
