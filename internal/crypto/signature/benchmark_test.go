package signature

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func BenchmarkSignBatch(b *testing.B) {
	for _, count := range []int{1, 4, 32} {
		requests := slices.Repeat([]Request{{Key: NewPrivateKey(Seed{})}}, count)
		runPerSignature(b, fmt.Sprintf("count=%d", count), count, func(backend *backend) { backend.signBatch(requests) })
	}
}

func runPerSignature(b *testing.B, name string, count int, run func(*backend)) {
	for i, backend := range []*backend{nativeBackend, portableBackend} {
		b.Run([]string{"native/", "portable/"}[i]+name, func(b *testing.B) { measurePerSignature(b, count, func() { run(backend) }) })
	}
}

func BenchmarkVerifyBatch(b *testing.B) {
	for _, test := range []struct{ count, keyCount, invalidCount int }{
		{1, 1, 0}, {2, 2, 0}, {5, 5, 0}, {8, 8, 0}, {16, 16, 0}, {64, 64, 0}, {256, 256, 0}, {256, 256, 1}, {256, 256, 2}, {256, 256, 256}, {256, 10, 0}, {1024, 1024, 0},
	} {
		items := newItems(test.count, test.keyCount)
		for i := range test.invalidCount {
			items[i*test.count/test.invalidCount].Digest[31] ^= 1
		}
		name := fmt.Sprintf("count=%d/keys=%d/invalid=%d", test.count, test.keyCount, test.invalidCount)
		runPerSignature(b, name, test.count, func(backend *backend) { backend.verifyBatch(items) })
	}
}

// BenchmarkVerifyPopulation draws keys with the skew of the workloads' brokers. Run it with -benchtime 10000x, so that the cache fills.
func BenchmarkVerifyPopulation(b *testing.B) {
	const count = 256
	for _, keyCount := range []int{40_000, 1_000_000} {
		b.Run(fmt.Sprintf("keys=%d", keyCount), func(b *testing.B) {
			population, items, random := newItems(keyCount, keyCount), make([]Item, count), rand.New(rand.NewPCG(1, 2))
			measurePerSignature(b, count, func() {
				for i := range items {
					items[i] = population[int(math.Pow(random.Float64(), 2)*float64(keyCount))]
				}
				VerifyBatch(items)
			})
		})
	}
}

func BenchmarkVerifyFrequentKeys(b *testing.B) {
	for _, count := range []int{1, 5} {
		items := newItems(count, count)
		markFrequent(b, items)
		b.Run(fmt.Sprintf("native/count=%d", count), func(b *testing.B) { measurePerSignature(b, count, func() { VerifyBatch(items) }) })
	}
}

func measurePerSignature(b *testing.B, count int, run func()) {
	for b.Loop() {
		run()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/signature")
}

func newItems(count, keyCount int) []Item {
	items := make([]Item, count)
	for i := range items {
		key := NewPrivateKey(Seed{byte(i % keyCount), byte(i % keyCount >> 8), byte(i % keyCount >> 16)})
		digest := [32]byte{byte(i), byte(i >> 8)}
		items[i] = Item{Key: key.PublicKey(), Digest: digest, Signature: key.Sign(digest)}
	}
	return items
}
