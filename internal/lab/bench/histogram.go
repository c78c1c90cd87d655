package bench

import (
	"math"
	"math/bits"
	"time"
)

// A histogram bucket keeps this many significant bits of a latency in
// microseconds, so a quantile overestimates by at most 0.2%.
const significantBits = 10

// Latency summarizes a distribution, in milliseconds.
type Latency struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// histogram counts latencies in log-linear buckets. The zero value is empty.
type histogram struct {
	bucketCounts []uint64
	totalCount   uint64
	maximum      time.Duration
}

func (h *histogram) addSample(latency time.Duration) {
	microseconds := uint64(max(latency.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-significantBits, 0)
	bucket := shift<<(significantBits-1) + int(microseconds>>shift)
	h.growTo(bucket + 1)
	h.bucketCounts[bucket]++
	h.totalCount++
	h.maximum = max(h.maximum, latency)
}

func (h *histogram) growTo(bucketCount int) {
	if missingCount := bucketCount - len(h.bucketCounts); missingCount > 0 {
		h.bucketCounts = append(h.bucketCounts, make([]uint64, missingCount)...)
	}
}

func (h *histogram) merge(other *histogram) {
	h.growTo(len(other.bucketCounts))
	for bucket, count := range other.bucketCounts {
		h.bucketCounts[bucket] += count
	}
	h.totalCount += other.totalCount
	h.maximum = max(h.maximum, other.maximum)
}

// computeQuantile returns an upper bound of a quantile, or 0 if h is empty.
func (h *histogram) computeQuantile(quantile float64) time.Duration {
	remainingCount := int64(math.Ceil(quantile * float64(h.totalCount)))
	for bucket, count := range h.bucketCounts {
		if remainingCount -= int64(count); remainingCount <= 0 {
			shift := max(bucket>>(significantBits-1)-1, 0)
			upperBound := time.Duration((bucket-shift<<(significantBits-1)+1)<<shift) * time.Microsecond
			return min(upperBound, h.maximum)
		}
	}
	return 0
}

func (h *histogram) summarize() Latency {
	return Latency{
		P50:  convertToMilliseconds(h.computeQuantile(0.5)),
		P99:  convertToMilliseconds(h.computeQuantile(0.99)),
		P999: convertToMilliseconds(h.computeQuantile(0.999)),
		Max:  convertToMilliseconds(h.maximum),
	}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return roundTo(duration.Seconds()*1000, 1)
}

func roundTo(value float64, decimals int) float64 {
	return math.Round(value*math.Pow10(decimals)) / math.Pow10(decimals)
}

// computeRatio returns numerator / denominator, or 0 if denominator is 0.
func computeRatio[N, D uint64 | float64](numerator N, denominator D, decimals int) float64 {
	if denominator == 0 {
		return 0
	}
	return roundTo(float64(numerator)/float64(denominator), decimals)
}
