package signature

import (
	"fmt"
	"testing"
)

func BenchmarkSign(b *testing.B) {
	key := NewPrivateKey(Seed{})
	for b.Loop() {
		key.Sign([32]byte{})
	}
}

func BenchmarkVerifyBatch(b *testing.B) {
	for _, test := range []struct{ count, keyCount, invalidCount int }{
		{1, 1, 0}, {5, 5, 0}, {16, 16, 0}, {64, 64, 0}, {256, 256, 0}, {256, 256, 1}, {256, 256, 256}, {256, 10, 0}, {1024, 1024, 0},
	} {
		items := newItems(test.count, test.keyCount)
		for i := range test.invalidCount {
			items[i].Digest[0] ^= 1
		}
		b.Run(fmt.Sprintf("count=%d/keys=%d/invalid=%d", test.count, test.keyCount, test.invalidCount), func(b *testing.B) {
			for b.Loop() {
				VerifyBatch(items)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*test.count), "ns/signature")
		})
	}
}

func newItems(count, keyCount int) []Item {
	items := make([]Item, count)
	for i := range items {
		key := NewPrivateKey(Seed{byte(i % keyCount), byte(i % keyCount >> 8)})
		digest := [32]byte{byte(i), byte(i >> 8)}
		items[i] = Item{Key: key.PublicKey(), Digest: digest, Signature: key.Sign(digest)}
	}
	return items
}
