package replay

import (
	"errors"
	"io"
	"io/fs"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Directory is the Replay of the batches that a matcher's data directory retains. It also
// verifies the last finalization, and each gateway's signature.
type Directory struct {
	*Replay
	// Evidence holds the verified evidence that the matcher has stored.
	Evidence []certify.Evidence
	// DivergedResult is the last result on which the matcher was outvoted, or nil.
	DivergedResult *ledgerrpc.Entry
	// ClosedBatch is the last batch that the finalized blocks close, or 0 without any.
	ClosedBatch uint64
	// VotedBatch is ordering.VoteLog.VotedBatch.
	VotedBatch uint64
	// HasAllVotes is false if every copy of the vote log is damaged, or if the matcher abstains.
	HasAllVotes bool
	// Damage is store.Reader.Damage.
	Damage []error
	// ReadKeys returns the stored envelope keys of batch, which no signature covers.
	ReadKeys func(batch uint64) (*store.BatchKeys, error)
}

// OpenDirectory starts at the oldest stable snapshot in root from which the logs lead to the newest, or at the genesis without any.
func OpenDirectory(genesis *protocol.Genesis, network *protocol.Network, root storage.FS) (*Directory, error) {
	files, err := store.OpenReader(root, ordering.NewStoreVerifier(network))
	if err != nil {
		return nil, err
	}
	directory := &Directory{Damage: files.Damage, ReadKeys: files.ReadKeys}
	if directory.Evidence, err = certify.ReadEvidence(network, files.Snapshots); err != nil {
		return nil, err
	}
	if directory.DivergedResult, err = readDivergedResult(files.Snapshots); err != nil {
		return nil, err
	}
	state, log, err := selectStart(genesis, network, files)
	if state == nil {
		return nil, err
	}
	directory.VotedBatch, directory.HasAllVotes = log.VotedBatch, log.IsTrusted
	blocks := log.Finalized
	if len(blocks) > 0 {
		directory.ClosedBatch = blocks[len(blocks)-1].State.ClosedBatch
	}
	directory.Replay = newReplay(network, state, &directorySource{network, files, blocks})
	return directory, err
}

func readDivergedResult(files *store.Snapshots) (*ledgerrpc.Entry, error) {
	content, err := files.ReadDivergedResult()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return ledgerrpc.DecodeEntry(content)
}

type directorySource struct {
	network *protocol.Network
	files   *store.Reader
	blocks  []*ordering.Block
}

func (s *directorySource) readNextBlock(uint64) (block *ordering.Block, err error) {
	if len(s.blocks) == 0 {
		return nil, io.EOF
	}
	block, s.blocks = s.blocks[0], s.blocks[1:]
	return block, nil
}

func (s *directorySource) readChunk(reference sequencer.Reference) (*verdict.CheckedChunk, error) {
	encoded, err := s.files.ReadChunk(reference.Digest)
	if err != nil {
		return nil, err
	}
	chunk, err := store.VerifyChunk(s.network, reference, encoded)
	if err != nil {
		return nil, err
	}
	return verdict.CheckChunk(s.network, chunk), nil
}

func (s *directorySource) readKeys(batch uint64) (*store.BatchKeys, error) {
	return s.files.ReadKeys(batch)
}
