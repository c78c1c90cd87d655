package workload

// openOrders maps the IDs of one trader's open orders to their books. It is indexed by the orders' sequence numbers,
// so that results and cancels, which come in that order, do not miss the cache as they would in a map.
type openOrders struct {
	// idStep divides an ID to give its sequence number.
	idStep uint64
	// slots has a length that is a power of two. A free one has the ID 0.
	slots []openOrder
}

type openOrder struct {
	id   uint64
	book bookSide
}

func newOpenOrders(idStep int) openOrders { return openOrders{uint64(idStep), make([]openOrder, 4)} }

func (o *openOrders) getSlot(id uint64) *openOrder {
	return &o.slots[id/o.idStep&uint64(len(o.slots)-1)]
}

func (o *openOrders) findBook(id uint64) (book bookSide, isOpen bool) {
	slot := o.getSlot(id)
	return slot.book, slot.id == id
}

func (o *openOrders) addOrder(added openOrder) {
	for slot := o.getSlot(added.id); slot.id != 0 && slot.id/o.idStep != added.id/o.idStep; slot = o.getSlot(added.id) {
		previous := o.slots
		o.slots = make([]openOrder, 2*len(previous))
		for _, order := range previous {
			if order.id != 0 {
				*o.getSlot(order.id) = order
			}
		}
	}
	*o.getSlot(added.id) = added
}

func (o *openOrders) removeOrder(id uint64) {
	if slot := o.getSlot(id); slot.id == id {
		slot.id = 0
	}
}
