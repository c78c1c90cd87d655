package shardstate

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Holding is an account's balance of one asset.
type Holding struct {
	Asset  protocol.AssetID
	Amount int64
}

// Account is the row of one account.
type Account struct {
	ID    protocol.AccountID
	Owner protocol.TraderID
	// Holdings is increasing in Asset, and has no Amount of 0.
	Holdings []Holding
}

// Visitor receives rows, those of each shard in the order of its leaves. The arguments are valid only during the call.
type Visitor interface {
	VisitAccount(account *Account)
	VisitAssets(assets []protocol.Asset)
	// VisitTerms is called only with a list that is not empty.
	VisitTerms(terms []protocol.Terms)
	VisitListing(listing *ledgerrpc.Listing)
	VisitTrader(id protocol.TraderID, trader *ledgerrpc.Trader)
	VisitOrder(trader protocol.TraderID, order *ledgerrpc.OpenOrder)
}

// The first byte of each kind of row.
const (
	rowAccount = iota + 1
	rowAssets
	rowListing
	rowTrader
	rowOrder
	rowTerms
)

// AppendContent appends the canonical bytes of all but the ID of a.
func (a *Account) AppendContent(buffer []byte) []byte {
	buffer = codec.AppendCount(binary.AppendUvarint(buffer, uint64(a.Owner)), len(a.Holdings))
	for _, holding := range a.Holdings {
		buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(holding.Asset)), holding.Amount)
	}
	return buffer
}

// appendRowPrefix starts the row whose first account is a. The content of each of its accounts follows.
func (a *Account) appendRowPrefix(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, rowAccount), uint64(a.ID))
}

// hasher is the Visitor that builds the tree of each shard.
type hasher struct {
	firstDetailedBatch uint64
	firstFlaggedBatch  uint64
	// leafOrderCount bounds the consecutive orders of one trader that share a leaf.
	leafOrderCount int
	trees          []shardTree
	row            []byte
}

func newHasher(network *protocol.Network, certificate *Certificate, shardCount int) *hasher {
	h := &hasher{
		firstDetailedBatch: certificate.Header.FirstDetailedBatch, firstFlaggedBatch: findFirstFlaggedBatch(network, certificate.Header.Batch),
		leafOrderCount: 1, trees: make([]shardTree, shardCount),
	}
	if network.RulesAt(certificate.Header.Batch) >= protocol.Rules5 {
		h.leafOrderCount = maxLeafOrders
	}
	block, _ := aes.NewCipher(certificate.SaltKey[:]) // The key length is valid.
	for shard := range h.trees {
		h.trees[shard].saltStream = cipher.NewCTR(block, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(shard)), 0))
	}
	return h
}

func (h *hasher) addRow(id uint64, row []byte) {
	h.row = row[:0]
	tree := &h.trees[id%uint64(len(h.trees))]
	tree.startLeaf()
	tree.rows = append(tree.rows, row...)
}

func (h *hasher) VisitAccount(account *Account) {
	h.trees[protocol.ShardOf(account.ID, len(h.trees))].addAccount(account)
}

func (h *hasher) VisitAssets(assets []protocol.Asset) {
	h.addSharedRow(rowAssets, codec.AppendList(nil, assets, (*protocol.Asset).Append))
}

func (h *hasher) VisitTerms(terms []protocol.Terms) {
	h.addSharedRow(rowTerms, codec.AppendList(nil, terms, (*protocol.Terms).Append))
}

// addSharedRow adds one row to every shard, with the digest of content.
func (h *hasher) addSharedRow(kind byte, content []byte) {
	digest := sha256.Sum256(content)
	for shard := range h.trees {
		h.addRow(uint64(shard), append(append(h.row, kind), digest[:]...))
	}
}

func (h *hasher) VisitListing(listing *ledgerrpc.Listing) {
	canonical := *listing
	for _, market := range []*ledgerrpc.MarketState{&canonical.Latest, &canonical.Auction} {
		if market.Batch < h.firstDetailedBatch {
			*market = ledgerrpc.MarketState{}
		}
	}
	h.addRow(uint64(listing.ID), canonical.Append(append(h.row, rowListing)))
}

func (h *hasher) VisitTrader(id protocol.TraderID, trader *ledgerrpc.Trader) {
	h.addRow(uint64(id), trader.Append(binary.AppendUvarint(append(h.row, rowTrader), uint64(id))))
}

func (h *hasher) VisitOrder(trader protocol.TraderID, order *ledgerrpc.OpenOrder) {
	canonical := *order
	if canonical.Batch < h.firstFlaggedBatch {
		canonical.IsWithdrawn = false
	}
	if canonical.Batch < h.firstDetailedBatch {
		canonical.Quantity = 0
	}
	// No batch reaches this expiry, and up to rules 3 matchers store it as none.
	if canonical.ExpiryMS == math.MaxInt64 {
		canonical.TimeInForce = protocol.GoodTillCancelled
	}
	tree := &h.trees[protocol.ShardOf(trader, len(h.trees))]
	if tree.orderCount == 0 || tree.orderCount == h.leafOrderCount {
		tree.startLeaf()
	}
	tree.rows = canonical.Append(binary.AppendUvarint(append(tree.rows, rowOrder), uint64(trader)))
	tree.orderCount++
}
