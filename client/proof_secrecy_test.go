package client_test

import (
	"bytes"
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
)

// Under rules 2 the only trader of a batch can derive its salts, which shows that the test can detect that.
func TestOnlyTraderOfBatchCannotDeriveProofSalts(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	for name, test := range map[string]struct {
		rules       protocol.RulesVersion
		mode        protocol.RevealMode
		isDerivable bool
	}{
		"rules 2": {protocol.Rules2, protocol.RevealEscrow, true},
		"escrow":  {protocol.Rules3, protocol.RevealEscrow, false},
		"trader":  {protocol.Rules3, protocol.RevealTrader, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, executable, func(parameters *protocol.Parameters) {
				parameters.RulesVersion, parameters.RevealMode = test.rules, test.mode
			})
			sdk := c.dialTraders(t, 1)
			submission, err := sdk.Submit(1, client.NewTransfer(getFirstAccount(1), getFirstAccount(2), 0, 5))
			require.NoError(t, err)
			acknowledgment, err := submission.WaitAcknowledged(c.ctx)
			require.NoError(t, err)
			result, err := submission.WaitSettled(c.ctx)
			require.NoError(t, err)
			proof, err := sdk.ProveRecords(c.ctx, 1, result.Batch, func(*client.Record) bool { return true })
			require.NoError(t, err)

			network := c.Network()
			known := append(acknowledgment.EnvelopeID[:], protocol.ProvableSliceVersion)
			shard := protocol.ShardOf(protocol.TraderID(1), network.Parameters.ShardCount)
			require.Equal(t, test.isDerivable, containsSalt(t, proof.Encoded, network.Digest(protocol.DomainInput, known), shard))
			var unsetSecret protocol.Hash
			require.False(t, containsSalt(t, proof.Encoded, network.Digest(protocol.DomainInput, known, unsetSecret[:]), shard))
		})
	}
}

// containsSalt reports whether proof holds the salt that secret gives to some section of shard.
func containsSalt(t *testing.T, proof []byte, secret protocol.Hash, shard int) bool {
	const maxSectionCount = 16
	saltKey := sha256.Sum256(binary.BigEndian.AppendUint16(secret[:], uint16(shard)))
	cipher, err := aes.NewCipher(saltKey[:protocol.SaltBytes])
	require.NoError(t, err)
	for index := range byte(maxSectionCount) {
		salt := []byte{protocol.SaltBytes - 1: index}
		cipher.Encrypt(salt, salt)
		if bytes.Contains(proof, salt) {
			return true
		}
	}
	return false
}
