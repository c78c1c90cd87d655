// Package idtable maps mostly consecutive IDs to pointers. Unlike in a map, lookups in ID order read memory in order.
package idtable

import "iter"

const pageLength = 1 << 12

// Table holds nil for every ID at first. The zero value is ready for use.
type Table[ID ~uint32, T any] struct{ pages []*[pageLength]*T }

// Get returns the value of id.
func (t *Table[ID, T]) Get(id ID) *T {
	if index := int(id / pageLength); index < len(t.pages) && t.pages[index] != nil {
		return t.pages[index][id%pageLength]
	}
	return nil
}

// Set replaces the value of id. It may be called during an iteration that has reached id.
func (t *Table[ID, T]) Set(id ID, value *T) {
	index := int(id / pageLength)
	if t.pages = append(t.pages, make([]*[pageLength]*T, max(0, index+1-len(t.pages)))...); t.pages[index] == nil {
		t.pages[index] = new([pageLength]*T)
	}
	t.pages[index][id%pageLength] = value
}

// All yields the values that are not nil, in ID order.
func (t *Table[ID, T]) All() iter.Seq2[ID, *T] {
	return func(yield func(ID, *T) bool) {
		for index, page := range t.pages {
			for offset := 0; page != nil && offset < pageLength; offset++ {
				if value := page[offset]; value != nil && !yield(ID(index*pageLength+offset), value) {
					return
				}
			}
		}
	}
}
