package chunks

import (
	"testing"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
)

func FuzzDecodeChunkRequest(f *testing.F) {
	fixture.FuzzCanonicalFormat(f, "chunk_request", []protocol.Hash{{1}, {2}}, decodeChunkRequest, EncodeRequest)
}

func FuzzDecodeSignatureCheck(f *testing.F) {
	fixture.FuzzCanonicalFormat(f, "signature_check", SignatureCheck{protocol.Hash{1}, []uint16{2, 300}}, DecodeSignatureCheck, SignatureCheck.Encode)
}
