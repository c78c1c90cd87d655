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
	// traderIDs has the traders that remain, once the accounts are done.
	traderCount  int
	traderIDs    []protocol.TraderID
	savedTraders map[protocol.TraderID][]byte
}

// TakeSnapshot encodes the latest version of s into buffer.
func (s *State) TakeSnapshot(buffer []byte) Snapshot {
	capture := s.StartCapture()
	capture.result.Data = append(buffer[:0], capture.result.Data...)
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
		// Later traders have higher IDs.
		c.shared, c.traderIDs = Snapshot{}, slices.Sorted(maps.Keys(c.state.traders))[:c.traderCount]
	case len(c.traderIDs) > 0:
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
	// accountsPerTrader is the ratio of their times.
	const accountsPerTrader = 8
	count := min(len(c.traderIDs), stepRows/accountsPerTrader)
	for _, id := range c.traderIDs[:count] {
		if saved := c.savedTraders[id]; saved != nil {
			c.result.Data = append(c.result.Data, saved...)
		} else {
			c.result.Data = c.state.appendTrader(c.result.Data, id)
		}
		c.result.endPiece(traderSection)
	}
	c.traderIDs = c.traderIDs[count:]
}

func (s *State) appendTrader(buffer []byte, id protocol.TraderID) []byte {
	trader, orders := s.traders[id], s.orders.findSet(id)
	buffer = codec.AppendCount(trader.Append(binary.AppendUvarint(buffer, uint64(id))), orders.countOrders())
	for order := range orders.iterateFrom(0) {
		buffer = order.Append(buffer)
	}
	return buffer
}

// ReserveCapacity makes room for a result of byteCount bytes, or for an estimate if that is 0.
func (c *Capture) ReserveCapacity(byteCount int) {
	const typicalAccountBytes, typicalTraderBytes = 24, 128
	if byteCount == 0 {
		byteCount = typicalTraderBytes * c.traderCount
		for _, count := range c.accountCounts {
			byteCount += typicalAccountBytes * count
		}
	}
	c.result.Data = slices.Grow(c.result.Data, max(0, byteCount-len(c.result.Data)))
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
	if c != nil && c.savedTraders[id] == nil && (c.shared.Data != nil || (len(c.traderIDs) > 0 && id >= c.traderIDs[0])) {
		c.savedTraders[id] = c.state.appendTrader(nil, id)
	}
}
