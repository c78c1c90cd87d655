package signature

import (
	"filippo.io/edwards25519"

	"kiwara.example/kiwara/internal/crypto/signature/simd"
)

var nativeBackend = selectBackend()

func selectBackend() *backend {
	if !simd.Supported {
		return portableBackend
	}
	return &backend{
		multiplyBase: simd.MultiplyBase, sumTerms: simd.Sum, decodePoints: simd.DecodePoints,
		newTable: func(key *edwards25519.Point) keyTable { return simd.NewTable(key) },
	}
}
