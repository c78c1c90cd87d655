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
	maxNumberBytes = len("2147483647" + delimiter)
	checkSumBytes  = len("10=000" + delimiter)
)

var (
	prefixPattern = regexp.MustCompile(`^8=FIX[^\x01]*\x019=([0-9]+)\x01`)

	// No error quotes a message, which may hold a password or an order that is not yet sealed.
	errGarbled  = errors.New("the message is garbled: expected tag=value fields that start with 8, 9 and 35, and a correct BodyLength (9) and CheckSum (10)")
	errTooLarge = fmt.Errorf("BodyLength (9) exceeds %d bytes", maxBodyBytes)
)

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
	if data[bodyEnd-1] != delimiter[0] || !bytes.Equal(data[bodyEnd:end], appendCheckSum(make([]byte, 0, checkSumBytes), data[:bodyEnd])) {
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

// appendCheckSum appends the field that follows data.
func appendCheckSum(buffer, data []byte) []byte {
	var sum byte
	for _, value := range data {
		sum += value
	}
	return append(append(buffer, "10="...), '0'+sum/100, '0'+sum/10%10, '0'+sum%10, delimiter[0])
}

// parseMessage parses a token of newFrameScanner.
func parseMessage(frame []byte) (Message, error) {
	m := make(Message, 0, bytes.Count(frame, []byte(delimiter)))
	for rest := string(frame[:max(0, len(frame)-checkSumBytes)]); rest != ""; {
		name, tail, _ := strings.Cut(rest, "=")
		number, err := strconv.Atoi(name)
		valueBytes := strings.Index(tail, delimiter)
		if lengthTag, isData := dataLengthTags[quickfix.Tag(number)]; isData && m[len(m)-1].Tag == lengthTag {
			valueBytes = parseNumber(m[len(m)-1].Value)
		}
		if err != nil || valueBytes < 0 || valueBytes >= len(tail) || tail[valueBytes] != delimiter[0] {
			return nil, errGarbled
		}
		m, rest = append(m, Field{quickfix.Tag(number), tail[:valueBytes]}), tail[valueBytes+1:]
	}
	if len(m) < 3 || m[2].Tag != tag.MsgType {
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

// Encode returns the frame of m, which starts with MsgType and has the header fields before the others.
// A delimiter in a value, such as a gateway's error text, becomes a space. No outgoing message has a data field.
func (m Message) Encode() []byte {
	const prefix = "8=" + quickfix.BeginStringFIX44 + delimiter + "9="
	bodyBytes := 0
	for _, f := range m {
		bodyBytes += len(formatTag(f.Tag)) + len(f.Value) + len(delimiter)
	}
	frame := append(make([]byte, 0, len(prefix)+maxNumberBytes+bodyBytes+checkSumBytes), prefix...)
	frame = append(strconv.AppendInt(frame, int64(bodyBytes), 10), delimiter...)
	for _, f := range m {
		frame = append(frame, formatTag(f.Tag)...)
		for index := range len(f.Value) {
			character := f.Value[index]
			if character == delimiter[0] {
				character = ' '
			}
			frame = append(frame, character)
		}
		frame = append(frame, delimiter...)
	}
	return appendCheckSum(frame, frame)
}

// standardTagTexts holds the results of formatTag.
var standardTagTexts = func() (texts [lastStandardTag + 1]string) {
	for number := range texts {
		texts[number] = strconv.Itoa(number) + "="
	}
	return texts
}()

// formatTag returns the bytes before a field's value.
func formatTag(fieldTag quickfix.Tag) string {
	if fieldTag >= 0 && fieldTag <= lastStandardTag {
		return standardTagTexts[fieldTag]
	}
	return strconv.Itoa(int(fieldTag)) + "="
}

// encodeDuplicate encodes a sent message for a resend.
func (m Message) encodeDuplicate(now time.Time) []byte {
	var duplicate Message
	for _, f := range m[2:] {
		if f.Tag == tag.SendingTime {
			duplicate = append(duplicate, Field{tag.PossDupFlag, "Y"}, Field{tag.SendingTime, FormatTime(now)})
			f.Tag = tag.OrigSendingTime
		}
		duplicate = append(duplicate, f)
	}
	return duplicate.Encode()
}
