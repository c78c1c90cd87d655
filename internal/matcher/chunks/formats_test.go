package chunks

import (
	"testing"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
)

func FuzzDecodeChunkRequest(f *testing.F) {
	fixture.FuzzCanonicalFormat(f, "chunk_request", Request{[]protocol.Hash{{1}, {2}}, []protocol.Hash{{3}}}, decodeRequest, Request.Encode)
}

func FuzzDecodeStoredChecks(f *testing.F) {
	checks := [][]byte{SignatureCheck{Chunk: protocol.Hash{1}}.Encode(), SignatureCheck{protocol.Hash{2}, []uint16{300}}.Encode()}
	fixture.FuzzCanonicalFormat(f, "stored_checks", checks, DecodeStoredChecks, EncodeStoredChecks)
}

func FuzzDecodeSignatureCheck(f *testing.F) {
	fixture.FuzzCanonicalFormat(f, "signature_check", SignatureCheck{protocol.Hash{1}, []uint16{2, 300}}, DecodeSignatureCheck, SignatureCheck.Encode)
}
