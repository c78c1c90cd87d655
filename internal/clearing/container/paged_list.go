package container

const (
	// FirstPageLength is the largest length of PagedList.First.
	FirstPageLength = 1 << 16
	// LaterPageLength is the length of each further page.
	LaterPageLength = 1 << 12
)

// PagedList is a list that grows by pages once it is large. So no append copies much, and little memory is unused.
// The first touch of new memory is most of what a trader with many orders costs the others.
type PagedList[T any] struct {
	First []T
	later *laterPages[T]
}

type laterPages[T any] struct {
	pages  []*[LaterPageLength]T
	length int
}

// At returns the element at index.
func (l *PagedList[T]) At(index uint32) *T {
	if int(index) < len(l.First) {
		return &l.First[index]
	}
	return &l.later.pages[(index-FirstPageLength)/LaterPageLength][index%LaterPageLength]
}

// Share returns a list of the same elements, which later appends to l do not change. They may move the elements of l.
func (l *PagedList[T]) Share() PagedList[T] {
	if l.later == nil {
		return *l
	}
	return PagedList[T]{l.First, new(*l.later)}
}

// GetLength returns the number of elements.
func (l *PagedList[T]) GetLength() int {
	if l.later == nil {
		return len(l.First)
	}
	return FirstPageLength + l.later.length
}

// AppendStale is as the function of that name. It may move the first elements.
func (l *PagedList[T]) AppendStale() *T {
	if len(l.First) < FirstPageLength {
		return AppendStale(&l.First)
	}
	if l.later == nil {
		l.later = &laterPages[T]{}
	}
	if l.later.length%LaterPageLength == 0 {
		l.later.pages = append(l.later.pages, new([LaterPageLength]T))
	}
	l.later.length++
	return l.At(uint32(l.GetLength() - 1))
}
