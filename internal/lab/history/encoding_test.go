package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

var sampleSegment = &Segment{
	Envelopes: []Envelope{{
		Connection: 1, Trader: 2, Key: protocol.PublicKey{3}, ID: protocol.Hash{4}, Nonce: 5, ExpiryBatch: 6, SizeClass: 7, ClientID: 16,
		CancelOnly: true, Behavior: BehaviorBadReveal, Body: []byte{8},
		Verdict:     protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: 9},
		Disposition: DispositionRefused, Status: protocol.OutcomeMalformed, Batch: 10,
		Results: []protocol.ResultCode{protocol.ResultSelfTrade}, RefusalCode: "overloaded",
		IntendedAt: []time.Duration{11, time.Hour}, SealedAt: 12, AcknowledgedAt: 13, RevealedAt: 14, FinishedAt: 15,
	}, {Body: []byte{1}}},
	Settlements: []Settlement{{
		Connection: 1, Batch: 2, TimeMS: 3, ReceivedAt: -4,
		Sections: []protocol.Section{{Kind: protocol.SectionTrader, ID: 5, Records: []byte{6}}},
	}},
	Reads: []Read{{
		Connection: 1, Accounts: []protocol.AccountID{2, 3}, MinBatch: 4, Batch: 5,
		Balances: []Balance{{Account: 2, Asset: 6, Amount: -7}}, SentAt: 8, ReceivedAt: 9,
	}},
	MarketBatches: []MarketBatch{{
		Connection: 1, AfterBatch: 2, Batch: 3, TimeMS: 4, ReceivedAt: -5, Delay: 6, IsMeasured: true,
		Markets: []MarketUpdate{
			{Instrument: 7, DataDigest: 8, Data: []byte{9}, HasBand: true, BandReference: 10, ReopeningTimeMS: 11, Halted: true},
			{Data: []byte{12}, HasHalted: true, SettingsChanged: true},
		},
	}},
	FailedReads: []time.Duration{17},
}

func encodeSegment(segment *Segment) (buffer []byte) {
	for _, envelope := range segment.Envelopes {
		buffer = envelope.Append(buffer)
	}
	for _, settlement := range segment.Settlements {
		buffer = settlement.Append(buffer)
	}
	for _, read := range segment.Reads {
		buffer = read.Append(buffer)
	}
	for _, message := range segment.MarketBatches {
		buffer = message.Append(buffer)
	}
	for _, dueAt := range segment.FailedReads {
		buffer = AppendFailedRead(buffer, dueAt)
	}
	return buffer
}

func TestEveryFieldSurvivesEncoding(t *testing.T) {
	decoded, err := DecodeSegment(encodeSegment(sampleSegment))
	require.NoError(t, err)
	require.Equal(t, sampleSegment, decoded)
}

func TestTruncatedSegmentIsAnError(t *testing.T) {
	encoded := encodeSegment(sampleSegment)
	_, err := DecodeSegment(encoded[:len(encoded)-1])
	require.ErrorContains(t, err, "decode history segment")
}

func FuzzDecodeSegment(f *testing.F) {
	f.Add(encodeSegment(sampleSegment))
	f.Fuzz(func(t *testing.T, data []byte) {
		if segment, err := DecodeSegment(data); err == nil {
			decoded, err := DecodeSegment(encodeSegment(segment))
			require.NoError(t, err)
			require.Equal(t, segment, decoded)
		}
	})
}
