// Package batchrange converts the ends of a range, as users write them, to batch numbers.
package batchrange

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"time"
)

// Bound is one end of a range, which includes it. The zero Bound leaves that end open.
type Bound struct {
	Batch uint64
	// Text is the day or the instant as written. firstMS and lastMS, its ends, apply if it is set.
	Text            string
	firstMS, lastMS int64
}

// UnmarshalText accepts a batch number, a day in UTC, or an RFC 3339 time. Like a day, a time lasts until the
// next one that can be written with its digits, so ranges that end at 09:59:59 and start at 10:00:00 omit no batch.
func (b *Bound) UnmarshalText(encoded []byte) error {
	text := string(encoded)
	if batch, err := strconv.ParseUint(text, 10, 64); err == nil && batch > 0 {
		*b = Bound{Batch: batch}
	} else if day, err := time.Parse(time.DateOnly, text); err == nil {
		*b = Bound{firstMS: day.UnixMilli(), lastMS: day.AddDate(0, 0, 1).UnixMilli() - 1, Text: text}
	} else if instant, err := time.Parse(time.RFC3339, text); err == nil {
		*b = Bound{firstMS: roundUpToMS(instant), lastMS: roundUpToMS(instant.Add(measurePrecision(text))) - 1, Text: text}
	} else {
		return fmt.Errorf("got %.64q, expected a batch number from 1, a date such as 2030-01-31, or a time such as 2030-01-31T09:30:00Z", text)
	}
	return nil
}

// String describes b in an error message.
func (b Bound) String() string {
	return cmp.Or(b.Text, fmt.Sprintf("batch %d", b.Batch))
}

var fractionPattern = regexp.MustCompile(`[.,]([0-9]+)`)

// measurePrecision returns the unit of the last digit of an RFC 3339 time, which is at least a nanosecond.
func measurePrecision(text string) time.Duration {
	unit := time.Second
	if fraction := fractionPattern.FindStringSubmatch(text); fraction != nil {
		for range fraction[1] {
			unit = max(unit/10, time.Nanosecond)
		}
	}
	return unit
}

func roundUpToMS(instant time.Time) int64 {
	return instant.Add(time.Millisecond - time.Nanosecond).UnixMilli()
}

// IsCovered reports whether the batches up to latestBatch include all of a range that ends at b, and so at lastBatch.
// Only a later batch shows that for a time.
func (b Bound) IsCovered(lastBatch, latestBatch uint64) bool {
	return lastBatch < latestBatch || (lastBatch == latestBatch && b.Text == "")
}

// ResolveBounds returns the ends of the range, which may be empty. findBatch returns the first batch whose
// time is at least timeMS.
func ResolveBounds(from, to Bound, latestBatch uint64, findBatch func(timeMS int64) uint64) (firstBatch, lastBatch uint64) {
	if firstBatch = cmp.Or(from.Batch, 1); from.Text != "" {
		firstBatch = findBatch(from.firstMS)
	}
	if lastBatch = cmp.Or(to.Batch, latestBatch); to.Text != "" {
		lastBatch = findBatch(to.lastMS+1) - 1
	}
	return firstBatch, lastBatch
}

// FormatTime returns a batch time in UTC, with milliseconds, as UnmarshalText accepts it.
func FormatTime(unixMS int64) string {
	return time.UnixMilli(unixMS).UTC().Format("2006-01-02T15:04:05.000Z")
}

// IsAfter reports whether b starts after last ends, if both are batch numbers or both are times.
func (b Bound) IsAfter(last Bound) bool {
	return last.Batch != 0 && b.Batch > last.Batch || b.Text != "" && last.Text != "" && b.firstMS > last.lastMS
}
