package exchange

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Lower bounds on the encoded length of list elements, which bound what Restore allocates.
const (
	minAssetBytes      = 3
	minInstrumentBytes = 8
	minSettingsBytes   = 38
	minKeyBytes        = 33
	minBalanceBytes    = 3
	minOrderBytes      = 9
)

// Restore returns the Exchange whose Snapshot encoded to data, and does not retain data. It checks the structure and
// every reference. That the state is the network's is for the caller to check, against a certificate.
func Restore(genesis *protocol.Genesis, network *protocol.Network, data []byte) (*Exchange, error) {
	r := restorer{Exchange: newEmptyExchange(genesis, network), decoder: codec.NewDecoder(data)}
	r.decoder.Version(snapshotVersion)
	r.readMarkets()
	for range r.decoder.Count(minSettingsBytes) {
		r.readSettings()
	}
	r.readOwners()
	r.checkReferences()
	for id := protocol.TraderID(0); int(id) < len(r.traders) && r.decoder.Err() == nil; id++ {
		r.readBalances(id)
		r.readOrders(id)
	}
	if err := r.decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode exchange snapshot: %w", err)
	}
	r.rebuildBooks()
	r.balanceCount = r.countBalances()
	return r.Exchange, nil
}

type restorer struct {
	*Exchange
	decoder *codec.Decoder
	// orders is addressed to instruments, in (trader, age) order.
	orders outbox[orderReference]
}

type orderReference struct {
	batch  uint64
	trader protocol.TraderID
	slot   uint32
}

func (r *restorer) readMarkets() {
	decoder := r.decoder
	r.header = protocol.ReadResultHeader(decoder)
	for range decoder.Count(minAssetBytes) {
		r.addAsset(protocol.ReadAsset(decoder))
	}
	for range decoder.Count(minInstrumentBytes) {
		id := r.addInstrument(protocol.ReadInstrument(decoder))
		r.instruments[id].isHalted, r.books[id].referencePrice = decoder.Bool(), decoder.Varint()
	}
}

func (r *restorer) readDeadline() int64 { return cmp.Or(r.decoder.Varint(), noDeadlineMS) }

func (r *restorer) readSettings() {
	decoder := r.decoder
	keys := make([]protocol.TraderKey, decoder.Count(minKeyBytes))
	for i := range keys {
		keys[i] = protocol.ReadTraderKey(decoder)
	}
	id := r.addTrader(keys)
	trader := &r.traders[id]
	trader.deadManDeadlineMS, trader.quotaSlots = r.readDeadline(), decoder.Uvarint32()
	trader.isIncidentCharged, trader.quotaReducedBatch = decoder.Bool(), decoder.Uvarint()
	for range decoder.Int(r.network.Parameters.FreeWithholdingIncidents + 1) {
		trader.incidentStarts = append(trader.incidentStarts, decoder.Uvarint())
	}
}

func (r *restorer) readOwners() {
	count := r.decoder.Count(1)
	r.owners = make([]protocol.TraderID, 0, count)
	var owner int64
	for range count {
		if owner += r.decoder.Varint(); owner < 0 || owner >= int64(len(r.traders)) {
			r.decoder.Failf("account %d belongs to unknown trader %d", len(r.owners), owner)
			return
		}
		r.addAccount(protocol.TraderID(owner))
	}
}

func (r *restorer) checkReferences() {
	err := errors.Join(
		protocol.CheckRange("the account count", len(r.owners), int(r.feeAccount)+1, protocol.MaxAccounts),
		protocol.CheckRange("withholding_fee_asset", int(r.withholdingFeeAsset), 0, len(r.assets)-1),
	)
	for id := 0; id < len(r.assets) && err == nil; id++ {
		err = r.assets[id].Validate(protocol.AccountID(len(r.owners)))
	}
	for id := 0; id < len(r.instruments) && err == nil; id++ {
		err = r.instruments[id].Validate(len(r.assets))
	}
	if err != nil {
		r.decoder.Failf("%w", err)
	}
}

func (r *restorer) readBalances(id protocol.TraderID) {
	decoder, balances := r.decoder, &r.traders[id].balances
	count := decoder.Count(minBalanceBytes)
	balances.reserveCapacity(count)
	var account protocol.AccountID
	for range count {
		account += protocol.AccountID(decoder.Varint())
		asset := protocol.AssetID(decoder.Int(len(r.assets) - 1))
		index, isNew := balances.findOrCreate(newHoldingKey(account, asset))
		if !r.isOwner(id, account) || !isNew {
			decoder.Failf("the balance of account %d in asset %d is repeated or is not trader %d's", account, asset, id)
			return
		}
		balances.addBalance(index, decoder.Varint())
	}
}

func (r *restorer) readOrders(id protocol.TraderID) {
	decoder, trader := r.decoder, &r.traders[id]
	count := decoder.Count(minOrderBytes)
	trader.orders.slots = slices.Grow(trader.orders.slots, count)
	trader.orders.byClientOrderID.reserveCapacity(count, trader.orders.readClientOrderID)
	for sequence := range uint32(count) {
		o := order{
			clientOrderID: decoder.Uvarint(),
			price:         int64(decoder.Uvarint()),
			remaining:     int64(decoder.Uvarint()),
			batch:         decoder.Uvarint(),
			account:       decoder.Uvarint32(),
			instrument:    protocol.InstrumentID(decoder.Uvarint32()),
			feeCredit:     feeCredit(decoder.Int(protocol.FeeRateDenominator - 1)),
			side:          protocol.Side(decoder.Int(int(protocol.SideSell))),
			expiryMS:      r.readDeadline(),
			sequence:      sequence,
		}
		if !r.reserveFunds(trader, &o) || trader.orders.find(o.clientOrderID) != 0 {
			decoder.Failf("order %d of trader %d is invalid, unfunded or repeated", o.clientOrderID, id)
			return
		}
		r.orders.send(uint32(o.instrument), orderReference{o.batch, id, trader.orders.insert(&o)})
	}
	r.updateDueTime(id)
}

// reserveFunds sets o.holding, and reports whether o is valid and funded.
func (r *restorer) reserveFunds(trader *trader, o *order) bool {
	if !r.hasInstrument(o.instrument) || r.instruments[o.instrument].CheckOrderSize(o.price, o.remaining) != protocol.ResultOK {
		return false
	}
	instrument := &r.instruments[o.instrument]
	o.holding = trader.balances.find(protocol.AccountID(o.account), instrument.reservedAsset(o.side))
	holding, reservation := &trader.balances.holdings[o.holding], o.computeReservation(instrument)
	if holding.available() < reservation {
		return false
	}
	holding.reserved += reservation
	return true
}

func (r *restorer) rebuildBooks() {
	var orders router[orderReference]
	orders.route(len(r.instruments), []outbox[orderReference]{r.orders})
	ranges := partitionIDs(orders.counts)
	parallel.Run(len(ranges), countWorkers(), func(i int) {
		task := bookTask{exchange: r.Exchange}
		var changes []bookChange
		for id := ranges[i].start; id < ranges[i].end; id++ {
			references := orders.getMessages(id)
			// A restored trader's slots are in age order.
			slices.SortFunc(references, func(a, b orderReference) int {
				return cmp.Or(cmp.Compare(a.batch, b.batch), cmp.Compare(a.trader, b.trader), cmp.Compare(a.slot, b.slot))
			})
			changes = changes[:0]
			for _, o := range references {
				changes = append(changes, newBookInsertion(o.trader, o.slot, &r.traders[o.trader].orders.slots[o.slot]))
			}
			task.applyChanges(&r.books[id], changes)
			task.linkRestingOrders()
		}
	})
}
