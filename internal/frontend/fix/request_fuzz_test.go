package fix

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// In requestTemplates and extraFields, # stands for one of a few IDs, and @ for a time.
var (
	requestTemplates = []string{
		"35=D 11=# 55=AAA-USD 54=1 40=2 38=10 44=0.90 59=1", "35=D 11=# 55=AAA-USD 54=1 40=1 38=1", "35=D 11=# 55=AAA-USD 54=1 40=1 152=5",
		"35=D 11=# 55=AAA-USD 54=1 40=2 152=5 44=1 59=3", "35=G 11=# 41=# 55=AAA-USD 54=1 40=2 38=20 44=0.91", "35=F 11=# 41=# 55=AAA-USD 54=1",
		"35=q 11=# 530=1 55=AAA-USD", "35=i 117=# 296=1 302=1 295=1 299=1 55=AAA-USD 132=0.90 134=1 133=1.10 135=1",
		"35=H 11=# 55=AAA-USD 54=1", "35=AF 584=# 585=7", "35=x 320=# 559=0 55=AAA-USD",
	}
	extraFields = strings.Fields("43=Y 43=Y 97=Y 97=Y 122=@ 60=@ 52=@ 126=@ 62=@ 11=#:AAA-USD:bid 41=#:AAA-USD:offer 37=1 48=AAA-USD 55=ZZZ 55= 54=2 54=9 " +
		"40=1 59=2 59=6 59=7 152=0 38=0 38=-1 38=9223372036854775807 44=1e9 1=x 1=0 15=EUR 18=6 299=2 530=7 110=1 11=\xff")
)

func drawDamagedRequest(random *rand.Rand) fixsession.Message {
	const idCount, maxRemovedCount, maxAddedCount = 3, 2, 3
	fields := strings.Fields(requestTemplates[random.IntN(len(requestTemplates))])
	for range max(0, random.IntN(2*maxRemovedCount)-1) {
		index := 1 + random.IntN(len(fields)-1)
		fields = slices.Delete(fields, index, index+1)
	}
	for range random.IntN(maxAddedCount + 1) {
		fields = append(fields, extraFields[random.IntN(len(extraFields))])
	}
	offsets := []time.Duration{0, 0, -time.Second, -time.Hour, time.Hour}
	for index, field := range fields {
		sentTime := fixsession.FormatTime(time.Now().Add(offsets[random.IntN(len(offsets))]))
		fields[index] = strings.NewReplacer("#", fmt.Sprint(random.IntN(idCount)), "@", sentTime).Replace(field)
	}
	return parseRequest(strings.Join(fields, " "))
}

// checkDamagedRequests requires that the bridge survives each message, sends only valid reports, and resolves every request.
func checkDamagedRequests(t *testing.T, m *model, random *rand.Rand) {
	const stepCount = 400
	offer := client.Order{Account: counterpartyAccount, Side: client.Sell, TimeInForce: client.GoodTillCancelled, Price: 100, Quantity: 1000}
	require.NoError(t, m.other.Enqueue(counterparty, 0, client.NewPlaceOrder(offer)))
	p := m.startListening(memoryfs.New())
	for range stepCount {
		switch choice := random.IntN(20); {
		case choice < 3:
			require.NoError(t, p.application.HandleInvalidMessage(drawDamagedRequest(random)))
		case choice < 19:
			message, sequence := drawDamagedRequest(random), p.application.GetNextTargetSequence()
			isConsumed := p.sendMessage(message) == nil
			require.Equal(t, isConsumed, p.application.GetNextTargetSequence() == sequence+1, "%v", message)
		default:
			time.Sleep(settlementTime)
			for _, message := range p.takeReports() {
				validateReport(t, message)
			}
			require.NoError(t, p.application.ConfirmMessages(p.application.GetNextSenderSequence()-1))
			require.NoError(t, p.application.ResetSequences())
		}
	}
	time.Sleep(settlementTime)
	require.Zero(t, readState(p.bridge.journal, func(s *state) int { return len(s.Requests) }))
}

func FuzzDamagedRequests(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) {
			checkDamagedRequests(t, newModel(t, protocoltest.NewGenesis(), seed), rand.New(rand.NewPCG(seed, 0)))
		})
	})
}
