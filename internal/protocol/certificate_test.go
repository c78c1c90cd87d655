package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestForgedResultCertificatesAreRejected(t *testing.T) {
	network, otherNetwork := protocoltest.NewFixtureNetwork(), protocoltest.NewNetwork(protocoltest.NewGenesis())
	header := protocol.ResultHeader{Batch: 4, SliceRoot: protocol.Hash{1}}
	cutHeader := protocol.CutHeader{Batch: 4, Root: header.SliceRoot}
	for name, test := range map[string]struct {
		forge    func(*protocol.ResultCertificate)
		expected string
	}{
		"four signatures": {func(c *protocol.ResultCertificate) { c.Signatures = c.Signatures[:4] }, "signature count is 4"},
		"five signatures from two signers": {func(c *protocol.ResultCertificate) {
			c.Signatures[2], c.Signatures[3], c.Signatures[4] = c.Signatures[1], c.Signatures[1], c.Signatures[1]
		}, "signer 1 follows signer 1"},
		"signer out of range": {func(c *protocol.ResultCertificate) { c.Signatures[4].Signer = 7 }, "signer is 7"},
		"changed batch":       {func(c *protocol.ResultCertificate) { c.Header.Batch++ }, "invalid for batch 5"},
		"cut signatures": {func(c *protocol.ResultCertificate) {
			c.Signatures = protocoltest.SignQuorum(network, 4, cutHeader.Digest(network))
		}, "invalid for batch 4"},
		"another network": {func(c *protocol.ResultCertificate) {
			c.Signatures = protocoltest.SignQuorum(otherNetwork, 4, header.Digest(otherNetwork))
		}, "invalid for batch 4"},
	} {
		certificate := protocol.ResultCertificate{Header: header, Signatures: protocoltest.SignQuorum(network, 4, header.Digest(network))}
		require.NoError(t, certificate.Verify(network))
		test.forge(&certificate)
		require.ErrorContains(t, certificate.Verify(network), test.expected, name)
	}
}
