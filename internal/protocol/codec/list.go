package codec

// AppendList appends list with a uvarint count prefix. appendElement is usually a method expression.
func AppendList[T any](buffer []byte, list []T, appendElement func(*T, []byte) []byte) []byte {
	buffer = AppendCount(buffer, len(list))
	for i := range list {
		buffer = appendElement(&list[i], buffer)
	}
	return buffer
}

// ReadList reads what AppendList wrote, and returns nil for an empty list. Every element must
// take at least one byte. Memory grows with the elements read, not with the stated count.
func ReadList[T any](decoder *Decoder, readElement func(*Decoder) T) []T {
	return ReadBoundedList(decoder, decoder.Remaining(), readElement)
}

// ReadBoundedList is ReadList that fails above maxCount elements.
func ReadBoundedList[T any](decoder *Decoder, maxCount int, readElement func(*Decoder) T) (list []T) {
	for count := decoder.Int(maxCount); len(list) < count && decoder.Err() == nil; {
		list = append(list, readElement(decoder))
	}
	return list
}
