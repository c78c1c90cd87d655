package server

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/handshake"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// publicQueries maps each URL path to its field of ClientMessage.
var publicQueries = map[string]protoreflect.Name{
	"/v1/catalog": "get_catalog", "/v1/market": "get_market", "/v1/depth": "get_depth", "/v1/trades": "get_trades",
	"/v1/batch": "find_batch", "/v1/status": "get_network_status",
}

var httpStatuses = map[kiwarav1.ErrorCode]int{
	kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT: http.StatusBadRequest,
	kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND:        http.StatusNotFound,
	kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST:       http.StatusGone,
	kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED:       http.StatusTooManyRequests,
	kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE:      http.StatusServiceUnavailable,
}

// RegisterPublicQueries serves the queries that need no authentication as JSON. Each request is
// an anonymous session with one query, so it shares the limits of anonymous WebSockets.
func (h *Handler) RegisterPublicQueries(mux *http.ServeMux) {
	for path, field := range publicQueries {
		mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, request *http.Request) {
			connection := &httpConnection{handler: h, source: h.httpSources.addConnection(handshake.ParseSource(request.RemoteAddr)), frames: make(chan []byte, 8)}
			defer h.httpSources.removeConnection(connection.source)
			var reply proto.Message
			if query, err := parseQuery(field, request.URL.RawQuery); err != nil {
				reply = session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
			} else {
				reply = h.runQuery(request, connection, query)
			}
			connection.writeReply(writer, reply, h.limits.frameTimeout)
		})
	}
}

// parseQuery sets one field of the body for each URL parameter.
func parseQuery(bodyName protoreflect.Name, rawQuery string) (*kiwarav1.ClientMessage, error) {
	query := &kiwarav1.ClientMessage{RequestId: 1}
	body := query.ProtoReflect().Mutable(query.ProtoReflect().Descriptor().Fields().ByName(bodyName)).Message()
	parameters, err := url.ParseQuery(rawQuery)
	for name, values := range parameters {
		field := body.Descriptor().Fields().ByName(protoreflect.Name(name))
		if field == nil || len(values) > 1 {
			return nil, fmt.Errorf("parameter %.64q is repeated or is no field of %s", name, body.Descriptor().Name())
		}
		value, expected := parseField(field, values[0])
		if expected != "" {
			return nil, fmt.Errorf("%s is %.64q, expected %s", name, values[0], expected)
		}
		body.Set(field, value)
	}
	return query, err
}

// parseField returns a description of the expected text if text is invalid.
func parseField(field protoreflect.FieldDescriptor, text string) (value protoreflect.Value, expected string) {
	var err error
	var number uint64
	switch kind := field.Kind(); {
	case field.IsList():
		return value, "no such parameter in a URL"
	case kind == protoreflect.BoolKind:
		var isSet bool
		isSet, err = strconv.ParseBool(text)
		value, expected = protoreflect.ValueOfBool(isSet), "true or false"
	case kind == protoreflect.Uint32Kind:
		number, err = strconv.ParseUint(text, 10, 32)
		value, expected = protoreflect.ValueOfUint32(uint32(number)), "a decimal integer of 32 bits"
	case kind == protoreflect.Uint64Kind:
		number, err = strconv.ParseUint(text, 10, 64)
		value, expected = protoreflect.ValueOfUint64(number), "a decimal integer of 64 bits"
	default:
		return value, "no such parameter in a URL"
	}
	if err == nil {
		expected = ""
	}
	return value, expected
}

// runQuery returns the body of the reply to query.
func (h *Handler) runQuery(request *http.Request, connection *httpConnection, query *kiwarav1.ClientMessage) proto.Message {
	frame := gateway.DecodeFrame(h.network, session.EncodeMessage(&kiwarav1.ClientFrame{Messages: []*kiwarav1.ClientMessage{query}}))
	loopIndex := h.core.ChooseSessionLoop()
	var opened *gateway.Session
	h.shards[loopIndex].dispatch(func() {
		opened = h.core.OpenSessionOnLoop(loopIndex, connection)
		opened.ConvertsToJSON = true
		opened.SetSource(connection.source.source)
		opened.HandleFrame(frame, nil)
	})
	defer h.shards[loopIndex].dispatch(func() { opened.Close() })
	for timeout := time.After(h.limits.frameTimeout); ; {
		select {
		case encoded := <-connection.frames:
			if body := findReply(encoded); body != nil {
				return body
			}
		case <-timeout:
			return session.NewOverloadedError(time.Second, "the query was not answered within %s", h.limits.frameTimeout)
		case <-request.Context().Done():
			return session.NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the request was cancelled")
		}
	}
}

// findReply returns nil for a frame that holds only Hello or an announcement.
func findReply(encoded []byte) proto.Message {
	var frame kiwarav1.ServerFrame
	if err := frame.UnmarshalVT(encoded); err != nil {
		return session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INTERNAL, "%v", err)
	}
	for _, message := range frame.Messages {
		if reflected := message.ProtoReflect(); message.RequestId != 0 || message.GetError() != nil {
			return reflected.Get(reflected.WhichOneof(reflected.Descriptor().Oneofs().ByName("body"))).Message().Interface()
		}
	}
	return nil
}

// httpConnection implements session.Connection for one request.
type httpConnection struct {
	handler *Handler
	source  *sourceOutput
	frames  chan []byte
}

func (c *httpConnection) Send(frame []byte) {
	select {
	case c.frames <- frame:
	default: // The request has stopped reading, or will time out.
	}
}

func (c *httpConnection) IsWritable() bool {
	return c.source.unreadBytes.Load() <= c.handler.httpSources.getSourceLimit(c.handler.limits.jsonBytes, c.handler.unreadJSONBytes.Load())
}

func (c *httpConnection) addUnreadBytes(delta int) {
	c.handler.unreadJSONBytes.Add(int64(delta))
	c.source.unreadBytes.Add(int64(delta))
}

func (*httpConnection) Flush(done func()) { done() }

func (*httpConnection) PollInput(done func()) { done() }

func (*httpConnection) Close() {}

func (c *httpConnection) writeReply(writer http.ResponseWriter, reply proto.Message, timeout time.Duration) {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(reply)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	c.addUnreadBytes(len(encoded))
	defer c.addUnreadBytes(-len(encoded))
	header := writer.Header()
	header.Set("Content-Type", "application/json")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	header.Set("Access-Control-Allow-Origin", "*")
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(timeout)) // It fails only on a closed connection.
	if failure, isFailure := reply.(*kiwarav1.Error); isFailure {
		writer.WriteHeader(cmp.Or(httpStatuses[failure.Code], http.StatusInternalServerError))
	}
	_, _ = writer.Write(append(encoded, '\n')) // An error means that the client has left.
}
