package fixsession

import (
	"slices"
	"strings"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
)

const usualFieldCount = 32

// Field is one tag and its value.
type Field struct {
	Tag   quickfix.Tag
	Value string
}

// Message holds the fields before CheckSum (10), in their order on the wire. An incoming one starts with the tags 8, 9
// and 35, and an outgoing one with 35.
type Message []Field

// NewMessage builds an outgoing message from the fields that have a value.
func NewMessage(messageType enum.MsgType, fields ...Field) Message {
	m := append(make(Message, 0, usualFieldCount), Field{tag.MsgType, string(messageType)})
	for _, f := range fields {
		m.AddField(f.Tag, f.Value)
	}
	return m
}

// AddField appends a field, unless value is empty.
func (m *Message) AddField(fieldTag quickfix.Tag, value string) {
	if value != "" {
		*m = append(*m, Field{fieldTag, value})
	}
}

// GetValue returns the first value of fieldTag, or "" if it is absent.
func (m Message) GetValue(fieldTag quickfix.Tag) string {
	for _, f := range m {
		if f.Tag == fieldTag {
			return f.Value
		}
	}
	return ""
}

// GetType returns MsgType (35).
func (m Message) GetType() enum.MsgType { return enum.MsgType(m.GetValue(tag.MsgType)) }

// HasFlag reports whether a boolean field is Y.
func (m Message) HasFlag(fieldTag quickfix.Tag) bool { return m.GetValue(fieldTag) == "Y" }

// getNumber returns -1 if the field is absent or invalid.
func (m Message) getNumber(fieldTag quickfix.Tag) int { return parseNumber(m.GetValue(fieldTag)) }

// GetTime parses a UTC timestamp.
func (m Message) GetTime(fieldTag quickfix.Tag) (value time.Time, isValid bool) {
	text := m.GetValue(fieldTag)
	if text == "" {
		return time.Time{}, false
	}
	var timestamp quickfix.FIXUTCTimestamp
	err := timestamp.Read([]byte(text))
	return timestamp.Time, err == nil
}

// FormatTime returns a UTC timestamp with milliseconds.
func FormatTime(value time.Time) string { return value.UTC().Format("20060102-15:04:05.000") }

// SplitGroup returns the instances of a repeating group that start with firstTag. Each extends to the next instance.
func (m Message) SplitGroup(firstTag quickfix.Tag) (instances []Message) {
	for end := len(m); ; {
		start := end - 1
		for start >= 0 && m[start].Tag != firstTag {
			start--
		}
		if start < 0 {
			slices.Reverse(instances)
			return instances
		}
		instances, end = append(instances, m[start:end]), start
	}
}

// GetReplyRoute returns the header fields that address a reply to the party within the firm that sent m.
func (m Message) GetReplyRoute() (route []Field) {
	for _, f := range m {
		if !f.Tag.IsHeader() {
			break
		}
		if replyTag, isRoute := replyRouteTags[f.Tag]; isRoute && f.Value != "" {
			route = append(route, Field{replyTag, strings.Clone(f.Value)})
		}
	}
	return route
}
