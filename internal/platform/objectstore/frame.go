package objectstore

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"kiwara.example/kiwara/internal/platform/storage"
)

// A frame is a big-endian uint32 length and a Zstandard frame of that length, with its checksum.
const (
	frameLengthBytes = 4
	maxContentBytes  = 2 << 30
)

// The options are valid, so neither constructor fails.
var (
	getEncoder           = sync.OnceValue(func() *zstd.Encoder { return newEncoder(zstd.WithAllLitEntropyCompression(true)) })
	getCiphertextEncoder = sync.OnceValue(func() *zstd.Encoder { return newEncoder(zstd.WithNoEntropyCompression(true)) })
	getDecoder           = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxContentBytes))
		return decoder
	})
)

func newEncoder(entropyOption zstd.EOption) *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), entropyOption,
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20), zstd.WithZeroFrames(false))
	return encoder
}

// AppendFrame appends content as one compressed frame.
func AppendFrame(buffer, content []byte) []byte { return appendEncoded(getEncoder(), buffer, content) }

// AppendCiphertextFrame is AppendFrame without entropy coding, which gains nothing on mostly random content.
func AppendCiphertextFrame(buffer, content []byte) []byte {
	return appendEncoded(getCiphertextEncoder(), buffer, content)
}

func appendEncoded(encoder *zstd.Encoder, buffer, content []byte) []byte {
	start := len(buffer) + frameLengthBytes
	buffer = encoder.EncodeAll(content, binary.BigEndian.AppendUint32(buffer, 0))
	binary.BigEndian.PutUint32(buffer[start-frameLengthBytes:], uint32(len(buffer)-start))
	return buffer
}

// MeasureFrame returns the length of the frame with which data starts, which may exceed len(data).
func MeasureFrame(data []byte) int64 {
	if len(data) < frameLengthBytes {
		return frameLengthBytes
	}
	return frameLengthBytes + int64(binary.BigEndian.Uint32(data))
}

// ReadFrame removes the first frame from frames and returns its content, for which it reuses buffer.
// The error wraps storage.ErrCorrupt.
func ReadFrame(frames *[]byte, buffer []byte) ([]byte, error) {
	length := MeasureFrame(*frames)
	if length > int64(len(*frames)) {
		return nil, fmt.Errorf("%w: a frame has %d of %d bytes", storage.ErrCorrupt, len(*frames), length)
	}
	content, err := getDecoder().DecodeAll((*frames)[frameLengthBytes:length], buffer[:0])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", storage.ErrCorrupt, err)
	}
	*frames = (*frames)[length:]
	return content, nil
}

// ReadFirstFrame returns the prefix of the object name that ReadFrame consumes first.
func ReadFirstFrame(store Store, name string) ([]byte, error) {
	prefix, err := store.GetRange(name, 0, frameLengthBytes)
	if err != nil {
		return nil, err
	}
	return store.GetRange(name, 0, MeasureFrame(prefix))
}
