package exchange

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// sectionEncoder writes the sections of one task's traders.
type sectionEncoder struct {
	// These lists are indexed by shard, and hold one kind of section each.
	sections, parts, orderChanges [][]byte
	// accountRecords holds the current trader's account creations and postings by shard. usedShards lists the
	// entries that are not empty.
	accountRecords [][]byte
	usedShards     []int
}

func newSectionEncoder(shardCount int) sectionEncoder {
	return sectionEncoder{
		sections: make([][]byte, shardCount), parts: make([][]byte, shardCount), orderChanges: make([][]byte, shardCount),
		accountRecords: make([][]byte, shardCount),
	}
}

func (c *sectionEncoder) reset() {
	for shard := range c.sections {
		c.sections[shard], c.parts[shard], c.orderChanges[shard] = c.sections[shard][:0], c.parts[shard][:0], c.orderChanges[shard][:0]
	}
}

// encodeTrader writes the sections of id, and consumes what postTrader has produced for it. p may be nil.
func (t *traderTask) encodeTrader(id protocol.TraderID, p *participant) {
	c := &t.encoder
	homeShard := protocol.ShardOf(id, len(c.sections))
	var registryRecords, limitRecords []byte
	if registrations := t.takeRegistrations(id); registrations != nil {
		registryRecords, limitRecords = registrations.records, registrations.limitRecords
		c.encodeAccounts(registrations.accounts, homeShard)
	}
	if len(t.traderPostings) > 0 {
		t.encodePostings()
	}
	events := [...]recordSpan{{buffer: &t.records}, {buffer: &t.records}, {&t.postedRecords, newSpan(0, len(t.postedRecords.data))}}
	if p != nil {
		events[0].span, events[1].span = p.outcomeRecords, p.operationRecords
		if p.effects != nil && p.effects.outcomes != nil {
			events[0].span = t.records.addOutcomes(p.effects.outcomes)
		}
	}
	var orderChanges []byte
	if e := t.exchange; countBytes(events[:]) > e.thresholds.unsplitEventBytes && e.batch.rules >= protocol.Rules2 {
		c.encodeParts(id, events[:])
		orderChanges = t.encodeOrderChanges(p)
	}
	if p != nil && p.effects != nil {
		orderChanges = append(orderChanges, p.effects.withdrawalRecords...)
	}
	if len(orderChanges)+len(limitRecords) > 0 {
		c.orderChanges[homeShard] = protocol.AppendSection(c.orderChanges[homeShard], protocol.SectionOrderChanges, uint32(id), orderChanges, limitRecords)
	}
	if countBytes(events[:])+len(registryRecords) > 0 {
		c.sections[homeShard] = protocol.AppendSection(c.sections[homeShard], protocol.SectionTrader, uint32(id),
			events[0].getBytes(), events[1].getBytes(), events[2].getBytes(), registryRecords, c.takeAccountRecords(homeShard))
	}
	for _, shard := range c.usedShards {
		if records := c.takeAccountRecords(shard); len(records) > 0 {
			c.sections[shard] = protocol.AppendSection(c.sections[shard], protocol.SectionTrader, uint32(id), records)
		}
	}
	c.usedShards, t.lastingFillRecords = c.usedShards[:0], t.lastingFillRecords[:0]
	t.postedRecords.reset()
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

// encodePostings moves t.traderPostings to the current trader's records and to t.postings.
func (t *traderTask) encodePostings() {
	slices.SortFunc(t.traderPostings, func(a, b traderPosting) int { return cmp.Compare(a.key, b.key) })
	for _, changed := range t.traderPostings {
		h := &t.trader.balances.holdings[changed.holding]
		if h.postingNumber = 0; changed.delta == 0 {
			continue
		}
		posting := protocol.Posting{Account: h.key.account(), Asset: h.key.asset(), Delta: changed.delta, Balance: h.balance + changed.delta}
		t.postings = append(t.postings, netPosting{changed.delta, t.id, changed.holding, changed.sponsor})
		t.postingChecksum += posting.Delta * int64(hashKey(uint64(posting.Asset), t.exchange.hashSeed)|1)
		if posting.Balance < 0 && t.exchange.assets[posting.Asset].IssuerAccount != posting.Account {
			t.violation = fmt.Errorf("account %d has balance %d of asset %d", posting.Account, posting.Balance, posting.Asset)
		}
		records := t.encoder.useAccountRecords(protocol.ShardOf(posting.Account, len(t.encoder.sections)))
		*records = posting.Append(append(*records, byte(protocol.RecordPosting)))
	}
	t.traderPostings = t.traderPostings[:0]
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
	tasks, instrumentSections := e.getTraderTasks(), &e.scratch.instrumentSections[shard]
	*instrumentSections = e.appendInstrumentSections((*instrumentSections)[:0], shard)
	pieces := append(make([][]byte, 0, 4+3*len(tasks)), protocol.AppendSliceHeader(nil), e.batch.assetSections, *instrumentSections)
	for kind := range 3 {
		for _, task := range tasks {
			pieces = append(pieces, [...][][]byte{task.encoder.sections, task.encoder.parts, task.encoder.orderChanges}[kind][shard])
		}
	}
	if e.batch.rules >= protocol.Rules2 {
		pieces[0] = []byte{protocol.ProvableSliceVersion}
		if slices.ContainsFunc(pieces[1:], func(piece []byte) bool { return len(piece) > 0 }) {
			saltKey := sha256.Sum256(binary.BigEndian.AppendUint16(e.batch.saltSecret[:], uint16(shard)))
			pieces = append(pieces, saltKey[:protocol.SaltBytes])
		}
	}
	return bytes.Join(pieces, nil)
}

func (e *Exchange) appendInstrumentSections(sections []byte, shard int) []byte {
	auctions, registryRecords := e.scratch.auctions, e.scratch.instrumentRecords
	var band []byte
	for id := shard; id < len(registryRecords); id += e.network.Parameters.ShardCount {
		if band = e.appendBandRecord(band[:0], id); auctions[id].marketData != nil {
			kind := []byte{byte(protocol.RecordMarketData)}
			sections = protocol.AppendSection(sections, protocol.SectionInstrument, uint32(id), kind, auctions[id].marketData, registryRecords[id], band)
		} else if len(registryRecords[id])+len(band) > 0 {
			sections = protocol.AppendSection(sections, protocol.SectionInstrument, uint32(id), registryRecords[id], band)
		}
	}
	return sections
}
