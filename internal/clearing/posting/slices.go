package posting

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// sectionEncoder writes the sections of one task's traders.
type sectionEncoder struct {
	// These lists are indexed by shard, and hold one kind of section each.
	sections [][]byte
	// The sections of the last two are large, and so consist of pieces that stay in the buffers of the earlier steps.
	parts, orderChanges [][][]byte
	// orderRecords backs the closures and openings in orderChanges.
	orderRecords []byte
	// accountRecords holds the current trader's account creations and postings by shard. usedShards lists the
	// entries that are not empty.
	accountRecords [][]byte
	usedShards     []int
}

func newSectionEncoder(shardCount int) sectionEncoder {
	return sectionEncoder{
		sections: make([][]byte, shardCount), parts: make([][][]byte, shardCount), orderChanges: make([][][]byte, shardCount),
		accountRecords: make([][]byte, shardCount),
	}
}

func (c *sectionEncoder) reset() {
	for shard := range c.sections {
		c.sections[shard], c.parts[shard], c.orderChanges[shard] = c.sections[shard][:0], nil, nil
	}
	c.orderRecords = container.Recycle(c.orderRecords)
}

// encodeTrader writes the sections of id, and consumes what postTrader has produced for it. p may be nil.
func (t *task) encodeTrader(id protocol.TraderID, p *trading.Participant) {
	c := &t.encoder
	homeShard := protocol.ShardOf(id, len(c.sections))
	var registryRecords, limitRecords []byte
	if registrations := t.takeRegistrations(id); registrations != nil {
		registryRecords, limitRecords = registrations.Records, registrations.LimitRecords
		c.encodeAccounts(registrations.Accounts, homeShard)
	}
	if len(t.traderPostings) > 0 {
		t.encodePostings()
	}
	events := t.collectEvents(p)
	var orderChanges [][]byte
	if events.byteCount > t.step.Thresholds.UnsplitEventBytes && t.step.Version >= protocol.Rules2 {
		c.encodeParts(id, t.listEventPieces(&events), events.byteCount)
		orderChanges = t.listOrderChanges(p)
		events, t.executionRecords = traderEvents{}, t.executionRecords[:0]
	}
	if p != nil && p.Effects != nil {
		orderChanges = append(orderChanges, p.Effects.WithdrawalRecords)
	}
	if len(orderChanges)+len(limitRecords) > 0 {
		c.orderChanges[homeShard] = appendPieces(c.orderChanges[homeShard], protocol.SectionOrderChanges, id, append(orderChanges, limitRecords))
	}
	if events.byteCount+len(registryRecords) > 0 {
		accountRecords := c.takeAccountRecords(homeShard)
		section := protocol.AppendSectionHeader(c.sections[homeShard], protocol.SectionTrader, uint32(id), events.byteCount+len(registryRecords)+len(accountRecords))
		c.sections[homeShard] = append(append(t.appendEvents(section, &events), registryRecords...), accountRecords...)
	}
	for _, shard := range c.usedShards {
		if records := c.takeAccountRecords(shard); len(records) > 0 {
			c.sections[shard] = protocol.AppendSection(c.sections[shard], protocol.SectionTrader, uint32(id), records)
		}
	}
	c.usedShards = c.usedShards[:0]
	t.executionRecords, t.executionBytes, t.movementStart = t.executionRecords[:0], 0, len(t.movementRecords.Data)
}

// traderEvents locates the current trader's events, which are its outcomes, its operations' records,
// task.executionRecords and its movements.
type traderEvents struct {
	outcomes, operations, movements container.Span
	byteCount                       int
}

// collectEvents takes the current trader's participant, or nil.
func (t *task) collectEvents(p *trading.Participant) (events traderEvents) {
	events.movements = container.NewSpan(t.movementStart, len(t.movementRecords.Data))
	if p != nil {
		events.outcomes, events.operations = p.OutcomeRecords, p.OperationRecords
		if p.Effects != nil && p.Effects.Outcomes != nil {
			events.outcomes = t.source.Records.AddOutcomes(p.Effects.Outcomes)
		}
	}
	events.byteCount = events.outcomes.GetLength() + events.operations.GetLength() + t.executionBytes + events.movements.GetLength()
	return events
}

func (t *task) appendEvents(buffer []byte, events *traderEvents) []byte {
	buffer = append(buffer, container.GetSpan(t.source.Records.Data, events.outcomes)...)
	buffer = append(buffer, container.GetSpan(t.source.Records.Data, events.operations)...)
	for _, records := range t.executionRecords {
		buffer = append(buffer, records...)
	}
	return append(buffer, container.GetSpan(t.movementRecords.Data, events.movements)...)
}

// listEventPieces returns what appendEvents appends, in short pieces of whole records.
func (t *task) listEventPieces(events *traderEvents) [][]byte {
	pieces := t.source.Records.AppendPieces(t.source.Records.AppendPieces(nil, events.outcomes), events.operations)
	return t.movementRecords.AppendPieces(append(pieces, t.executionRecords...), events.movements)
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
func (t *task) encodePostings() {
	slices.SortFunc(t.traderPostings, func(a, b traderPosting) int { return cmp.Compare(a.key, b.key) })
	for _, changed := range t.traderPostings {
		h := &t.trader.Balances.Holdings[changed.holding]
		h.PostingNumber = 0
		if h.Balance != 0 && h.Balance+changed.delta != changed.sponsoredAmount {
			changed.sponsor = 0 // The owner has kept some of its own balance.
		}
		if changed.delta != 0 || changed.sponsor != 0 {
			t.postings = append(t.postings, netPosting{changed.delta, t.id, changed.holding, changed.sponsor})
		}
		if changed.delta == 0 {
			continue
		}
		posting := protocol.Posting{Account: h.Key.Account(), Asset: h.Key.Asset(), Delta: changed.delta, Balance: h.Balance + changed.delta}
		t.postingChecksum += posting.Delta * int64(container.HashKey(uint64(posting.Asset), t.step.HashSeed)|1)
		if posting.Balance < 0 && t.step.Assets[posting.Asset].IssuerAccount != posting.Account {
			t.violation = fmt.Errorf("account %d has balance %d of asset %d", posting.Account, posting.Balance, posting.Asset)
		}
		records := t.encoder.useAccountRecords(protocol.ShardOf(posting.Account, len(t.encoder.sections)))
		*records = posting.Append(append(*records, byte(protocol.RecordPosting)))
	}
	t.traderPostings = t.traderPostings[:0]
}

// AssembleSlices returns the slices of the last Run, indexed by shard, and their tree. If the input is final, it also
// starts Commit, because neither reads what the other writes and one phase costs less than two.
func (s *Step) AssembleSlices() ([][]byte, *merkle.Tree) {
	shardCount, commitCount := s.Network.Parameters.ShardCount, 0
	if s.IsFinal && os.Getenv("FUSE") != "" {
		commitCount, s.hasCommittedParts = s.countCommitParts(), true
	}
	shardSlices := make([][]byte, shardCount)
	leaves := make([]protocol.Hash, shardCount)
	parallel.Low.Run(commitCount+shardCount, routing.CountWorkersFor(s.traderStep.Ranges), func(index int) {
		if index < commitCount {
			s.commitPart(index)
			return
		}
		shard := index - commitCount
		shardSlices[shard] = s.assembleSlice(shard)
		leaves[shard] = protocol.SliceLeaf(s.Network, shard, shardSlices[shard])
	})
	return shardSlices, merkle.NewTree(leaves)
}

func (s *Step) assembleSlice(shard int) []byte {
	tasks, instrumentSections := s.tasks, &s.instrumentSections[shard]
	*instrumentSections = s.appendInstrumentSections((*instrumentSections)[:0], shard)
	pieces := append(make([][]byte, 0, 2*len(tasks)), protocol.AppendSliceHeader(nil), s.changes.AssetSections, *instrumentSections)
	for _, task := range tasks {
		pieces = append(pieces, task.encoder.sections[shard])
	}
	for _, task := range tasks {
		pieces = append(pieces, task.encoder.parts[shard]...)
	}
	for _, task := range tasks {
		pieces = append(pieces, task.encoder.orderChanges[shard]...)
	}
	pieces = append(pieces, s.changes.TermsSections)
	if s.Input.Voters != nil {
		pieces = append(pieces, s.Input.Voters.AppendSections(nil))
	}
	if s.Version >= protocol.Rules2 {
		pieces[0] = []byte{protocol.ProvableSliceVersion}
		if slices.ContainsFunc(pieces[1:], func(piece []byte) bool { return len(piece) > 0 }) {
			saltKey := sha256.Sum256(binary.BigEndian.AppendUint16(s.SaltSecret[:], uint16(shard)))
			pieces = append(pieces, saltKey[:protocol.SaltBytes])
		}
	}
	return bytes.Join(pieces, nil)
}

func (s *Step) appendInstrumentSections(sections []byte, shard int) []byte {
	var band []byte
	for id := shard; id < len(s.Instruments); id += s.Network.Parameters.ShardCount {
		band = s.AppendBandRecord(band[:0], id)
		var kind []byte
		marketData, registryRecords := s.auctionStep.GetMarketData(id), s.changes.GetInstrumentRecords(id)
		if marketData != nil {
			kind = []byte{byte(protocol.RecordMarketData)}
		}
		if len(marketData)+len(registryRecords)+len(band) > 0 {
			sections = protocol.AppendSection(sections, protocol.SectionInstrument, uint32(id), kind, marketData, registryRecords, band)
		}
	}
	return sections
}
