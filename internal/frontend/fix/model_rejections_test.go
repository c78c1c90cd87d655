package fix

import (
	"fmt"
	"testing"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// drawMarketOrder returns an order that the bridge rejects while its market has no price or cannot be read.
func (s *randomSession) drawMarketOrder() string {
	clOrdID, side := fmt.Sprint("R", len(s.sent)), fmt.Sprint(1+s.random.IntN(2))
	s.terms[clOrdID] = map[quickfix.Tag]string{tag.Side: side}
	return "35=D 55=AAA-USD 40=1 38=1 11=" + clOrdID + " 54=" + side
}

// collectRejections adds the ClOrdIDs and QuoteIDs that the next reports of p describe as having had no effect.
func (s *randomSession) collectRejections(p *process, isRejected map[string]bool) {
	for _, message := range p.takeReports() {
		switch {
		case message.GetType() == enum.MsgType_EXECUTION_REPORT && message.GetValue(tag.OrdStatus) == string(enum.OrdStatus_REJECTED):
			isRejected[message.GetValue(tag.ClOrdID)] = true
		case message.GetValue(tag.QuoteStatus) == string(enum.QuoteStatus_REJECTED) && message.GetValue(tag.QuoteRejectReason) == string(enum.QuoteRejectReason_OTHER):
			isRejected[message.GetValue(tag.QuoteID)] = true
		}
	}
}

// The trader is throttled and reads fail at times. Any recent message is resent, also after a reset or a restore.
func TestModelOpensNoRejectedOrder(t *testing.T) {
	runSeeds(t, func(t *testing.T, s *randomSession) {
		const stepCount, recentCount = 400, 6
		p, isRejected := s.restart(memoryfs.New()), map[string]bool{}
		copied := p.disk.Clone()
		for range stepCount {
			s.limits.readDelay.Store([]int64{0, int64(queryTimeout + time.Millisecond)}[s.random.IntN(2)])
			switch choice := s.random.IntN(20); {
			case choice < 9 || len(s.sent) == 0:
				draw := []func() string{s.drawMessage, s.drawMessage, s.drawMarketOrder}[s.random.IntN(3)]
				s.sent = append(s.sent, sentMessage{draw(), time.Now()})
				require.Nil(t, p.send(s.sent[len(s.sent)-1].text))
			case choice < 13:
				resent := s.sent[max(0, len(s.sent)-1-s.random.IntN(recentCount))]
				_ = p.send(markResent(resent.text, resent.time)) // It may be a duplicate.
			case choice < 15:
				s.disturb()
			case choice < 17:
				s.limits.quotaSlots.Store([]int64{0, 0, 2}[s.random.IntN(3)])
			case choice == 17:
				require.NoError(t, p.application.ResetSequences())
			default:
				if choice == 18 { // The copy may lack only a request that the bridge rejects.
					time.Sleep(time.Minute)
					copied = p.disk.Clone()
					s.sent = append(s.sent, sentMessage{s.drawMarketOrder(), time.Now()})
					require.Nil(t, p.send(s.sent[len(s.sent)-1].text))
					s.collectRejections(p, isRejected)
				}
				p.kill()
				s.limits.readDelay.Store(0)
				p = s.restart(copied.Clone())
			}
			time.Sleep(time.Duration(s.random.IntN(3)) * 70 * time.Millisecond)
			s.checkOrders(p)
			s.collectRejections(p, isRejected)
		}
		s.limits.quotaSlots.Store(0)
		s.finish(p)

		require.NotEmpty(t, isRejected)
		var requestID string
		for _, settlement := range s.exchange.ListSettlements(modelTrader) {
			remainingCount := 0
			for record := range settlement.Traders[0].All() {
				if record.Kind == client.RecordSessionRequest {
					recorded, _ := decodeReference(record.Request.Reference)
					requestID, remainingCount = recorded.clOrdID, record.Request.OperationCount
					continue
				}
				require.False(t, remainingCount > 0 && record.Kind == client.RecordOrderOpened && isRejected[requestID], "%s was rejected, and has opened an order", requestID)
				remainingCount--
			}
		}
	})
}
