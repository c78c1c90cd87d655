package wspool

import (
	"fmt"
	"sync"
	"testing"
)

// echoReceiver returns each message to its sender.
type echoReceiver struct{ connection *Connection }

func (echoReceiver) ReserveBytes(int) error { return nil }
func (echoReceiver) HandleClose(error)      {}

func (r echoReceiver) HandleMessage(message []byte) bool {
	r.connection.Send(append([]byte(nil), message...))
	return false
}

// countingReceiver marks one task of replies as done for each message.
type countingReceiver struct {
	echoReceiver
	replies *sync.WaitGroup
}

func (r countingReceiver) HandleMessage([]byte) bool {
	r.replies.Done()
	return false
}

// BenchmarkEcho sends 300 bytes each way on every connection. With -cpu 1, the time per message is
// the CPU time of both ends.
func BenchmarkEcho(b *testing.B) {
	for _, connectionCount := range []int{1, 50, 9000} {
		b.Run(fmt.Sprint(connectionCount), func(b *testing.B) {
			server, clients := startServer(b, serverKind{isEncrypted: true}, Config{}), New(Config{MaxMessageBytes: testMaxMessageBytes})
			var connections []*Connection
			var replies sync.WaitGroup
			for range connectionCount {
				dialed, accepted := server.connectPool(clients)
				accepted.Start(echoReceiver{accepted})
				dialed.Start(countingReceiver{replies: &replies})
				connections = append(connections, dialed)
			}
			message := generateBytes(300)
			for b.Loop() {
				replies.Add(connectionCount)
				for _, connection := range connections {
					connection.Send(message)
				}
				replies.Wait()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(2*b.N*connectionCount), "us/message")
		})
	}
}
