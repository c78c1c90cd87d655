package fixtest

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// Logon is a valid logon for a bridge of StartBridge.
	Logon           = "35=A 98=0 108=30 554=" + Password
	rawTimeout      = time.Minute
	readBufferBytes = 64 << 10
)

// RawInitiator exchanges FIX messages without a session engine, so it can also send invalid ones.
type RawInitiator struct {
	net.Conn
	// NextSequence is the MsgSeqNum of the next message that specifies none.
	NextSequence int

	t      testing.TB
	compID string
	reader *bufio.Reader
}

// NewRawInitiator starts at sequence number 1, and closes connection when t ends.
func NewRawInitiator(t testing.TB, connection net.Conn, compID string) *RawInitiator {
	t.Cleanup(func() { connection.Close() })
	return &RawInitiator{Conn: connection, NextSequence: 1, t: t, compID: compID, reader: bufio.NewReaderSize(connection, readBufferBytes)}
}

// ConnectRaw waits until the bridge listens. It does not log on.
func (b *Bridge) ConnectRaw() *RawInitiator {
	var connection net.Conn
	require.Eventually(b.t, func() bool {
		connection, _ = net.Dial("tcp", b.Address.String())
		return connection != nil
	}, rawTimeout, 10*time.Millisecond)
	return NewRawInitiator(b.t, connection, b.compID)
}

// EncodeMessage encodes fields such as "35=0 34=7", and inserts after the first the header fields that text lacks.
// The value "absent" omits a field.
func (r *RawInitiator) EncodeMessage(text string) string {
	fields := strings.Fields(text)
	if !strings.Contains(text, " 34=") {
		fields = slices.Insert(fields, 1, fmt.Sprint("34=", r.NextSequence))
		r.NextSequence++
	}
	for _, field := range []string{"49=" + r.compID, "56=KIWARA", "52=" + time.Now().UTC().Format("20060102-15:04:05.000")} {
		if !strings.Contains(text, " "+field[:3]) {
			fields = slices.Insert(fields, 1, field)
		}
	}
	fields = slices.DeleteFunc(fields, func(field string) bool { return strings.HasSuffix(field, "=absent") })
	return FrameBody("FIX.4.4", strings.Join(fields, "\x01")+"\x01")
}

// FrameBody adds BeginString, BodyLength and CheckSum.
func FrameBody(beginString, body string) string {
	framed, sum := fmt.Sprintf("8=%s\x019=%d\x01%s", beginString, len(body), body), 0
	for _, value := range []byte(framed) {
		sum += int(value)
	}
	return fmt.Sprintf("%s10=%03d\x01", framed, sum%256)
}

// SendBytes writes data as it is.
func (r *RawInitiator) SendBytes(data string) {
	r.t.Helper()
	_, err := r.Write([]byte(data))
	require.NoError(r.t, err)
}

// SendMessage sends the result of EncodeMessage.
func (r *RawInitiator) SendMessage(text string) {
	r.t.Helper()
	r.SendBytes(r.EncodeMessage(text))
}

// ReceiveMessage returns the next message by tag, after validating it.
func (r *RawInitiator) ReceiveMessage() map[int]string {
	r.t.Helper()
	require.NoError(r.t, r.SetReadDeadline(time.Now().Add(rawTimeout)))
	encoded, err := r.ReadFrame()
	require.NoError(r.t, err)
	values, fields := map[int]string{}, strings.Split(strings.TrimSuffix(encoded, "\x01"), "\x01")
	for _, field := range fields {
		number, value := splitField(field)
		values[number] = value
	}
	require.Equal(r.t, FrameBody("FIX.4.4", strings.Join(fields[2:len(fields)-1], "\x01")+"\x01"), encoded)
	ValidateMessage(r.t, []byte(encoded))
	return values
}

// ReadFrame returns the input up to the next CheckSum, without validating it.
func (r *RawInitiator) ReadFrame() (string, error) {
	const usualFrameBytes = 512
	for frame := make([]byte, 0, usualFrameBytes); ; {
		field, err := r.reader.ReadSlice('\x01')
		frame = append(frame, field...)
		if err != nil || bytes.HasPrefix(field, []byte("10=")) {
			return string(frame), err
		}
	}
}

func splitField(field string) (number int, value string) {
	name, value, _ := strings.Cut(field, "=")
	number, _ = strconv.Atoi(name)
	return number, value
}

// ExpectDisconnect checks that the acceptor closes the connection without another message.
func (r *RawInitiator) ExpectDisconnect() {
	r.t.Helper()
	_ = r.SetReadDeadline(time.Now().Add(rawTimeout)) // A closed pipe refuses a deadline.
	data, err := r.reader.ReadString(0)
	require.Empty(r.t, data)
	require.NotErrorIs(r.t, err, os.ErrDeadlineExceeded)
	r.Close()
}

// RunScript runs steps that are separated by semicolons. "> fields" sends a message, "< fields" expects them in the
// next message, where an empty value means absent, and "EOF" expects a disconnect.
func (r *RawInitiator) RunScript(script string) {
	r.t.Helper()
	for step := range strings.SplitSeq(script, ";") {
		switch operation, text, _ := strings.Cut(strings.TrimSpace(step), " "); operation {
		case ">":
			r.SendMessage(text)
		case "<":
			received := r.ReceiveMessage()
			for field := range strings.FieldsSeq(text) {
				number, value := splitField(field)
				require.Equal(r.t, value, received[number], "expected %s, received %v", text, received)
			}
		default:
			require.Equal(r.t, "EOF", operation)
			r.ExpectDisconnect()
		}
	}
}
