package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
)

func encodeSampleMessages() [][]byte {
	vote, certificate := newVote(0, Finalize, firstBlock.BlockID), newCertificate(Nullify, firstView)
	var encoded [][]byte
	for _, message := range []Message{
		firstBlock, vote, certificate,
		&certificateRequest{finalizedView: 1, aboveView: 2, lastView: 300},
		&blockRequest{target: firstBlock.BlockID, aboveHeight: 4},
		&blockResponse{target: firstBlock.BlockID, prunedHeight: 5, blocks: []*Block{firstBlock}},
		&recoveryRequest{nonce: 6},
		&RecoveryResponse{Votes: []*Vote{vote}, Certificates: []*Certificate{certificate}},
		&logStateRecord{state: logUntrusted},
	} {
		encoded = append(encoded, EncodeMessage(message))
	}
	return encoded
}

func encodeSampleEvidence() []byte {
	evidence := Evidence{*newVote(1, Notarize, firstBlock.BlockID), *newVote(1, Notarize, rivalBlock.BlockID)}
	data, _ := evidence.AppendBinary(nil)
	return data
}

func TestFormatsMatchFixtures(t *testing.T) {
	fixture.CheckBytes(t, "messages", slices.Concat(encodeSampleMessages()...))
	fixture.CheckBytes(t, "evidence", encodeSampleEvidence())
}

// FuzzDecodeMessage checks that encodings are canonical, and that no message or
// log record makes a Machine panic.
func FuzzDecodeMessage(f *testing.F) {
	for _, data := range encodeSampleMessages() {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := DecodeMessage(testNetworkID, data)
		if err != nil {
			return
		}
		require.Equal(t, data, EncodeMessage(message))
		s := newScript(t)
		_ = s.machine.HandleMessage(1, data)
		s.machine.Step(s.now)
		if restored, err := New(newTestConfig(0), s, BlockID{}, 0, LogCopy{data}); err == nil {
			restored.Step(0)
		}
	})
}

func FuzzDecodeEvidence(f *testing.F) {
	f.Add(encodeSampleEvidence())
	f.Fuzz(func(t *testing.T, data []byte) {
		if evidence, err := DecodeEvidence(data); err == nil {
			encoded, _ := evidence.AppendBinary(nil)
			require.Equal(t, data, encoded)
		}
	})
}
