package storage

import "unsafe"

// directBlockBytes is a multiple of the alignment that direct writes need on common disks.
const directBlockBytes = 4096

// directWriter appends to a file without the page cache, which saves allocating, filling and evicting its
// pages (journal/matcher-cost.md). It writes whole blocks, so zeros follow the appended bytes.
type directWriter struct {
	file osFile
	// buffer is aligned, and starts with the file's bytes in the block that holds the end of the last append.
	buffer []byte
	// An append beyond fileBytes adds growthBytes of zeros.
	fileBytes   int64
	growthBytes int
}

// newDirectWriter returns a writer that appends from offset, or nil if file does not support direct writes.
// It takes over the buffer of previous, which may be nil. Until stop, file must not be read or written.
func newDirectWriter(file File, offset int64, growthBytes int, previous *directWriter) *directWriter {
	if monitored, isMonitored := file.(*monitoredFile); isMonitored {
		file = monitored.File
	}
	native, isNative := file.(osFile)
	if !isNative {
		return nil
	}
	fileBytes, err := native.Size()
	if err != nil {
		return nil
	}
	w := &directWriter{file: native, fileBytes: fileBytes, growthBytes: growthBytes}
	if previous != nil {
		w.buffer = previous.buffer
	}
	w.growBuffer(directBlockBytes)
	headBytes := offset % directBlockBytes
	if readExactly(native, w.buffer[:headBytes], offset-headBytes) != nil || native.setDirect(true) != nil {
		return nil
	}
	return w
}

// growBuffer keeps the first block.
func (w *directWriter) growBuffer(byteCount int) {
	if len(w.buffer) >= byteCount {
		return
	}
	unaligned := make([]byte, 2*byteCount+directBlockBytes)
	aligned := unaligned[-uintptr(unsafe.Pointer(&unaligned[0]))%directBlockBytes:]
	copy(aligned[:directBlockBytes], w.buffer)
	w.buffer = aligned
}

// appendAndSync durably writes data at offset, the end of the last append. After an error only stop may be called.
func (w *directWriter) appendAndSync(data []byte, offset int64) error {
	headBytes := int(offset % directBlockBytes)
	end := headBytes + len(data)
	paddedEnd := (end + directBlockBytes - 1) / directBlockBytes * directBlockBytes
	if blockOffset := offset - int64(headBytes); blockOffset+int64(paddedEnd) > w.fileBytes {
		paddedEnd += w.growthBytes
		w.fileBytes = blockOffset + int64(paddedEnd)
	}
	w.growBuffer(paddedEnd)
	copy(w.buffer[headBytes:], data)
	clear(w.buffer[end:paddedEnd])
	if syncMode != "" {
		if err := w.file.writeDurably(w.buffer[:paddedEnd], offset-int64(headBytes)); err != nil {
			return err
		}
	} else if _, err := w.file.WriteAt(w.buffer[:paddedEnd], offset-int64(headBytes)); err != nil {
		return err
	}
	lastBlock := w.buffer[end-end%directBlockBytes : end]
	if len(w.buffer) > maxRetainedBufferBytes {
		w.buffer = nil
		w.growBuffer(directBlockBytes)
	}
	copy(w.buffer, lastBlock)
	if syncMode != "" {
		return nil
	}
	return w.file.Sync()
}

// stop returns the file to the page cache.
func (w *directWriter) stop() error { return w.file.setDirect(false) }
