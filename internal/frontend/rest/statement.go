package rest

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/frontend/trading"
)

// maxBufferedBytes is the output after which a statement starts, so that an error can no longer change its status.
const maxBufferedBytes = 64 << 10

// connectionKey is the context key of a request's net.Conn.
type connectionKey struct{}

// statementWriter is safe for concurrent use.
type statementWriter struct {
	response http.ResponseWriter
	// socket is nil unless the connection uses TCP.
	socket *net.TCPConn

	mutex sync.Mutex
	// buffer lacks the last row's newline, so that a heartbeat extends a line and does not make an empty one.
	buffer              bytes.Buffer
	hasRows, hasStarted bool
}

// writeStatement applies the timeout to the selection of the range, and then to each page.
func writeStatement(ctx context.Context, c *call, request *trading.StatementRequest) error {
	statement, err := c.service.SelectStatement(ctx, request)
	if err != nil {
		return err
	}
	c.setBatchHeaders(statement.LastBatch, statement.GetNextBatch())
	c.response.Header().Set("Content-Type", string(formatLines))
	if c.request.Method == http.MethodHead {
		return nil
	}
	w := &statementWriter{response: c.response, socket: getSocket(c.request)}
	var heartbeats sync.WaitGroup
	done := make(chan struct{})
	heartbeats.Go(func() { w.sendHeartbeats(done) })
	err = c.service.VisitStatement(c.request.Context(), statement, c.timeout, w.writeRow)
	close(done)
	heartbeats.Wait()
	if err != nil && !w.hasStarted {
		return err
	}
	if w.hasRows {
		w.buffer.WriteByte('\n')
	}
	if err != nil || w.flushBuffer() != nil {
		if w.socket != nil {
			_ = w.socket.Close() // This precedes the close_notify of TLS, which would look like the end of the reply.
		}
		panic(http.ErrAbortHandler)
	}
	w.setResetsOnClose(false)
	return nil
}

func getSocket(request *http.Request) *net.TCPConn {
	connection := request.Context().Value(connectionKey{})
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	socket, _ := connection.(*net.TCPConn)
	return socket
}

// setResetsOnClose makes a failure or a kill of the bridge reset the connection. An HTTP/1.0 reply ends where its
// connection closes, so a proxy would otherwise pass a part of the statement on as the whole.
func (w *statementWriter) setResetsOnClose(resets bool) {
	lingerSeconds := -1
	if resets {
		lingerSeconds = 0
	}
	if w.socket != nil {
		_ = w.socket.SetLinger(lingerSeconds) // It fails only on a closed socket.
	}
}

func (w *statementWriter) writeRow(row trading.StatementRow) error {
	encoded, err := json.Marshal(row)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasRows {
		w.buffer.WriteByte('\n')
	}
	w.hasRows = true
	w.buffer.Write(encoded)
	if w.buffer.Len() <= maxBufferedBytes {
		return nil
	}
	return w.flushBuffer()
}

// sendHeartbeats writes a space at each interval, so that a proxy does not time out during a long scan with few rows.
func (w *statementWriter) sendHeartbeats(done <-chan struct{}) {
	for ticks := time.Tick(heartbeatInterval); ; {
		select {
		case <-done:
			return
		case <-ticks:
		}
		w.mutex.Lock()
		w.buffer.WriteByte(' ')
		_ = w.flushBuffer() // A failure cancels the request's context.
		w.mutex.Unlock()
	}
}

func (w *statementWriter) flushBuffer() error {
	if !w.hasStarted {
		w.hasStarted = true
		w.setResetsOnClose(true)
		disableProxyBuffering(w.response)
	}
	_, err := w.buffer.WriteTo(w.response)
	if err != nil {
		return err
	}
	return http.NewResponseController(w.response).Flush()
}
