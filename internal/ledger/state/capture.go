package state

import (
	"encoding/binary"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// Capture encodes the canonical bytes of one version of a State in steps, between which reads and later batches run.
// A batch saves each account or trader that it changes before the encoder has reached it. Use a Capture where its State is used.
type Capture struct {
	state  *State
	result Snapshot
	// shared has the assets, the terms and the listings, which are few and so encoded at once.
	shared Snapshot
	// accountCounts matches result.Shards. The accounts before nextAccount of the shard at shardIndex are encoded.
	accountCounts           []int
	shardIndex, nextAccount int
	savedAccounts           map[protocol.AccountID][]byte
	// traderCount traders remain, none of them before nextTrader. Those of later batches have higher IDs.
	traderCount  int
	nextTrader   protocol.TraderID
	savedTraders map[protocol.TraderID][]byte
}

// TakeSnapshot encodes the latest version of s into buffer.
func (s *State) TakeSnapshot(buffer []byte) Snapshot {
	capture := s.StartCapture()
	capture.SetBuffer(buffer)
	s.finishCapture()
	return capture.result
}

// StartCapture takes a time that does not depend on the number of accounts or traders, unless an earlier Capture is incomplete.
func (s *State) StartCapture() *Capture {
	s.finishCapture()
	c := &Capture{
		state: s, result: Snapshot{Shards: s.shards, Data: binary.AppendUvarint([]byte{snapshotVersion}, s.batch)}, traderCount: len(s.traders),
		savedAccounts: map[protocol.AccountID][]byte{}, savedTraders: map[protocol.TraderID][]byte{},
	}
	for _, shard := range s.shards {
		c.accountCounts = append(c.accountCounts, len(s.accounts[shard]))
	}
	if len(s.terms) > 0 {
		c.result.Data[0] = termsSnapshotVersion
	}
	c.shared.appendSharedRows(s)
	s.capture = c
	return c
}

func (s *State) finishCapture() {
	for s.capture != nil {
		s.capture.EncodeRows()
	}
}

// Replace makes s the state other, which must not be used afterwards.
func (s *State) Replace(other *State) {
	s.finishCapture()
	*s = *other
}

func (s *Snapshot) appendSharedRows(current *State) {
	s.Data = codec.AppendList(s.Data, current.assets, (*protocol.Asset).Append)
	if len(current.terms) > 0 {
		s.Data = codec.AppendList(s.Data, current.terms, (*protocol.Terms).Append)
	}
	s.Data = codec.AppendCount(s.Data, len(current.listings))
	s.endPiece(headerSection)
	for _, id := range slices.Sorted(maps.Keys(current.listings)) {
		s.Data = new(current.listings[id].decode(id)).Append(s.Data)
		s.endPiece(listingSection)
	}
	s.Data = codec.AppendCount(s.Data, len(current.traders))
	s.endPiece(headerSection)
}

// stepRows accounts take about a millisecond.
const stepRows = 1 << 14

// EncodeRows runs the next step. It returns the snapshot once that is complete.
func (c *Capture) EncodeRows() (snapshot Snapshot, isComplete bool) {
	switch {
	case c.state.capture != c:
		return c.result, true
	case c.shardIndex < len(c.accountCounts):
		c.encodeAccounts()
	case c.shared.Data != nil:
		c.shared.ProducePieces(func(section int, piece []byte) {
			c.result.Data = append(c.result.Data, piece...)
			c.result.endPiece(section)
		})
		c.shared = Snapshot{}
	case c.traderCount > 0:
		c.encodeTraders()
	default:
		c.state.capture = nil
	}
	return Snapshot{}, false
}

func (c *Capture) encodeAccounts() {
	const prefetchDistance, pieceAccounts = 32, 16
	shard, result := c.result.Shards[c.shardIndex], &c.result
	accounts := c.state.accounts[shard][:c.accountCounts[c.shardIndex]]
	if c.nextAccount == 0 {
		result.Data = codec.AppendCount(codec.AppendCount(result.Data, shard), len(accounts))
		result.endPiece(headerSection)
	}
	end := min(c.nextAccount+stepRows, len(accounts))
	for i := c.nextAccount; i < end; i++ {
		memory.PrefetchSlice(accounts[min(i+prefetchDistance, len(accounts)-1)].holdings)
		if accounts[i].isSaved {
			result.Data = append(result.Data, c.savedAccounts[protocol.AccountID(shard+i*len(c.state.accounts))]...)
			accounts[i].isSaved = false
		} else {
			result.Data = accounts[i].appendContent(result.Data)
		}
		if (i+1)%pieceAccounts == 0 || i+1 == len(accounts) {
			result.endPiece(firstAccountSection + shard)
		}
	}
	c.nextAccount = end
	if end == len(accounts) {
		c.shardIndex, c.nextAccount = c.shardIndex+1, 0
	}
}

func (a *account) appendContent(buffer []byte) []byte {
	return (&shardstate.Account{Owner: a.owner, Holdings: a.holdings}).AppendContent(buffer)
}

func (c *Capture) encodeTraders() {
	// stepBytes of traders and orders take about as long as stepRows accounts.
	const stepBytes = 64 << 10
	for end := len(c.result.Data) + stepBytes; c.traderCount > 0 && len(c.result.Data) < end; c.nextTrader++ {
		if !c.state.hasTrader(c.nextTrader) {
			continue
		}
		if saved := c.savedTraders[c.nextTrader]; saved != nil {
			c.result.Data = append(c.result.Data, saved...)
		} else {
			c.result.Data = c.state.appendTrader(c.result.Data, c.nextTrader)
		}
		c.result.endPiece(traderSection)
		c.traderCount--
	}
}

func (s *State) appendTrader(buffer []byte, id protocol.TraderID) []byte {
	trader, orders := s.traders[id], s.orders.findSet(id)
	buffer = codec.AppendCount(trader.Append(binary.AppendUvarint(buffer, uint64(id))), orders.countOrders())
	for order := range orders.iterateFrom(0) {
		buffer = order.Append(buffer)
	}
	return buffer
}

// EstimateLength returns the typical length of the snapshot.
func (c *Capture) EstimateLength() int {
	const typicalAccountBytes, typicalTraderBytes = 24, 128
	byteCount := typicalTraderBytes * c.traderCount
	for _, count := range c.accountCounts {
		byteCount += typicalAccountBytes * count
	}
	return byteCount
}

// SetBuffer makes the snapshot use the capacity of buffer, unless the Capture is complete.
func (c *Capture) SetBuffer(buffer []byte) {
	if c.state.capture == c {
		c.result.Data = append(buffer[:0], c.result.Data...)
	}
}

// saveAccount must precede each change of a hosted account. c may be nil.
func (c *Capture) saveAccount(id protocol.AccountID, changed *account) {
	if c == nil || changed.isSaved {
		return
	}
	shardIndex, _ := slices.BinarySearch(c.result.Shards, c.state.getShard(uint64(id)))
	index := int(id) / len(c.state.accounts)
	if index < c.accountCounts[shardIndex] && (shardIndex > c.shardIndex || (shardIndex == c.shardIndex && index >= c.nextAccount)) {
		c.savedAccounts[id], changed.isSaved = changed.appendContent(nil), true
	}
}

// saveTrader must precede each change of a hosted trader or of its orders. c may be nil.
func (c *Capture) saveTrader(id protocol.TraderID) {
	if c != nil && c.savedTraders[id] == nil && c.traderCount > 0 && id >= c.nextTrader {
		c.savedTraders[id] = c.state.appendTrader(nil, id)
	}
}
