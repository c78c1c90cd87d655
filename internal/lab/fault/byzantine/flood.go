package byzantine

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/daemon/limits"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/tokenbucket"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	floodInterval = 10 * time.Millisecond
	// invalidRateFactor is how far Flood exceeds the limits. ValidFlood sends at the limits, because
	// more would only wait in its socket, and a stale message is cheaper to handle.
	invalidRateFactor = 4
	// unknownKind has no row.
	unknownKind node.Kind = 255
)

// unlimitedRate stands for the total of a role that has none.
var unlimitedRate = limits.Rate{Count: math.MaxInt32, Bytes: math.MaxInt32}

// floodSource is the node that floods.
type floodSource struct {
	// environment reaches the peers directly.
	environment node.Environment
	network     *protocol.Network
	id          node.ID
	// buildPayload returns a valid payload, or nil to skip the turn.
	buildPayload func(floodTurn) []byte
}

// floodTurn describes the message to build. round counts the earlier turns of its row.
type floodTurn struct {
	to      node.ID
	row     limits.Row
	round   int
	isLarge bool
}

// flooder sends every node each kind of message in turn.
type flooder struct {
	floodSource
	hasInvalid  bool
	targets     []*floodTarget
	cancelTimer func()
	// garbage is a prefix of every malformed message.
	garbage []byte
}

// floodTarget holds what one node still takes.
type floodTarget struct {
	id    node.ID
	rows  []floodRow
	total *floodBudget
	// turnCount selects the next row, and each row's next variant.
	turnCount int
}

type floodRow struct {
	limits.Row
	budget *floodBudget
}

type floodBudget struct{ messages, bytes tokenbucket.Bucket }

func (f *flooder) newBudget(rate limits.Rate) *floodBudget {
	factor := 1.0
	if f.hasInvalid {
		factor = invalidRateFactor
	}
	perSecond := factor / limits.ComputeInterval(&f.network.Parameters).Seconds()
	return &floodBudget{
		tokenbucket.New(perSecond*float64(rate.Count), rate.Count, 1), tokenbucket.New(perSecond*float64(rate.Bytes), rate.Bytes, node.MaxPayloadBytes),
	}
}

func (b *floodBudget) charge(now time.Duration, byteCount int) {
	b.messages.Charge(now, 1)
	b.bytes.Charge(now, byteCount)
}

func startFlooder(source floodSource, hasInvalid bool) *flooder {
	f := &flooder{floodSource: source, hasInvalid: hasInvalid, garbage: make([]byte, node.MaxPayloadBytes)}
	table := limits.NewTable(&f.network.Parameters)
	totalRate := limits.MatcherRate
	if f.id.Role != node.RoleMatcher {
		totalRate = unlimitedRate
	}
	routes := slices.SortedFunc(maps.Keys(table), func(a, b limits.Route) int { return int(a.Kind) - int(b.Kind) })
	for _, id := range f.network.ListNodes() {
		target, responseCount := &floodTarget{id: id, total: f.newBudget(totalRate)}, 0
		for _, route := range routes {
			if route.From == f.id.Role && route.To == id.Role {
				target.rows = append(target.rows, floodRow{Row: table[route]})
				if table[route].Rate == (limits.Rate{}) {
					responseCount++
				}
			}
		}
		// Unrequested responses divide the rate at which they are discarded.
		responseRate := limits.Rate{Count: limits.DiscardRate.Count / max(responseCount, 1), Bytes: limits.DiscardRate.Bytes / max(responseCount, 1)}
		for i := range target.rows {
			target.rows[i].budget = f.newBudget(cmp.Or(target.rows[i].Rate, responseRate))
		}
		if id != f.id {
			f.targets = append(f.targets, target)
		}
	}
	f.sendMessages()
	return f
}

// sendMessages repeats itself until cancelTimer is called.
func (f *flooder) sendMessages() {
	for _, target := range f.targets {
		for idleCount := 0; idleCount < len(target.rows) && target.total.messages.GetBalance(f.environment.Now()) >= 1; idleCount++ {
			if f.takeTurn(target) {
				idleCount = 0
			}
		}
	}
	f.cancelTimer = f.environment.After(floodInterval, f.sendMessages)
}

// takeTurn reports whether it sent a message of the next row. That is of the largest size while bytes are left.
func (f *flooder) takeTurn(target *floodTarget) bool {
	now, row, round := f.environment.Now(), target.rows[target.turnCount%len(target.rows)], target.turnCount/len(target.rows)
	target.turnCount++
	if row.budget.messages.GetBalance(now) < 1 {
		return false
	}
	isLarge := row.budget.bytes.GetBalance(now) > 0 && target.total.bytes.GetBalance(now) > 0
	message := node.Message{Kind: row.Kind, Payload: f.buildPayload(floodTurn{target.id, row.Row, round, isLarge})}
	if f.hasInvalid {
		message = f.corruptMessage(message, row.MaxBytes, round)
	}
	if message.Payload == nil || !isLarge && len(message.Payload) > limits.SmallMessageBytes {
		return false
	}
	row.budget.charge(now, len(message.Payload))
	target.total.charge(now, min(len(message.Payload), max(row.Rate.Bytes, limits.DiscardRate.Bytes)))
	f.environment.Metrics().AddCounter("fault_flood_messages", 1)
	f.environment.Send(target.id, message)
	return true
}

// corruptMessage returns, in turn, valid and each type of invalid message.
func (f *flooder) corruptMessage(valid node.Message, maxBytes, round int) node.Message {
	variants := []node.Message{
		valid,
		{Kind: valid.Kind, Payload: f.garbage[:maxBytes]},
		{Kind: valid.Kind, Payload: f.garbage[:1]},
		{Kind: valid.Kind, Payload: f.garbage},
		{Kind: unknownKind, Payload: f.garbage[:maxBytes]},
	}
	if index := round % (len(variants) + 1); index < len(variants) {
		return variants[index]
	}
	if len(valid.Payload) > 0 {
		valid.Payload = flipLastBit(valid.Payload)
	}
	return valid
}
