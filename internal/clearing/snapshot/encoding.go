package snapshot

import (
	"cmp"
	"encoding/binary"
	"slices"

	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// The snapshot versions. Versions 2, 3 and 4 add the state of rules 2, 5 and 6, each part directly after what it extends.
const (
	rules1SnapshotVersion = 1
	rules2SnapshotVersion = 2
	rules5SnapshotVersion = 3
	snapshotVersion       = 4
)

// lastClearedRulesTag and state.State.LastClearedRules precede the version, unless that field is 0. The tag differs from every version.
const lastClearedRulesTag = 0xB0

func (s *Snapshot) encodePrefix() []byte {
	if s.lastClearedRules == 0 {
		return []byte{s.version}
	}
	return []byte{lastClearedRulesTag, byte(s.lastClearedRules), s.version}
}

func getSnapshotVersion(rules protocol.RulesVersion) uint8 {
	switch {
	case rules == protocol.Rules1:
		return rules1SnapshotVersion
	case rules < protocol.Rules5:
		return rules2SnapshotVersion
	case rules == protocol.Rules5:
		return rules5SnapshotVersion
	}
	return snapshotVersion
}

func (s *Snapshot) appendMarkets(buffer []byte) []byte {
	buffer = codec.AppendCount(s.header.Append(buffer), len(s.assets))
	for id := range s.assets {
		buffer = s.assets[id].Append(buffer)
	}
	buffer = codec.AppendCount(buffer, len(s.instruments))
	for id := range s.instruments {
		buffer = codec.AppendBool(s.instruments[id].Append(buffer), s.instruments[id].IsHalted)
		if buffer = binary.AppendVarint(buffer, s.referencePrices[id]); s.version == rules1SnapshotVersion {
			continue
		}
		buffer = s.bands[id].Append(s.instruments[id].Settings.Append(buffer))
		for _, record := range [...]market.Record{s.marketData[id].Latest, s.marketData[id].Auction} {
			buffer = codec.AppendBytes(codec.AppendUvarints(buffer, record.Batch), record.Payload)
		}
	}
	if s.version > rules2SnapshotVersion {
		buffer = s.calendars.Append(buffer)
	}
	if s.version > rules5SnapshotVersion {
		buffer = s.appendCalls(buffer)
	}
	return buffer
}

// Append appends the canonical bytes of s.
func (s *Snapshot) Append(buffer []byte) []byte {
	s.Encode(func(_ int, piece []byte) { buffer = append(buffer, piece...) })
	return buffer
}

// The sections of the encoding. The last three have one piece per trader.
const (
	sectionMarkets = iota
	sectionOwners
	sectionSettings
	sectionBalances
	sectionOrders
)

// Encode passes the canonical bytes of s to write, in pieces that are valid only during the call.
// The nth piece of a section describes the same thing in every snapshot.
func (s *Snapshot) Encode(write func(section int, piece []byte)) {
	traderCount := protocol.TraderID(len(s.liveTraders))
	defer s.requireUnreleased()
	buffer := s.appendMarkets(s.encodePrefix())
	if s.version > rules2SnapshotVersion {
		buffer = codec.AppendList(s.appendRoles(buffer), s.barredAccounts, (*protocol.Holder).Append)
	}
	buffer = codec.AppendCount(buffer, len(s.liveTraders))
	write(sectionMarkets, buffer)
	traders := traderReader{snapshot: s}
	for id := range traderCount {
		traders.readTrader(id, func(trader *traderSnapshot) { buffer = s.appendSettings(buffer[:0], trader) })
		write(sectionSettings, buffer)
	}
	buffer = s.encodeOwners(buffer, write)
	var holdings []portfolio.Holding
	var orders orderReader
	for id := range traderCount {
		var sponsoredCount int
		traders.readTrader(id, func(trader *traderSnapshot) {
			holdings, sponsoredCount = trader.balances.readHoldings(holdings), trader.balances.sponsoredCount
			orders.readOrders(trader.orders)
		})
		buffer = s.appendBalances(buffer[:0], holdings[1:], sponsoredCount)
		write(sectionBalances, buffer)
		buffer = s.appendOrders(buffer[:0], &orders)
		write(sectionOrders, buffer)
	}
}

func (s *Snapshot) appendSettings(buffer []byte, trader *traderSnapshot) []byte {
	settings, quotaSlots := &trader.settings, trader.settings.ReducedQuotaSlots
	if s.version == rules1SnapshotVersion {
		quotaSlots = cmp.Or(quotaSlots, s.defaultQuotaSlots)
	}
	buffer = codec.AppendCount(buffer, len(settings.Keys))
	for i := range settings.Keys {
		buffer = settings.Keys[i].Append(buffer)
	}
	buffer = codec.AppendUvarints(appendDeadline(buffer, settings.DeadManDeadlineMS), uint64(quotaSlots))
	buffer = codec.AppendUvarints(codec.AppendBool(buffer, settings.IsIncidentCharged), settings.QuotaReducedBatch)
	buffer = codec.AppendUvarints(codec.AppendCount(buffer, len(settings.IncidentStarts)), settings.IncidentStarts...)
	if s.version == rules1SnapshotVersion {
		return buffer
	}
	buffer = trader.appendRules2State(buffer)
	if s.version == rules2SnapshotVersion {
		return buffer
	}
	return appendControls(trader.appendRules5State(buffer), settings.Controls)
}

func (t *traderSnapshot) appendRules2State(buffer []byte) []byte {
	buffer = t.settings.Limits.Append(buffer)
	buffer = codec.AppendBool(codec.AppendUvarints(buffer, t.settings.HistoryDebt, t.settings.HistoryBatch), t.settings.IsThrottled)
	buffer = t.settings.Status.Append(codec.AppendUvarints(buffer, t.settings.OrderBaseline, t.settings.BaselineBatch))
	if buffer = codec.AppendBool(buffer, t.registrationKey != nil); t.registrationKey != nil {
		buffer = append(buffer, t.registrationKey[:]...)
	}
	movements := &t.usedIDs.movements
	buffer = codec.AppendCount(buffer, movements.GetLength())
	for i := range movements.GetLength() {
		used := movements.At(i)
		buffer = binary.BigEndian.AppendUint64(codec.AppendUvarints(buffer, used.ID, uint64(used.TimeMS)), used.Value)
	}
	return buffer
}

// appendRules5State writes the batch and the time of each unique order as the difference from the previous one's.
func (t *traderSnapshot) appendRules5State(buffer []byte) []byte {
	orders, previous := &t.usedIDs.uniqueOrders, &portfolio.UsedID{}
	buffer = codec.AppendCount(buffer, orders.GetLength())
	for i := range orders.GetLength() {
		used := orders.At(i)
		buffer = codec.AppendUvarints(buffer, used.ID, used.Value-previous.Value, uint64(used.TimeMS-previous.TimeMS))
		previous = used
	}
	buffer = codec.AppendList(buffer, t.settings.Sessions, (*protocol.Session).Append)
	return codec.AppendUvarints(buffer, t.settings.VolumeDebt)
}

// appendDeadline writes NoDeadlineMS as 0. A real deadline is after some batch time, so it is positive.
func appendDeadline(buffer []byte, deadlineMS int64) []byte {
	if deadlineMS == portfolio.NoDeadlineMS {
		deadlineMS = 0
	}
	return binary.AppendVarint(buffer, deadlineMS)
}

// encodeOwners writes each owner as the difference from the previous one. It reuses and returns buffer.
func (s *Snapshot) encodeOwners(buffer []byte, write func(section int, piece []byte)) []byte {
	const pieceAccounts = 1 << 16
	write(sectionOwners, codec.AppendCount(buffer[:0], len(s.owners)))
	var previous protocol.TraderID
	for owners := range slices.Chunk(s.owners, pieceAccounts) {
		buffer = buffer[:0]
		for _, owner := range owners {
			buffer, previous = binary.AppendVarint(buffer, int64(owner)-int64(previous)), owner
		}
		write(sectionOwners, buffer)
	}
	return buffer
}

// appendBalances writes each account as the difference from the previous one. The indexes and the sponsors of the
// sponsored balances follow.
func (s *Snapshot) appendBalances(buffer []byte, holdings []portfolio.Holding, sponsoredCount int) []byte {
	buffer = codec.AppendCount(buffer, len(holdings))
	var previous protocol.AccountID
	for i := range holdings {
		key := holdings[i].Key
		buffer = codec.AppendUvarints(buffer, codec.EncodeZigzag(int64(key.Account()-previous)), uint64(key.Asset()), codec.EncodeZigzag(holdings[i].Balance))
		previous = key.Account()
	}
	if s.version == rules1SnapshotVersion {
		return buffer
	}
	buffer = codec.AppendCount(buffer, sponsoredCount)
	for i := 0; i < len(holdings) && sponsoredCount > 0; i++ {
		if sponsor := holdings[i].Sponsor; sponsor != 0 {
			buffer = codec.AppendUvarints(buffer, uint64(i), uint64(sponsor-1))
		}
	}
	return buffer
}

// The number of varints of an order.
const rules1OrderFields, rules2OrderFields = 9, 11

func countOrderFields(hasRules2State bool) int {
	if hasRules2State {
		return rules2OrderFields
	}
	return rules1OrderFields
}

func (s *Snapshot) appendOrders(buffer []byte, orders *orderReader) []byte {
	keys, fieldCount := orders.sortByAge(), countOrderFields(s.version > rules1SnapshotVersion)
	buffer = codec.AppendCount(buffer, len(keys))
	for position := range keys {
		o := orders.getOrder(keys, position)
		fields := [rules2OrderFields]uint64{
			o.ClientOrderID, uint64(o.Price), uint64(o.Remaining), o.Batch, uint64(o.Account), uint64(o.Instrument), uint64(o.FeeCredit), uint64(o.Side),
			codec.EncodeZigzag(o.ExpiryMS), uint64(o.Quantity), uint64(o.WithdrawalReason),
		}
		buffer = codec.AppendUvarints(buffer, fields[:fieldCount]...)
	}
	return buffer
}
