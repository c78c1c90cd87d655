package x25519

import "kiwara.example/kiwara/internal/crypto/signature/simd"

func multiplyNatively(secret *[32]byte, points []Point) {
	if simd.Supported {
		simd.MultiplyMontgomery(secret, points)
	} else {
		multiplyPortably(secret, points)
	}
}
