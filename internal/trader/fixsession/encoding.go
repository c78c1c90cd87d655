package fixsession

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
)

const (
	delimiter    = "\x01"
	messageStart = "8=FIX"
	// maxBodyBytes bounds BodyLength (9) of an incoming message.
	maxBodyBytes = 16 << 10
	// maxPrefixBytes bounds the fields BeginString (8) and BodyLength (9) together.
	maxPrefixBytes = 64
	checkSumBytes  = len("10=000" + delimiter)
)

var (
	prefixPattern = regexp.MustCompile(`^8=FIX[^\x01]*\x019=([0-9]+)\x01`)

	// No error quotes a message, which may hold a password or an order that is not yet sealed.
	errGarbled  = errors.New("the message is garbled: expected tag=value fields that start with 8, 9 and 35, and a correct BodyLength (9) and CheckSum (10)")
	errTooLarge = fmt.Errorf("BodyLength (9) exceeds %d bytes", maxBodyBytes)
)

type field struct {
	tag   quickfix.Tag
	value string
}

// message holds the fields before CheckSum (10), in their order on the wire. The first three are 8, 9 and 35.
type message []field

// newFrameScanner yields each message whose BodyLength and CheckSum are correct, and an empty token for other input.
func newFrameScanner(reader io.Reader) *bufio.Scanner {
	scanner := bufio.NewScanner(reader)
	scanner.Split(splitFrame)
	return scanner
}

func splitFrame(data []byte, _ bool) (advance int, frame []byte, err error) {
	prefix := prefixPattern.FindSubmatch(data[:min(len(data), maxPrefixBytes)])
	if prefix == nil {
		hasStart := strings.HasPrefix(messageStart, string(data[:min(len(data), len(messageStart))]))
		if hasStart && len(data) < maxPrefixBytes && bytes.Count(data, []byte(delimiter)) < 2 {
			return 0, nil, nil
		}
		return findNextStart(data), []byte{}, nil
	}
	bodyBytes, err := strconv.Atoi(string(prefix[1]))
	if err != nil || bodyBytes > maxBodyBytes {
		return 0, nil, errTooLarge
	}
	bodyEnd := len(prefix[0]) + bodyBytes
	end := bodyEnd + checkSumBytes
	if len(data) < end {
		return 0, nil, nil
	}
	if string(data[bodyEnd-1:end]) != delimiter+formatCheckSum(data[:bodyEnd]) {
		return findNextStart(data), []byte{}, nil
	}
	return end, data[:end], nil
}

// findNextStart returns the first offset above 0 at which a message may start.
func findNextStart(data []byte) int {
	offset := 1
	for !strings.HasPrefix(messageStart, string(data[offset:min(len(data), offset+len(messageStart))])) {
		offset++
	}
	return offset
}

func formatCheckSum(data []byte) string {
	var sum byte
	for _, value := range data {
		sum += value
	}
	return fmt.Sprintf("10=%03d%s", sum, delimiter)
}

// parseMessage parses a token of newFrameScanner.
func parseMessage(frame []byte) (message, error) {
	var m message
	for rest := string(frame[:max(0, len(frame)-checkSumBytes)]); rest != ""; {
		name, tail, _ := strings.Cut(rest, "=")
		number, err := strconv.Atoi(name)
		valueBytes := strings.Index(tail, delimiter)
		if lengthTag, isData := dataLengthTags[quickfix.Tag(number)]; isData && m[len(m)-1].tag == lengthTag {
			valueBytes = parseNumber(m[len(m)-1].value)
		}
		if err != nil || valueBytes < 0 || valueBytes >= len(tail) || tail[valueBytes] != delimiter[0] {
			return nil, errGarbled
		}
		m, rest = append(m, field{quickfix.Tag(number), tail[:valueBytes]}), tail[valueBytes+1:]
	}
	if len(m) < 3 || m[2].tag != tag.MsgType {
		return nil, errGarbled
	}
	return m, nil
}

// parseNumber returns -1 unless text is a decimal number from 0 to 2^31-1.
func parseNumber(text string) int {
	number, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return -1
	}
	return int(number)
}

// getValue returns "" if the field is absent.
func (m message) getValue(fieldTag quickfix.Tag) string {
	for _, f := range m {
		if f.tag == fieldTag {
			return f.value
		}
	}
	return ""
}

func (m message) getType() enum.MsgType              { return enum.MsgType(m.getValue(tag.MsgType)) }
func (m message) hasFlag(fieldTag quickfix.Tag) bool { return m.getValue(fieldTag) == "Y" }

// getNumber returns -1 if the field is absent or invalid.
func (m message) getNumber(fieldTag quickfix.Tag) int { return parseNumber(m.getValue(fieldTag)) }

func (m message) getTime(fieldTag quickfix.Tag) (value time.Time, isValid bool) {
	var timestamp quickfix.FIXUTCTimestamp
	err := timestamp.Read([]byte(m.getValue(fieldTag)))
	return timestamp.Time, err == nil
}

// buildRequest converts m for the application. A member of a repeating group keeps its last value.
func (m message) buildRequest() *quickfix.Message {
	request := quickfix.NewMessage()
	for _, f := range m {
		if f.tag.IsHeader() {
			request.Header.SetString(f.tag, f.value)
		} else if !f.tag.IsTrailer() {
			request.Body.SetString(f.tag, f.value)
		}
	}
	return request
}

// encodeDuplicate encodes a sent message for a resend. The body keeps its order, and so its repeating groups.
func (m message) encodeDuplicate(now time.Time) []byte {
	var body []byte
	for _, f := range m[2:] {
		if f.tag == tag.SendingTime {
			body = fmt.Appendf(body, "43=Y\x0152=%s\x01", quickfix.FIXUTCTimestamp{Time: now}.Write())
			f.tag = tag.OrigSendingTime
		}
		body = fmt.Appendf(body, "%d=%s\x01", f.tag, f.value)
	}
	encoded := fmt.Appendf(nil, "8=%s\x019=%d\x01%s", quickfix.BeginStringFIX44, len(body), body)
	return append(encoded, formatCheckSum(encoded)...)
}

// newMessage builds an outgoing message from the fields of body that have a value.
func newMessage(messageType enum.MsgType, body ...field) *quickfix.Message {
	built := quickfix.NewMessage()
	built.Header.SetString(tag.MsgType, string(messageType))
	for _, f := range body {
		if f.value != "" {
			built.Body.SetString(f.tag, f.value)
		}
	}
	return built
}
