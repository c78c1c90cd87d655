package exchange

const (
	firstPageLength = 1 << 16
	laterPageLength = 1 << 12
)

// pagedList is a list that grows by pages once it is large. So no append copies much, and little memory is unused.
// The first touch of new memory is most of what a trader with many orders costs the others.
type pagedList[T any] struct {
	first []T
	later *laterPages[T]
}

type laterPages[T any] struct {
	pages  []*[laterPageLength]T
	length int
}

func (l *pagedList[T]) at(index uint32) *T {
	if int(index) < len(l.first) {
		return &l.first[index]
	}
	return &l.later.pages[(index-firstPageLength)/laterPageLength][index%laterPageLength]
}

func (l *pagedList[T]) getLength() int {
	if l.later == nil {
		return len(l.first)
	}
	return firstPageLength + l.later.length
}

// appendStale is as the function of that name. It may move the first elements.
func (l *pagedList[T]) appendStale() *T {
	if len(l.first) < firstPageLength {
		return appendStale(&l.first)
	}
	if l.later == nil {
		l.later = &laterPages[T]{}
	}
	if l.later.length%laterPageLength == 0 {
		l.later.pages = append(l.later.pages, new([laterPageLength]T))
	}
	l.later.length++
	return l.at(uint32(l.getLength() - 1))
}
