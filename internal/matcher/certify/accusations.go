package certify

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// accuser tells the gateways, for their network status, which matchers have just signed conflicting messages.
type accuser struct {
	// unreported holds the matchers that no message has named since their last conflict.
	unreported   []uint8
	nextReportAt time.Duration
}

// accuseMatcher sends at most one message per batch interval. A matcher that keeps lying causes the next one.
func (a *accuser) accuseMatcher(environment node.Environment, network *protocol.Network, matcher int) {
	if !slices.Contains(a.unreported, uint8(matcher)) {
		a.unreported = append(a.unreported, uint8(matcher))
	}
	if environment.Now() < a.nextReportAt {
		return
	}
	batch := network.GetReachedBatch()
	message := node.Message{Kind: node.KindDispute, Payload: protocol.Dispute{Dissenters: a.unreported, IsProven: true}.Encode()}
	for gateway := range network.GatewayCountAt(batch) {
		environment.Send(node.Gateway(gateway), message)
	}
	a.unreported, a.nextReportAt = nil, environment.Now()+network.ParametersAt(batch).BatchInterval()
}
