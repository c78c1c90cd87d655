package simulation

import (
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	maxDepthReadInterval = 400 * time.Millisecond
	// resubscriptionShare is the share of depth reads after which a follower subscribes again, from its previous read.
	resubscriptionShare = 0.15
	// voterRunInterval selects the seeds in which shards move. It is coprime to the length of variants.
	voterRunInterval = 3
)

// TestSeedsWithBooks runs the faults of TestSeeds or TestSeedsWithVoterChanges while every client follows a book. Each version
// that a stream yields must equal every other client's, and every GetDepth of that batch.
func TestSeedsWithBooks(t *testing.T) {
	runSeeds(t, func(seed uint64, log io.Writer) Result {
		return runScenario(seed, log, func(s *simulation) {
			checker := &bookChecker{simulation: s, versions: map[bookVersion]bookLevels{}}
			s.schedule(0, checker.startFollowers)
			if seed%voterRunInterval == 0 {
				s.runVoterChanges()
			} else {
				selectVariant(seed).runRandomFaults(s)
			}
			if s.loadInterval != 0 {
				return // The run has ended beyond the fault limit.
			}
			lastBatch := s.monitor.watermark
			s.waitUntil("every book stream has caught up", recoveryTimeout, func() bool {
				isBehind := func(f *bookFollower) bool { return f.streamedBatch < lastBatch }
				return s.network.RulesAt(lastBatch) < protocol.Rules3 || len(checker.followers) > 0 && !slices.ContainsFunc(checker.followers, isBehind)
			})
		})
	})
}

type bookVersion struct {
	instrument uint32
	batch      uint64
}

type levelKey struct {
	side  protocol.Side
	price int64
}

// bookLevels maps each level to its lots, which are not 0.
type bookLevels map[levelKey]int64

type bookChecker struct {
	simulation *simulation
	followers  []*bookFollower
	versions   map[bookVersion]bookLevels
}

// startFollowers waits for the start of the load.
func (c *bookChecker) startFollowers() {
	s := c.simulation
	if s.loadInterval == 0 {
		s.schedule(pollInterval, c.startFollowers)
		return
	}
	for index, owner := range s.clients {
		follower := &bookFollower{checker: c, client: owner, instrument: uint32(index % len(s.genesis.Instruments))}
		c.followers = append(c.followers, follower)
		s.schedule(s.drawDuration(maxDepthReadInterval), follower.readDepth)
	}
}

func (c *bookChecker) compareVersion(source string, version bookVersion, levels bookLevels) {
	s := c.simulation
	s.monitor.observePublishedBatch(version.batch)
	expected, isKnown := c.versions[version]
	if !isKnown {
		c.versions[version] = maps.Clone(levels)
	} else if !maps.Equal(levels, expected) {
		s.reportViolation("the %s has the book %v for instrument %d at batch %d, expected %v", source, levels, version.instrument, version.batch, expected)
	} else if len(levels) > 0 {
		s.counters["equal_books_of_"+source]++
	}
}

type bookFollower struct {
	checker    *bookChecker
	client     *client
	instrument uint32

	previousDepth *kiwarav1.Depth
	// cancelStream is nil without a stream.
	cancelStream  func()
	streamedBatch uint64
}

// readDepth repeats itself until the run ends. A read may fail during a fault.
func (f *bookFollower) readDepth() {
	s := f.checker.simulation
	request := &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetDepth{GetDepth: &kiwarav1.GetDepth{Instrument: f.instrument}}}
	_, err := f.client.core.Query(request, func(reply *kiwarav1.ServerMessage, err error) {
		s.schedule(s.drawDuration(maxDepthReadInterval), f.readDepth)
		depth := reply.GetDepth()
		if err != nil || s.network.RulesAt(depth.Batch) < protocol.Rules3 {
			return
		}
		f.checker.compareVersion("depth", bookVersion{f.instrument, depth.Batch}, convertDepth(depth))
		if f.cancelStream == nil {
			f.subscribeAfter(depth)
		} else if s.loadInterval != 0 && s.drawChance(resubscriptionShare) {
			f.closeStream()
			f.subscribeAfter(f.previousDepth)
		}
		f.previousDepth = depth
	})
	s.requireNoError(err)
}

func convertDepth(depth *kiwarav1.Depth) bookLevels {
	levels := bookLevels{}
	for side, sideLevels := range [][]*kiwarav1.Level{protocol.SideBuy: depth.Bids, protocol.SideSell: depth.Asks} {
		for _, level := range sideLevels {
			levels[levelKey{protocol.Side(side), level.Price}] = level.Quantity
		}
	}
	return levels
}

func (f *bookFollower) subscribeAfter(depth *kiwarav1.Depth) {
	s, levels := f.checker.simulation, convertDepth(depth)
	request := &kiwarav1.Subscribe{Instruments: []uint32{f.instrument}, Books: true, EveryBatch: true, AfterBatch: new(depth.Batch)}
	var err error
	f.cancelStream, err = f.client.core.Subscribe(request, func(message *kiwarav1.SettledBatch) {
		for _, update := range message.Markets {
			if update.Book.Omitted {
				s.counters["omitted_book_changes"]++
				f.closeStream()
				return
			}
			for side, changes := range [][]*kiwarav1.LevelChange{protocol.SideBuy: update.Book.Bids, protocol.SideSell: update.Book.Asks} {
				for _, change := range changes {
					levels[levelKey{protocol.Side(side), change.Price}] += change.AddedQuantity
					s.counters["streamed_level_changes"]++
				}
			}
		}
		maps.DeleteFunc(levels, func(_ levelKey, lots int64) bool { return lots == 0 })
		f.streamedBatch = message.Batch
		f.checker.compareVersion("stream", bookVersion{f.instrument, message.Batch}, levels)
	}, s.requireNoError)
	s.requireNoError(err)
}

func (f *bookFollower) closeStream() {
	f.cancelStream()
	f.cancelStream = nil
}
