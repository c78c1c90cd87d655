package disruptive

import (
	"context"
	"fmt"
	"net/http"

	"github.com/coder/websocket"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/platform/pinnedtls"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// socket is a connection without an SDK, which would read every frame.
type socket struct{ *websocket.Conn }

// runSocket calls run with a new connection to the client's gateway.
func (c *Client) runSocket(ctx context.Context, run func(*socket) error) error {
	gateway := c.Network.Gateways[c.Gateway]
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: pinnedtls.NewClientConfig(gateway.Key)}}
	defer httpClient.CloseIdleConnections()
	connection, _, err := websocket.Dial(ctx, "wss://"+gateway.ClientAddress+kiwarav1.Path, &websocket.DialOptions{HTTPClient: httpClient})
	if err != nil {
		return err
	}
	defer func() { _ = connection.CloseNow() }() // The gateway may have closed it first.
	connection.SetReadLimit(kiwarav1.MaxServerFrameBytes)
	c.dialCount.Add(1)
	return run(&socket{connection})
}

func (s *socket) sendMessages(ctx context.Context, messages ...*kiwarav1.ClientMessage) error {
	frame, err := (&kiwarav1.ClientFrame{Messages: messages}).MarshalVT()
	if err != nil {
		return err
	}
	return s.Write(ctx, websocket.MessageBinary, frame)
}

// readMessage returns the first message of the next frame.
func (s *socket) readMessage(ctx context.Context) (*kiwarav1.ServerMessage, error) {
	_, data, err := s.Read(ctx)
	if err != nil {
		return nil, err
	}
	var frame kiwarav1.ServerFrame
	if err := frame.UnmarshalVT(data); err != nil || len(frame.Messages) == 0 {
		return nil, fmt.Errorf("a frame of %d bytes has no valid message", len(data))
	}
	return frame.Messages[0], nil
}

func (s *socket) authenticate(ctx context.Context, c *Client) error {
	hello, err := s.readMessage(ctx)
	if err != nil {
		return err
	}
	key := workload.DeriveTraderKey(c.Trader)
	publicKey := key.PublicKey()
	signature := key.Sign(protocol.AuthenticationDigest(c.Network, c.Network.Gateways[c.Gateway].Key, [32]byte(hello.GetHello().GetChallenge()), c.Trader, publicKey))
	request := &kiwarav1.Authenticate{Credentials: []*kiwarav1.Credential{{Trader: uint32(c.Trader), Key: publicKey[:], Signature: signature[:]}}}
	if err := s.sendMessages(ctx, &kiwarav1.ClientMessage{RequestId: 1, Body: &kiwarav1.ClientMessage_Authenticate{Authenticate: request}}); err != nil {
		return err
	}
	reply, err := s.readMessage(ctx)
	if failures := reply.GetAuthenticated().GetFailures(); len(failures) > 0 {
		return fmt.Errorf("authenticate trader %d: %s", c.Trader, failures[0].Error.GetMessage())
	}
	return err
}

func (s *socket) subscribe(ctx context.Context, streams ...*kiwarav1.Subscribe) error {
	messages := make([]*kiwarav1.ClientMessage, len(streams))
	for i, stream := range streams {
		messages[i] = &kiwarav1.ClientMessage{RequestId: uint64(i + 1), Body: &kiwarav1.ClientMessage_Subscribe{Subscribe: stream}}
	}
	return s.sendMessages(ctx, messages...)
}
