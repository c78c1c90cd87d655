package snapshot

import (
	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// orderReference names an order that belongs in a book.
type orderReference struct {
	batch uint64
	// rank is positive for a buy, and negative for a sell.
	rank   int64
	trader protocol.TraderID
	slot   uint32
}

// rebuildBooks takes the references to each instrument in (trader, age) order.
func (r *restorer) rebuildBooks(outboxes []routing.Outbox[orderReference]) {
	var orders routing.Router[orderReference]
	orders.Route(len(r.Instruments), outboxes, nil)
	ranges := routing.PartitionIDs(orders.Counts)
	parallel.Run(len(ranges), routing.CountWorkers(), func(i int) {
		builder := bookBuilder{traders: r.Traders}
		for id := ranges[i].Start; id < ranges[i].End; id++ {
			builder.addLevels(&r.Books[id], orders.GetMessages(id))
			builder.insertEntries(&r.Books[id], orders.GetMessages(id))
		}
	})
}

// bookBuilder reuses its lists for one book after another.
type bookBuilder struct {
	traders []portfolio.Trader
	levels  book.LevelCache
	sorter  container.IndexSorter
}

func (d *bookBuilder) addLevels(b *book.Book, references []orderReference) {
	keys := d.sorter.Reset(len(references))
	for i, reference := range references {
		keys[i] = container.KeyedIndex{High: uint64(reference.rank)}
	}
	var ranks [2][]int64
	keys = d.sorter.Sort()
	for i, key := range keys {
		if i > 0 && key.High == keys[i-1].High {
			continue
		}
		side := protocol.SideBuy
		if int64(key.High) < 0 {
			side = protocol.SideSell
		}
		ranks[side] = append(ranks[side], int64(key.High))
	}
	for side := range ranks {
		b.Sides[side].AddLevels(ranks[side])
	}
}

func (d *bookBuilder) insertEntries(b *book.Book, references []orderReference) {
	const prefetchDistance = 16
	keys := d.sorter.Reset(len(references))
	for i, reference := range references {
		keys[i] = container.KeyedIndex{High: reference.batch, Index: uint32(i)}
	}
	keys = d.sorter.Sort()
	getReference := func(position int) *orderReference { return &references[keys[min(position, len(keys)-1)].Index] }
	for position := range keys {
		memory.Prefetch(getReference(position + 2*prefetchDistance))
		memory.PrefetchValue(d.getOrder(getReference(position + prefetchDistance)))
		reference := getReference(position)
		o := d.getOrder(reference)
		var change book.Change
		change.SetInsertion(reference.trader, new(o.GetRequest()))
		change.Remaining = o.Remaining
		o.BookEntry = b.InsertEntry(d.levels.FindLevel(&b.Sides[o.Side], change.Rank), &change, o.Batch)
		b.Entries.At(o.BookEntry).FeeCredit = o.FeeCredit
	}
}

func (d *bookBuilder) getOrder(reference *orderReference) *portfolio.Order {
	return d.traders[reference.trader].Orders.Slots.At(reference.slot)
}
