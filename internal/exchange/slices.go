package exchange

import (
	"cmp"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/merkle"
	"kiwara.example/kiwara/internal/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// maxSectionHeaderBytes bounds a section's kind, ID and length.
const maxSectionHeaderBytes = 11

// sectionEncoder writes the sections of one task's traders, and checks each posting that it writes.
type sectionEncoder struct {
	// sections is indexed by shard.
	sections [][]byte
	// accountRecords holds the current trader's account creations and postings by shard. usedShards lists the
	// entries that are not empty.
	accountRecords [][]byte
	usedShards     []int
	outcomeRecords []byte

	// assetSums is the sum of the postings of each asset.
	assetSums []int64
	violation error
}

func newSectionEncoder(shardCount int) sectionEncoder {
	return sectionEncoder{sections: make([][]byte, shardCount), accountRecords: make([][]byte, shardCount)}
}

// encodeSections consumes the outputs and the balance deltas of the task's traders.
func (t *traderTask) encodeSections() {
	e, encoder := t.exchange, &t.encoder
	encoder.assetSums = resizeZeroed(encoder.assetSums, len(e.assets))
	for shard := range encoder.sections {
		encoder.sections[shard] = encoder.sections[shard][:0]
	}
	group := make([]protocol.TraderID, 0, prefetchGroupSize)
	for nextID := t.ids.start; nextID < t.ids.end; group = group[:0] {
		for ; nextID < t.ids.end && len(group) < cap(group); nextID++ {
			if e.scratch.isActive[nextID] {
				group = append(group, protocol.TraderID(nextID))
			}
		}
		e.prefetchOutputs(group)
		for _, id := range group {
			encoder.encodeTrader(id, &e.traders[id], e.assets)
		}
	}
}

func (c *sectionEncoder) encodeTrader(id protocol.TraderID, trader *trader, assets []protocol.Asset) {
	output, homeShard := &trader.output, protocol.ShardOf(id, len(c.sections))
	var keyRecords []byte
	if output.registrations != nil {
		keyRecords = output.registrations.keyRecords
		c.encodeAccounts(output.registrations.accounts, homeShard)
	}
	c.encodePostings(&trader.balances, assets)
	c.outcomeRecords = c.outcomeRecords[:0]
	for i := range output.outcomes {
		c.outcomeRecords = output.outcomes[i].Append(append(c.outcomeRecords, byte(protocol.RecordOutcome)))
	}

	if len(c.outcomeRecords)+len(output.operationRecords)+len(output.fillRecords)+len(keyRecords) > 0 {
		c.sections[homeShard] = protocol.AppendSection(c.sections[homeShard], protocol.SectionTrader, uint32(id),
			c.outcomeRecords, output.operationRecords, output.fillRecords, keyRecords, c.takeAccountRecords(homeShard))
	}
	for _, shard := range c.usedShards {
		if records := c.takeAccountRecords(shard); len(records) > 0 {
			c.sections[shard] = protocol.AppendSection(c.sections[shard], protocol.SectionTrader, uint32(id), records)
		}
	}
	c.usedShards, *output = c.usedShards[:0], traderOutput{}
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

func (c *sectionEncoder) encodePostings(balances *balanceStore, assets []protocol.Asset) {
	holdings := balances.holdings
	slices.SortFunc(balances.changed, func(a, b uint32) int { return cmp.Compare(holdings[a].key, holdings[b].key) })
	for _, index := range balances.changed {
		holding := &holdings[index]
		if holding.delta == 0 {
			continue
		}
		posting := protocol.Posting{Account: holding.key.account(), Asset: holding.key.asset(), Delta: holding.delta, Balance: holding.balance}
		holding.delta = 0
		c.assetSums[posting.Asset] += posting.Delta
		if holding.reserved < 0 || (holding.available() < 0 && assets[posting.Asset].IssuerAccount != posting.Account) {
			c.violation = fmt.Errorf("account %d has balance %d and reservation %d of asset %d",
				posting.Account, posting.Balance, holding.reserved, posting.Asset)
		}
		records := c.useAccountRecords(protocol.ShardOf(posting.Account, len(c.sections)))
		*records = posting.Append(append(*records, byte(protocol.RecordPosting)))
	}
	balances.changed = balances.changed[:0]
}

// checkInvariants returns an error unless every changed balance covers its reservation and each asset's postings
// sum to zero.
func (e *Exchange) checkInvariants() error {
	sums := make([]int64, len(e.assets))
	for _, task := range e.getTraderTasks() {
		if task.encoder.violation != nil {
			return task.encoder.violation
		}
		for asset, sum := range task.encoder.assetSums {
			sums[asset] += sum
		}
	}
	if asset := slices.IndexFunc(sums, func(sum int64) bool { return sum != 0 }); asset >= 0 {
		return fmt.Errorf("the postings of asset %d sum to %d, expected 0", asset, sums[asset])
	}
	return nil
}

// assembleSlices sets result.Slices and result.SliceTree.
func (e *Exchange) assembleSlices(result *Result) {
	shardCount := e.network.Parameters.ShardCount
	result.Slices = make([][]byte, shardCount)
	leaves := make([]protocol.Hash, shardCount)
	parallel.Run(shardCount, min(countWorkers(), len(e.getTraderTasks())), func(shard int) {
		result.Slices[shard] = e.assembleSlice(shard)
		leaves[shard] = protocol.SliceLeaf(e.network, shard, result.Slices[shard])
	})
	result.SliceTree = merkle.NewTree(leaves)
}

func (e *Exchange) assembleSlice(shard int) []byte {
	shardCount, instrumentRecords := e.network.Parameters.ShardCount, e.scratch.instrumentRecords
	capacity := 1 + len(e.scratch.assetSections)
	for id := shard; id < len(instrumentRecords); id += shardCount {
		if length := len(instrumentRecords[id]); length > 0 {
			capacity += maxSectionHeaderBytes + length
		}
	}
	for _, task := range e.getTraderTasks() {
		capacity += len(task.encoder.sections[shard])
	}

	slice := append(protocol.AppendSliceHeader(make([]byte, 0, capacity)), e.scratch.assetSections...)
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
