package gatewaytest

import (
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// DeriveTraderKey returns the genesis key of trader.
func DeriveTraderKey(trader protocol.TraderID) *signature.PrivateKey {
	return protocoltest.DeriveKey("trader", int(trader))
}

// NewAuthenticate returns the message in which key answers hello as trader.
func (c *Cluster) NewAuthenticate(hello *kiwarav1.Hello, trader protocol.TraderID, key *signature.PrivateKey) *kiwarav1.ClientMessage {
	publicKey, gatewayKey := key.PublicKey(), c.Network.Gateways[hello.Gateway].Key
	signed := key.Sign(protocol.AuthenticationDigest(c.Network, gatewayKey, protocol.Challenge(hello.Challenge), trader, publicKey))
	return &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_Authenticate{Authenticate: &kiwarav1.Authenticate{
		Credentials: []*kiwarav1.Credential{{Trader: uint32(trader), Key: publicKey[:], Signature: signed[:]}},
	}}}
}

// EncodeFrame returns the ClientFrame of messages.
func (c *Cluster) EncodeFrame(messages ...*kiwarav1.ClientMessage) []byte {
	encoded, err := (&kiwarav1.ClientFrame{Messages: messages}).MarshalVT()
	require.NoError(c.t, err)
	return encoded
}

// DecodeFrame returns the messages of a ServerFrame.
func (c *Cluster) DecodeFrame(encoded []byte) []*kiwarav1.ServerMessage {
	var frame kiwarav1.ServerFrame
	require.NoError(c.t, frame.UnmarshalVT(encoded))
	return frame.Messages
}
