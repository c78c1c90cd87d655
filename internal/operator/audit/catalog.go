package audit

import (
	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// catalogBuilder collects assets and instruments. It is a shardstate.Visitor.
type catalogBuilder struct {
	ignoredRows
	assets      map[int]protocol.Asset
	instruments map[int]protocol.Instrument
	// built is nil after a change.
	built *client.Catalog
}

func newCatalogBuilder(genesis *protocol.Genesis) *catalogBuilder {
	builder := &catalogBuilder{assets: map[int]protocol.Asset{}, instruments: map[int]protocol.Instrument{}}
	builder.VisitAssets(genesis.Assets)
	for id, instrument := range genesis.Instruments {
		builder.instruments[id] = instrument
	}
	return builder
}

func (b *catalogBuilder) VisitAssets(assets []protocol.Asset) {
	for id, asset := range assets {
		b.assets[id] = asset
	}
}

func (b *catalogBuilder) VisitListing(listing *ledgerrpc.Listing) {
	b.instruments[int(listing.ID)] = listing.Instrument
}

// ignoredRows is a shardstate.Visitor that does nothing.
type ignoredRows struct{}

func (ignoredRows) VisitAssets([]protocol.Asset)                       {}
func (ignoredRows) VisitListing(*ledgerrpc.Listing)                    {}
func (ignoredRows) VisitTerms([]protocol.Terms)                        {}
func (ignoredRows) VisitAccount(*shardstate.Account)                   {}
func (ignoredRows) VisitTrader(protocol.TraderID, *ledgerrpc.Trader)   {}
func (ignoredRows) VisitOrder(protocol.TraderID, *ledgerrpc.OpenOrder) {}

// addBatch takes a certified batch.
func (b *catalogBuilder) addBatch(entry *ledgerrpc.Entry) {
	var records protocol.RecordReader
	for _, slice := range entry.Slices {
		for sections := protocol.NewSliceReader(slice.Data); sections.Next() && sections.Kind < protocol.SectionTrader; {
			for records.Reset(&sections.Section); records.Next(); {
				switch records.Kind {
				case protocol.RecordAssetRegistered:
					b.assets[int(sections.ID)], b.built = records.Asset, nil
				case protocol.RecordInstrumentListed:
					b.instruments[int(sections.ID)], b.built = records.Instrument, nil
				}
			}
		}
	}
}

func (b *catalogBuilder) getCatalog() (catalog *client.Catalog, err error) {
	if b.built == nil {
		b.built, err = client.NewCatalog(b.buildMessage())
	}
	return b.built, err
}

func (b *catalogBuilder) buildMessage() *kiwarav1.Catalog {
	message := &kiwarav1.Catalog{}
	for id := range len(b.assets) {
		asset := b.assets[id]
		message.Assets = append(message.Assets, &kiwarav1.Asset{
			Symbol: asset.Symbol, Decimals: uint32(asset.Decimals), IssuerAccount: uint64(asset.IssuerAccount), Restricted: asset.Restricted,
		})
	}
	for id := range len(b.instruments) {
		listed := b.instruments[id]
		message.Instruments = append(message.Instruments, &kiwarav1.Instrument{
			Symbol: listed.Symbol, Base: uint32(listed.Base), Quote: uint32(listed.Quote), LotUnits: listed.LotUnits, TickUnits: listed.TickUnits,
		})
	}
	return message
}
