package patch

// Series encodes each version of some content either whole, or as a patch of the last whole one. The zero value is ready.
type Series struct {
	base   Base
	buffer []byte
	// versionCount and byteCount cover the whole version and its patches.
	versionCount, byteCount int
}

// EncodeNext returns bytes that are valid until the next call. Patches grow with their distance from the base,
// so the bytes per version are lowest if the base is replaced once a patch would raise their mean.
func (s *Series) EncodeNext(produce Producer) (encoded []byte, isPatch bool) {
	if s.versionCount > 0 {
		s.buffer = s.base.Encode(s.buffer, produce)
		if len(s.buffer)*s.versionCount <= s.byteCount {
			s.versionCount++
			s.byteCount += len(s.buffer)
			return s.buffer, true
		}
		s.base.reserveCapacity(int(readContentLength(s.buffer)))
	}
	content := s.base.Reset(produce)
	s.versionCount, s.byteCount = 1, len(content)
	return content, false
}

// DiscardBase makes the next version whole, as it must be if the last whole one was not stored.
func (s *Series) DiscardBase() { s.versionCount = 0 }
