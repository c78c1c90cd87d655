package ingest

import (
	"kiwara.example/kiwara/internal/gateway/session"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// With escrow no step waits for an acknowledgment, and the settlement follows it closely. A gateway
// with many connections is limited by its packet rate, so it sends both in one packet.
// journal/separate-machines.md has the measurements.
const (
	// minDeferredSessions is the count from which writing the acknowledgments would delay the settlements.
	minDeferredSessions = 1024
	// deferralDivisor divides the batch interval to give the longest wait for a settlement.
	deferralDivisor = 5
)

func (c *acknowledgedCut) shouldDefer() bool {
	return c.notice.Certificate.Header.Epoch != 0 && len(c.sessions) >= minDeferredSessions
}

// deferAcknowledgments is verdictTree.sendAcknowledgments with Session.DeferFrame.
func (i *Ingest) deferAcknowledgments(tree *verdictTree, sessions []sessionLeaves, template *kiwarav1.Acknowledgments) {
	for _, leaves := range sessions {
		message := &kiwarav1.Acknowledgments{GatewayProof: template.GatewayProof, Credit: template.Credit}
		tree.setLeaves(message, leaves.indexes)
		leaves.session.DeferFrame(func() []byte {
			message.NextCut = i.DescribeNextCut(i.loop.Now()) // It is relative to the time of sending.
			return session.EncodeFrame(0, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Acknowledgments{Acknowledgments: message}})
		})
	}
}

func (i *Ingest) scheduleDeferredFlush(sessions []sessionLeaves) {
	i.loop.After(i.getParameters().BatchInterval()/deferralDivisor, func() {
		i.loop.Run(func() {
			for _, leaves := range sessions {
				leaves.session.FlushDeferredFrame()
			}
		}, nil)
	})
}
