package exchange

import (
	"cmp"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// maxSectionHeaderBytes bounds a section's kind, ID and length.
const maxSectionHeaderBytes = 11

// sectionEncoder writes the sections of one task's traders.
type sectionEncoder struct {
	// sections is indexed by shard.
	sections [][]byte
	// accountRecords holds the current trader's account creations and postings by shard. usedShards lists the
	// entries that are not empty.
	accountRecords [][]byte
	usedShards     []int
}

func newSectionEncoder(shardCount int) sectionEncoder {
	return sectionEncoder{sections: make([][]byte, shardCount), accountRecords: make([][]byte, shardCount)}
}

func (c *sectionEncoder) reset() {
	for shard := range c.sections {
		c.sections[shard] = c.sections[shard][:0]
	}
}

func appendOutcomes(records []byte, outcomes []protocol.Outcome) []byte {
	for i := range outcomes {
		records = outcomes[i].Append(append(records, byte(protocol.RecordOutcome)))
	}
	return records
}

// getRecords returns the records of step 1 for p, which may be nil.
func (t *traderTask) getRecords(p *participant) (outcomeRecords, operationRecords []byte) {
	if p == nil {
		return nil, nil
	}
	if p.effects != nil && p.effects.outcomes != nil {
		return appendOutcomes(nil, p.effects.outcomes), getSpan(t.records, p.operationRecords)
	}
	return getSpan(t.records, p.outcomeRecords), getSpan(t.records, p.operationRecords)
}

// encodeTrader writes the sections of id, and consumes what postTrader has produced for it. p may be nil.
func (t *traderTask) encodeTrader(id protocol.TraderID, p *participant) {
	c := &t.encoder
	homeShard := protocol.ShardOf(id, len(c.sections))
	var keyRecords []byte
	if registrations := t.exchange.batch.registrations[id]; registrations != nil {
		keyRecords = registrations.keyRecords
		c.encodeAccounts(registrations.accounts, homeShard)
	}
	if len(t.changedHoldings) > 0 {
		t.encodePostings()
	}
	outcomeRecords, operationRecords := t.getRecords(p)
	if len(outcomeRecords)+len(operationRecords)+len(t.fillRecords)+len(keyRecords) > 0 {
		c.sections[homeShard] = protocol.AppendSection(c.sections[homeShard], protocol.SectionTrader, uint32(id),
			outcomeRecords, operationRecords, t.fillRecords, keyRecords, c.takeAccountRecords(homeShard))
	}
	for _, shard := range c.usedShards {
		if records := c.takeAccountRecords(shard); len(records) > 0 {
			c.sections[shard] = protocol.AppendSection(c.sections[shard], protocol.SectionTrader, uint32(id), records)
		}
	}
	c.usedShards, t.fillRecords = c.usedShards[:0], t.fillRecords[:0]
}

// useAccountRecords returns the buffer of shard, to which the caller must append a record.
func (c *sectionEncoder) useAccountRecords(shard int) *[]byte {
	if len(c.accountRecords[shard]) == 0 {
		c.usedShards = append(c.usedShards, shard)
	}
	return &c.accountRecords[shard]
}

// takeAccountRecords empties the buffer of shard. The result is valid until the next append to it.
func (c *sectionEncoder) takeAccountRecords(shard int) []byte {
	records := c.accountRecords[shard]
	c.accountRecords[shard] = records[:0]
	return records
}

func (c *sectionEncoder) encodeAccounts(accounts []protocol.AccountID, homeShard int) {
	for _, account := range accounts {
		record := protocol.Record{Kind: protocol.RecordAccountCreated, Account: account}
		for _, shard := range slices.Compact([]int{homeShard, protocol.ShardOf(account, len(c.sections))}) {
			records := c.useAccountRecords(shard)
			*records = record.Append(*records)
		}
	}
}

// encodePostings moves the deltas of the current trader's holdings to its records and to t.postings.
func (t *traderTask) encodePostings() {
	slices.SortFunc(t.changedHoldings, func(a, b holdingReference) int { return cmp.Compare(a.key, b.key) })
	for _, changed := range t.changedHoldings {
		h := &t.trader.balances.holdings[changed.index]
		if h.delta == 0 {
			continue
		}
		posting := protocol.Posting{Account: h.key.account(), Asset: h.key.asset(), Delta: h.delta, Balance: h.balance + h.delta}
		t.postings, h.delta = append(t.postings, netPosting{t.id, changed.index, h.delta}), 0
		t.assetSums[posting.Asset] += posting.Delta
		if posting.Balance < 0 && t.exchange.assets[posting.Asset].IssuerAccount != posting.Account {
			t.violation = fmt.Errorf("account %d has balance %d of asset %d", posting.Account, posting.Balance, posting.Asset)
		}
		records := t.encoder.useAccountRecords(protocol.ShardOf(posting.Account, len(t.encoder.sections)))
		*records = posting.Append(append(*records, byte(protocol.RecordPosting)))
	}
	t.changedHoldings = t.changedHoldings[:0]
}

// assembleSlices sets result.Slices and result.SliceTree.
func (e *Exchange) assembleSlices(result *Result) {
	shardCount := e.network.Parameters.ShardCount
	result.Slices = make([][]byte, shardCount)
	leaves := make([]protocol.Hash, shardCount)
	parallel.Run(shardCount, countWorkersFor(e.scratch.traderRanges), func(shard int) {
		result.Slices[shard] = e.assembleSlice(shard)
		leaves[shard] = protocol.SliceLeaf(e.network, shard, result.Slices[shard])
	})
	result.SliceTree = merkle.NewTree(leaves)
}

func (e *Exchange) assembleSlice(shard int) []byte {
	shardCount, instrumentRecords := e.network.Parameters.ShardCount, e.scratch.instrumentRecords
	capacity := 1 + len(e.batch.assetSections)
	for id := shard; id < len(instrumentRecords); id += shardCount {
		if length := len(instrumentRecords[id]); length > 0 {
			capacity += maxSectionHeaderBytes + length
		}
	}
	for _, task := range e.getTraderTasks() {
		capacity += len(task.encoder.sections[shard])
	}

	slice := append(protocol.AppendSliceHeader(make([]byte, 0, capacity)), e.batch.assetSections...)
	for id := shard; id < len(instrumentRecords); id += shardCount {
		if len(instrumentRecords[id]) > 0 {
			slice = protocol.AppendSection(slice, protocol.SectionInstrument, uint32(id), instrumentRecords[id])
		}
	}
	for _, task := range e.getTraderTasks() {
		slice = append(slice, task.encoder.sections[shard]...)
	}
	return slice
}
