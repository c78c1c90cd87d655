package snapshot

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/bulk"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const downloadTestParts = 100

// downloadScript drives a downloader that is stuck at batch 6, with a manual clock.
type downloadScript struct {
	node.Environment
	t          *testing.T
	now        time.Duration
	downloader *Downloader
	part       []byte
	sentCount  int
}

func (s *downloadScript) Now() time.Duration         { return s.now }
func (s *downloadScript) Send(node.ID, node.Message) { s.sentCount++ }
func (*downloadScript) Logger() *slog.Logger         { return slog.New(slog.DiscardHandler) }

func newDownloadScript(t *testing.T) *downloadScript {
	s := &downloadScript{t: t, now: stallTimeout, part: make([]byte, snapshotPartBytes)}
	network, getProgress := protocoltest.NewNetwork(protocoltest.NewGenesis()), func() Progress { return Progress{ClearedBatch: 6, SettledBatch: 1000} }
	s.downloader = NewDownloader(s, nil, network, peers.NewGroup(s, 0, protocoltest.MatcherCount), nil, getProgress, nil)
	return s
}

func (s *downloadScript) offerSnapshot(batch uint64, peers ...int) {
	network, header := s.downloader.network, newManifest(batch, s.part)
	for range downloadTestParts - 1 {
		header.byteCount, header.partHashes = header.byteCount+snapshotPartBytes, append(header.partHashes, header.partHashes[0])
	}
	certificate := &certify.Attestation{Subject: certify.SubjectSnapshot, Header: header.encode()}
	for signer := range network.Quorum() {
		share := certify.NewAttestation(network, protocoltest.DeriveKey("matcher", signer), signer, certify.SubjectSnapshot, certificate.Header)
		certificate.Signatures = append(certificate.Signatures, share.Signatures...)
	}
	for _, peer := range peers {
		require.NoError(s.t, s.downloader.HandleOffer(peer, certificate.Append(nil)))
	}
}

func (s *downloadScript) sendPart(peer int, data []byte) error {
	active := s.downloader.active
	return s.downloader.HandlePart(peer, bulk.Part{ContentID: active.batch, Index: downloadTestParts - active.MissingCount(), Data: data}.Encode())
}

// serveSlowly sends one part a second for at most limit, and returns the time until another snapshot is chosen.
func (s *downloadScript) serveSlowly(peer int, limit time.Duration) (elapsed time.Duration) {
	for batch := s.downloader.active.batch; elapsed < limit && s.downloader.active.batch == batch; elapsed += time.Second {
		require.NoError(s.t, s.sendPart(peer, s.part))
		s.now += time.Second
		s.downloader.rotateSource()
	}
	return elapsed
}

// The simulator found a run in which only a lying matcher offered the newest snapshot.
func TestStalledDownloadFallsBackToAnOlderSnapshot(t *testing.T) {
	s := newDownloadScript(t)
	s.offerSnapshot(12, 1)
	s.offerSnapshot(6, 2)
	s.offerSnapshot(10, 3)
	s.downloader.rotateSource()
	require.EqualValues(t, 12, s.downloader.active.batch)
	s.now += progressTimeout
	s.downloader.rotateSource()
	require.EqualValues(t, 10, s.downloader.active.batch)
}

func TestThreeEqualOffersEndTheChoiceOfTwoLiars(t *testing.T) {
	s := newDownloadScript(t)
	s.offerSnapshot(300, 5, 6)
	s.offerSnapshot(150, 1, 2, 3)
	require.EqualValues(t, 150, s.downloader.active.batch)
	s.offerSnapshot(450, 5, 6)
	require.Equal(t, 10*time.Second, s.serveSlowly(5, 10*time.Second))

	s.offerSnapshot(450, 1)
	require.EqualValues(t, 450, s.downloader.active.batch, "correct peers no longer keep batch 150")
}

func TestSlowLiarsGetOneAttemptEach(t *testing.T) {
	s := newDownloadScript(t)
	s.offerSnapshot(300, 5)
	s.offerSnapshot(450, 6)
	s.offerSnapshot(150, 1)
	require.Equal(t, minAttemptDuration, s.serveSlowly(5, time.Minute))
	require.Equal(t, 2*minAttemptDuration, s.serveSlowly(6, time.Minute))
	require.EqualValues(t, 150, s.downloader.active.batch)
	require.Equal(t, 4*minAttemptDuration, s.serveSlowly(1, time.Minute))
}

func TestSnapshotFromBeforeARecoveryIsNotDownloaded(t *testing.T) {
	s := newDownloadScript(t)
	protocoltest.Amend(s.downloader.network, 301, protocol.Recovery{LastBatch: 140}.Change())
	s.offerSnapshot(150, 1)
	require.Zero(t, s.downloader.ActiveBatch())
	s.offerSnapshot(300, 2)
	require.EqualValues(t, 300, s.downloader.ActiveBatch())
}

func TestSourceOfWrongPartsIsIgnored(t *testing.T) {
	s := newDownloadScript(t)
	s.offerSnapshot(150, 5)
	for range bulk.MaxWrongParts {
		require.ErrorContains(t, s.sendPart(5, []byte{1}), "does not match")
	}
	s.now, s.sentCount = s.now+partTimeout, 0
	s.offerSnapshot(150, 5, 5)
	require.NoError(t, s.sendPart(5, s.part))
	require.Equal(t, downloadTestParts, s.downloader.active.MissingCount())
	require.Zero(t, s.sentCount)
}
