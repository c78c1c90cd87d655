package bulk

import (
	"fmt"
	"slices"
	"time"
)

const (
	// MaxRequestsPerSource bounds the outstanding requests to one source.
	MaxRequestsPerSource = 4
	// MaxWrongParts bounds the verification work that a faulty source causes. It exceeds 1,
	// because a correct source with a flipped bit still supplies its other parts.
	MaxWrongParts = 8
	// growthFactor bounds the memory of a content of untrusted length, as a multiple of the parts that were requested.
	growthFactor = 4
)

// Config describes the content of a Download.
type Config struct {
	ContentID             uint64
	TotalBytes, PartBytes int
	// IsLengthUntrusted makes memory follow the parts that arrive. A part must then have been requested.
	IsLengthUntrusted bool
	// SourceCount bounds the indexes of the sources.
	SourceCount int
	// RequestTimeout is the time without a response after which a source needs another AddSource.
	RequestTimeout time.Duration
	// IsPartValid, if set, verifies the data of a part.
	IsPartValid func(Part) bool
}

// Download assembles one content from the parts that any of its sources supply.
type Download struct {
	config  Config
	content []byte
	// isReceived is indexed by part. nextIndex cycles through the parts, so those
	// that a silent source was asked for are also requested from the others.
	isReceived   []bool
	nextIndex    int
	missingCount int
	sources      []source
}

type source struct {
	isAvailable bool
	// requested holds the parts that are outstanding since requestedAt.
	requested      []int
	requestedAt    time.Duration
	wrongPartCount int
}

// NewDownload allocates config.TotalBytes, unless config.IsLengthUntrusted.
func NewDownload(config Config) *Download {
	partCount := CountParts(config.TotalBytes, config.PartBytes)
	d := &Download{config: config, isReceived: make([]bool, partCount), missingCount: partCount, sources: make([]source, config.SourceCount)}
	if !config.IsLengthUntrusted {
		d.content = make([]byte, config.TotalBytes)
	}
	return d
}

// growContent makes content at least minBytes long.
func (d *Download) growContent(minBytes int) {
	if len(d.content) < minBytes {
		grown := make([]byte, min(growthFactor*minBytes, d.config.TotalBytes))
		copy(grown, d.content)
		d.content = grown
	}
}

// AddSource records that the source at index has the content.
func (d *Download) AddSource(index int) { d.sources[index].isAvailable = true }

// MissingCount returns the number of parts that have not arrived.
func (d *Download) MissingCount() int { return d.missingCount }

// Content returns the content, which is complete once MissingCount is 0.
func (d *Download) Content() []byte { return d.content }

// RequestParts calls send until every available source has MaxRequestsPerSource requests.
func (d *Download) RequestParts(now time.Duration, send func(sourceIndex int, request Part)) {
	for sourceIndex := range d.sources {
		source := &d.sources[sourceIndex]
		if len(source.requested) > 0 && now-source.requestedAt >= d.config.RequestTimeout {
			source.isAvailable, source.requested = false, nil
		}
		for source.isAvailable && source.wrongPartCount < MaxWrongParts && len(source.requested) < MaxRequestsPerSource {
			index, exists := d.selectPart(source)
			if !exists {
				break
			}
			source.requested, source.requestedAt = append(source.requested, index), now
			send(sourceIndex, Part{ContentID: d.config.ContentID, Index: index})
		}
	}
}

// selectPart returns the next missing part that source was not asked for.
func (d *Download) selectPart(source *source) (index int, exists bool) {
	for range d.isReceived {
		index, d.nextIndex = d.nextIndex, (d.nextIndex+1)%len(d.isReceived)
		if !d.isReceived[index] && !slices.Contains(source.requested, index) {
			return index, true
		}
	}
	return 0, false
}

// AddPart stores part, and reports whether it was missing. It ignores a part of another content.
func (d *Download) AddPart(sourceIndex int, part Part) (isNew bool, err error) {
	source := &d.sources[sourceIndex]
	if part.ContentID != d.config.ContentID || source.wrongPartCount >= MaxWrongParts {
		return false, nil
	}
	if part.Index >= len(d.isReceived) {
		return false, fmt.Errorf("part index is %d, expected less than %d", part.Index, len(d.isReceived))
	}
	if isNew = !d.isReceived[part.Index]; isNew {
		if d.config.IsLengthUntrusted && !slices.Contains(source.requested, part.Index) {
			return false, fmt.Errorf("part %d was not requested", part.Index)
		}
		offset := part.Index * d.config.PartBytes
		if len(part.Data) != min(d.config.TotalBytes-offset, d.config.PartBytes) || (d.config.IsPartValid != nil && !d.config.IsPartValid(part)) {
			source.wrongPartCount++
			return false, fmt.Errorf("part %d does not match content %d", part.Index, part.ContentID)
		}
		d.growContent(offset + len(part.Data))
		copy(d.content[offset:], part.Data)
		d.isReceived[part.Index] = true
		d.missingCount--
	}
	source.requested = slices.DeleteFunc(source.requested, func(index int) bool { return index == part.Index })
	return isNew, nil
}
