package exchange

import (
	"bufio"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

type recordedEnvelope struct {
	Trader               protocol.TraderID
	Body                 []byte
	SizeClass            uint8
	IsPacked, CancelOnly bool
}

type recordedHistory struct {
	Seed    uint64
	Batches [][]recordedEnvelope
}

func newDifferentialHarness(t *testing.T, seed uint64) *harness {
	h := newScarceHarness(t, seed)
	h.exchange.batch.Network = newFixtureNetwork(t, h.genesis)
	if rules := 1 + seed%4; rules > 1 {
		h.upgradeRulesAt(3)
		if rules > 2 {
			protocoltest.Amend(h.exchange.batch.Network, 6, protocol.SetParameters("rules_version", fmt.Sprint(rules)))
		}
	}
	return h
}

// TestDifferentialReplay also compiles in release 0.5.0. It writes one line per batch of the file HISTORIES to the file DIGESTS.
func TestDifferentialReplay(t *testing.T) {
	file, err := os.Open(os.Getenv("HISTORIES"))
	require.NoError(t, err)
	var digests strings.Builder
	for decoder := gob.NewDecoder(bufio.NewReader(file)); ; {
		var history recordedHistory
		if err := decoder.Decode(&history); err == io.EOF {
			break
		} else {
			require.NoError(t, err)
		}
		h := newDifferentialHarness(t, history.Seed)
		for _, batch := range history.Batches {
			for _, recorded := range batch {
				envelope := h.submit(recorded.Trader)
				envelope.Body, envelope.SizeClass = recorded.Body, recorded.SizeClass
				if recorded.IsPacked {
					body, isValid := protocol.UnpackBody(nil, recorded.Body)
					if envelope.Body = body; !isValid || len(body) > protocol.MaxBodyBytesPerSlot<<envelope.SizeClass {
						envelope.Body = nil
					}
				}
			}
			result, err := h.exchange.ApplyBatch(h.takeInput())
			require.NoError(t, err)
			fmt.Fprintf(&digests, "seed %d batch %d header %s snapshot %x\n", history.Seed, result.Header.Batch, result.Header.Digest(h.exchange.batch.Network), sha256.Sum256(h.exchange.Snapshot().Append(nil)))
		}
	}
	require.NoError(t, os.WriteFile(os.Getenv("DIGESTS"), []byte(digests.String()), 0o600))
}
