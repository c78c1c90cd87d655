package codec_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol/codec"
)

func TestDecoderNamesInvalidInput(t *testing.T) {
	for _, test := range []struct {
		data     []byte
		read     func(*codec.Decoder)
		expected string
	}{
		{[]byte{1, 2}, func(d *codec.Decoder) { d.Uint32() }, "expected 4 bytes, got 2"},
		{[]byte{1, 2}, func(d *codec.Decoder) { d.Uint8() }, "offset 1: 1 trailing bytes"},
		{[]byte{0x81, 0}, func(d *codec.Decoder) { d.Uvarint() }, "non-minimal"},
		{[]byte{2}, func(d *codec.Decoder) { d.Bool() }, "boolean is 2"},
		{[]byte{2}, func(d *codec.Decoder) { d.Version(1); d.Uint64() }, "format version is 2, expected 1"},
		{[]byte{100, 0}, func(d *codec.Decoder) { d.Hashes() }, "value 100 exceeds the maximum 0"},
	} {
		decoder := codec.NewDecoder(test.data)
		test.read(decoder)
		require.ErrorContains(t, decoder.Finish(), test.expected)
	}
}

func FuzzAcceptedInputIsCanonical(f *testing.F) {
	f.Add([]byte{0xff, 0x01, 0x03, 1, 2, 'a', 'b', 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := codec.NewDecoder(data)
		encoded := binary.AppendUvarint(nil, decoder.Uvarint())
		encoded = binary.AppendVarint(encoded, decoder.Varint())
		encoded = codec.AppendBool(encoded, decoder.Bool())
		encoded = codec.AppendBytes(encoded, decoder.Bytes(100))
		encoded = codec.AppendHashes(encoded, decoder.Hashes())
		if decoder.Finish() == nil {
			require.Equal(t, data, encoded)
		}
	})
}
