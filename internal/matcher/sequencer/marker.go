package sequencer

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const payloadVersion = 1

// MaxPayloadBytes bounds an encoded list of markers.
const MaxPayloadBytes = 1 << 20

// Marker is exactly a quorum of reports for one MarkerID, in increasing signer order.
type Marker []*Report

// ID returns the cut or close that m is for.
func (m Marker) ID() MarkerID { return m[0].MarkerID }

// EncodePayload encodes the longest prefix of markers that fits in
// MaxPayloadBytes. The first marker always fits.
func EncodePayload(markers []Marker) []byte {
	payload := []byte{payloadVersion}
	for _, marker := range markers {
		previousLength := len(payload)
		for _, report := range marker {
			payload = codec.AppendBytes(payload, report.Encoded)
		}
		if len(payload) > MaxPayloadBytes {
			return payload[:previousLength]
		}
	}
	return payload
}

// DecodePayload decodes and retains a consensus payload, which may be empty.
// Only its first marker may be a cut. It verifies no signature.
func DecodePayload(network *protocol.Network, payload []byte) ([]Marker, error) {
	if len(payload) == 0 {
		return nil, nil
	}
	decoder := codec.NewDecoder(payload)
	decoder.Version(payloadVersion)
	var markers []Marker
	for len(markers) == 0 || decoder.Remaining() > 0 {
		marker, err := readMarker(network, decoder)
		if err != nil {
			return nil, fmt.Errorf("decode marker %d: %w", len(markers), err)
		}
		if len(markers) > 0 && marker.ID().Phase == PhaseCut {
			return nil, fmt.Errorf("marker %d is %s, expected a close", len(markers), marker.ID())
		}
		markers = append(markers, marker)
	}
	return markers, nil
}

func readMarker(network *protocol.Network, decoder *codec.Decoder) (Marker, error) {
	marker := make(Marker, network.Quorum())
	for i := range marker {
		encoded := decoder.Bytes(MaxPayloadBytes)
		if err := decoder.Err(); err != nil {
			return nil, err
		}
		report, err := DecodeReport(network, encoded)
		if err != nil {
			return nil, err
		}
		if i > 0 && (report.MarkerID != marker.ID() || report.Signer <= marker[i-1].Signer) {
			return nil, fmt.Errorf("report %d is for %s by signer %d, expected %s by a signer above %d",
				i, report.MarkerID, report.Signer, marker.ID(), marker[i-1].Signer)
		}
		marker[i] = report
	}
	return marker, nil
}

// selectListed returns, in order, the references that at least threshold reports list.
func (m Marker) selectListed(threshold int) []Reference {
	counts := make(map[Reference]int, len(m[0].Chunks))
	selected := make([]Reference, 0, len(m[0].Chunks))
	for _, report := range m {
		for _, reference := range report.Chunks {
			count := counts[reference] + 1
			counts[reference] = count
			if count == threshold {
				selected = append(selected, reference)
			}
		}
	}
	slices.SortStableFunc(selected, compareReferences)
	return selected
}

func (m Marker) countReports(isCounted func(*Report) bool) (count int) {
	for _, report := range m {
		if isCounted(report) {
			count++
		}
	}
	return count
}

// listDefinitions returns the epoch definitions of the reports that have one.
func (m Marker) listDefinitions() (definitions []escrow.Definition) {
	for _, report := range m {
		if report.Definition != nil {
			definitions = append(definitions, report.Definition)
		}
	}
	return definitions
}

// hashSignatures returns a secret of the matchers: only they receive reports, and nobody else can compute their signatures.
func (m Marker) hashSignatures() protocol.Hash {
	var signatures []byte
	for _, report := range m {
		signatures = append(signatures, report.Signature[:]...)
	}
	return sha256.Sum256(signatures)
}

// getMedianClockMS returns a time between the clocks of two correct matchers.
func (m Marker) getMedianClockMS() int64 {
	clocks := make([]int64, len(m))
	for i, report := range m {
		clocks[i] = report.ClockMS
	}
	slices.Sort(clocks)
	return clocks[len(clocks)/2]
}
