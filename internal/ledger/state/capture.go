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
// A batch saves each account, trader or order that it changes before the encoder has reached it. Use a Capture where its State is used.
type Capture struct {
	state  *State
	result *Encoding
	// shared has the assets, the terms and the listings, which are few and so encoded at once.
	shared block
	// accountCounts matches result.Shards. The accounts before nextAccount of the shard at shardIndex are encoded.
	accountCounts           []int
	shardIndex, nextAccount int
	savedAccounts           map[protocol.AccountID][]byte
	// traderCount traders remain, none of them before nextTrader. Those of later batches have higher IDs.
	traderCount int
	nextTrader  protocol.TraderID
	// nextOrderID is 0 unless nextTrader is encoded up to that client order ID.
	nextOrderID  uint64
	savedTraders map[protocol.TraderID]savedTrader
	orderIDs     []uint64
}

// TakeSnapshot encodes the latest version of s into buffer.
func (s *State) TakeSnapshot(buffer []byte) Snapshot { return s.Encode().Join(buffer) }

// Encode encodes the latest version of s at once.
func (s *State) Encode() *Encoding {
	capture := s.StartCapture()
	s.finishCapture()
	return capture.result
}

// StartCapture takes a time that does not depend on the number of accounts or traders, unless an earlier Capture is incomplete.
func (s *State) StartCapture() *Capture {
	s.finishCapture()
	header := block{data: binary.AppendUvarint([]byte{snapshotVersion}, s.batch)}
	if len(s.terms) > 0 {
		header.data[0] = termsSnapshotVersion
	}
	header.endPiece(headerSection)
	c := &Capture{
		state: s, result: &Encoding{Batch: s.batch, Shards: s.shards, blocks: []block{header}}, traderCount: len(s.traders),
		savedAccounts: map[protocol.AccountID][]byte{}, savedTraders: map[protocol.TraderID]savedTrader{},
	}
	for _, shard := range s.shards {
		c.accountCounts = append(c.accountCounts, len(s.accounts[shard]))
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

func (b *block) appendSharedRows(current *State) {
	b.data = codec.AppendList(b.data, current.assets, (*protocol.Asset).Append)
	if len(current.terms) > 0 {
		b.data = codec.AppendList(b.data, current.terms, (*protocol.Terms).Append)
	}
	b.data = codec.AppendCount(b.data, len(current.listings))
	b.endPiece(headerSection)
	for _, id := range slices.Sorted(maps.Keys(current.listings)) {
		b.data = new(current.listings[id].decode(id)).Append(b.data)
		b.endPiece(listingSection)
	}
	b.data = codec.AppendCount(b.data, len(current.traders))
	b.endPiece(headerSection)
}

// stepRows accounts take about a millisecond.
const stepRows = 1 << 14

// EncodeRows runs the next step. It returns nil until the encoding is complete.
func (c *Capture) EncodeRows() *Encoding {
	switch {
	case c.state.capture != c:
		return c.result
	case c.shardIndex < len(c.accountCounts):
		c.encodeAccounts(c.result.selectBlock())
	case c.shared.data != nil:
		c.result.blocks, c.shared = append(c.result.blocks, c.shared), block{}
	case c.traderCount > 0:
		c.encodeTraders(c.result.selectBlock())
	default:
		c.state.capture = nil
	}
	return nil
}

func (c *Capture) encodeAccounts(output *block) {
	const prefetchDistance, pieceAccounts = 32, 16
	shard := c.result.Shards[c.shardIndex]
	accounts := c.state.accounts[shard][:c.accountCounts[c.shardIndex]]
	if c.nextAccount == 0 {
		output.data = codec.AppendCount(codec.AppendCount(output.data, shard), len(accounts))
		output.endPiece(headerSection)
	}
	end := min(c.nextAccount+stepRows, len(accounts))
	for i := c.nextAccount; i < end; i++ {
		memory.PrefetchSlice(accounts[min(i+prefetchDistance, len(accounts)-1)].holdings)
		if accounts[i].isSaved {
			output.data = append(output.data, c.savedAccounts[protocol.AccountID(shard+i*len(c.state.accounts))]...)
			accounts[i].isSaved = false
		} else {
			output.data = accounts[i].appendContent(output.data)
		}
		if (i+1)%pieceAccounts == 0 || i+1 == len(accounts) {
			output.endPiece(firstAccountSection + shard)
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
