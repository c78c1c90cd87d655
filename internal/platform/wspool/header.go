package wspool

import (
	"bytes"
	"errors"
	"io"

	"github.com/gobwas/ws"
)

// headerCodec applies the library's stream functions for frame headers to slices, without allocating.
type headerCodec struct {
	reader  bytes.Reader
	writer  bytes.Buffer
	scratch [ws.MaxHeaderSize]byte
}

// parseHeader returns the header at the start of data and its length, which is 0 if it is incomplete.
func (h *headerCodec) parseHeader(data []byte) (header ws.Header, length int, err error) {
	h.reader.Reset(data)
	header, err = ws.ReadHeaderBuffer(&h.reader, h.scratch[:])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ws.Header{}, 0, nil
	}
	return header, len(data) - h.reader.Len(), err
}

func (h *headerCodec) appendHeader(data []byte, header ws.Header) []byte {
	h.writer.Reset()
	_ = ws.WriteHeaderBuffer(&h.writer, header, h.scratch[:]) // A bytes.Buffer accepts every write.
	return append(data, h.writer.Bytes()...)
}
