package ordering

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	probeVersion = 1
	// Probes follow the cuts instead of a timer, so that they add nothing to a stall or to saturated matchers' load.
	probeIntervalBatches = 10
	// probeLifetimeBatches is how long a peer's last probe counts.
	probeLifetimeBatches = 2 * probeIntervalBatches
	// A peer's round trip is the shortest of its last roundTripSampleCount samples, which excludes queueing.
	roundTripSampleCount = 4
	// standbyMarginUS is the excess in distance up to which a leader stays in rotation. Each skipped view costs messages.
	standbyMarginUS = 10_000
	unknownUS       = math.MaxUint32
)

// Probe is what matchers exchange to measure their distances. Times wrap around.
type Probe struct {
	// SentAtUS is the time of the request, on its sender's clock.
	SentAtUS uint32
	IsReply  bool
	// DistanceUS is the sender's round trip to its nearest quorum, or math.MaxUint32 if it has none.
	DistanceUS uint32
}

// Append appends the payload of a peers.KindProbe message.
func (p Probe) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, probeVersion), p.SentAtUS)
	return binary.BigEndian.AppendUint32(codec.AppendBool(buffer, p.IsReply), p.DistanceUS)
}

func decodeProbe(payload []byte) (Probe, error) {
	decoder := codec.NewDecoder(payload)
	decoder.Version(probeVersion)
	probe := Probe{SentAtUS: decoder.Uint32(), IsReply: decoder.Bool(), DistanceUS: decoder.Uint32()}
	return probe, decoder.Finish()
}

// distanceMeter selects the standby leaders: the matchers that announce a clearly longer distance
// than a quorum of the others, or none. Those are at most f. A liar can only put itself, or the
// f most distant correct matchers, on standby.
type distanceMeter struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Group

	// links is indexed by matcher.
	links []measuredLink
	// probedBatch is the cut after which the last requests were sent, or 0.
	probedBatch uint64
	// probedAtUS is the SentAtUS of those requests. Only a reply that repeats it is a sample.
	probedAtUS uint32
	// standbyLeaders has a bit per matcher.
	standbyLeaders uint64
}

type measuredLink struct {
	// distanceUS is the last one that the matcher has announced, while probedBatch was announcedBatch.
	distanceUS     uint32
	announcedBatch uint64
	roundTripsUS   []uint32
	isReplyAwaited bool
}

func newDistanceMeter(environment node.Environment, network *protocol.Network, group *peers.Group) *distanceMeter {
	links := slices.Repeat([]measuredLink{{distanceUS: unknownUS}}, len(network.Matchers))
	return &distanceMeter{environment: environment, network: network, peers: group, links: links}
}

func (m *distanceMeter) getTimeUS() uint32 { return uint32(m.environment.Now().Microseconds()) }

func (m *distanceMeter) handleProbe(from int, payload []byte) error {
	probe, err := decodeProbe(payload)
	if err != nil {
		return err
	}
	link := &m.links[from]
	link.distanceUS, link.announcedBatch = probe.DistanceUS, m.probedBatch
	if !probe.IsReply {
		m.peers.Send(from, peers.KindProbe, Probe{SentAtUS: probe.SentAtUS, IsReply: true, DistanceUS: m.measureDistance()}.Append(nil))
	} else if link.isReplyAwaited && probe.SentAtUS == m.probedAtUS {
		link.isReplyAwaited = false
		m.environment.Metrics().ObserveStage("peer_round_trip", time.Duration(m.getTimeUS()-m.probedAtUS)*time.Microsecond)
		link.roundTripsUS = append(slices.Delete(link.roundTripsUS, 0, len(link.roundTripsUS)/roundTripSampleCount), m.getTimeUS()-m.probedAtUS)
	}
	m.selectStandbyLeaders()
	return nil
}

func (m *distanceMeter) sendDueProbes(cutBatch uint64) {
	if cutBatch == 0 || m.probedBatch != 0 && cutBatch < m.probedBatch+probeIntervalBatches {
		return
	}
	m.probedBatch, m.probedAtUS = cutBatch, m.getTimeUS()
	for matcher, link := range m.links {
		if cutBatch > link.announcedBatch+probeLifetimeBatches {
			m.links[matcher] = measuredLink{distanceUS: unknownUS}
		}
		m.links[matcher].isReplyAwaited = true
	}
	m.peers.Broadcast(peers.KindProbe, Probe{SentAtUS: m.probedAtUS, DistanceUS: m.measureDistance()}.Append(nil))
}

func (m *distanceMeter) measureDistance() uint32 {
	roundTripsUS := make([]uint32, len(m.links))
	for matcher := range m.links {
		roundTripsUS[matcher] = m.getRoundTripUS(matcher)
	}
	return m.findQuorumValue(roundTripsUS)
}

func (m *distanceMeter) getRoundTripUS(matcher int) uint32 {
	switch samples := m.links[matcher].roundTripsUS; {
	case matcher == m.peers.Index():
		return 0
	case len(samples) == 0:
		return unknownUS
	default:
		return slices.Min(samples)
	}
}

func (m *distanceMeter) selectStandbyLeaders() {
	distancesUS := make([]uint32, len(m.links))
	for matcher, link := range m.links {
		distancesUS[matcher] = link.distanceUS
	}
	distancesUS[m.peers.Index()] = m.measureDistance()
	limitUS := uint64(m.findQuorumValue(distancesUS)) + standbyMarginUS
	m.standbyLeaders = 0
	for matcher, distanceUS := range distancesUS {
		if uint64(distanceUS) > limitUS {
			m.standbyLeaders |= 1 << matcher
		}
	}
}

// findQuorumValue returns the highest of the lowest quorum of values.
func (m *distanceMeter) findQuorumValue(values []uint32) uint32 {
	return slices.Sorted(slices.Values(values))[m.network.Quorum()-1]
}
