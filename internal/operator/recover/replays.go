package recover

import (
	"fmt"

	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// digestFinder returns the digest of the certified header of batch, or zero if no source has one.
type digestFinder func(batch uint64) (protocol.Hash, error)

// replayCursor is a position in one source of inputs.
type replayCursor struct {
	name   string
	replay *replay.Replay
	// clearedBatch is that of the last result or of the start. err has ended the replay.
	clearedBatch uint64
	err          error
}

// clearBatch returns a result that is not yet authenticated.
func (c *replayCursor) clearBatch(batch uint64) (*ledgerrpc.Entry, error) {
	if c.clearedBatch >= batch && c.err == nil {
		return nil, fmt.Errorf("%s: the inputs start after batch %d", c.name, c.clearedBatch)
	}
	for c.err == nil {
		result, err := c.replay.ClearNextBatch()
		if c.err = err; err != nil {
			break
		}
		if c.clearedBatch = result.Header.Batch; c.clearedBatch == batch {
			return ledgerrpc.NewEntry(result.Header, result.Slices, result.SliceTree), nil
		}
	}
	return nil, c.describeEnd()
}

func (c *replayCursor) describeEnd() error {
	return fmt.Errorf("%s: the inputs end at batch %d: %w", c.name, c.clearedBatch, c.err)
}

// rejectResult ends the replay before its last result.
func (c *replayCursor) rejectResult(cause error) error {
	c.clearedBatch, c.err = c.clearedBatch-1, cause
	return c.describeEnd()
}

// compareWithCertified reports whether a certificate covers header, and returns an error if one contradicts it.
func compareWithCertified(network *protocol.Network, findDigest digestFinder, header *protocol.ResultHeader) (isCertified bool, err error) {
	certified, err := findDigest(header.Batch)
	if err != nil || certified == (protocol.Hash{}) {
		return false, err
	}
	if digest := header.Digest(network); digest != certified {
		return false, fmt.Errorf("altered inputs give result %s for batch %d, and the certified one is %s", digest, header.Batch, certified)
	}
	return true, nil
}
