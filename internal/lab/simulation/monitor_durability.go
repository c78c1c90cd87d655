package simulation

import (
	"bytes"
	"encoding/binary"
	"io"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/platform/storage"
)

// durabilitySampleInterval is the number of signatures per durability check, which copies a disk.
const durabilitySampleInterval = 64

// voteLogDirectories are those of the copies of a matcher's vote log.
var voteLogDirectories = []string{"votes", "votes/mirror"}

// sampleSignature reports whether to check the next signature's durability.
func (c *chainMonitor) sampleSignature() bool {
	c.signatureCount++
	return c.checksEverySignature || c.signatureCount%durabilitySampleInterval == 0
}

// checkVoteDurability requires that both copies of the vote, and the chunks that it selects,
// would survive a power loss. It finds each by its signature.
func (c *chainMonitor) checkVoteDurability(from *machine, vote *consensus.Vote) {
	s, synced := c.simulation, from.disk.Crash(nil).Root()
	s.counters["checked_votes"]++
	for _, name := range voteLogDirectories {
		if !from.bitFlip.containsSignature(c.readDirectory(synced, name), vote.Signature[:]) {
			s.reportViolation("%v sent its %v vote in view %d before the vote was synced in %s", from.id, vote.Kind, vote.Subject.View, name)
		}
	}
	if vote.Kind != consensus.Notarize {
		return
	}
	chunkLog := c.readDirectory(synced, "chunks")
	_, decisions, _ := c.evaluateUnfinalized(vote.Subject)
	for _, decision := range decisions {
		for _, chunk := range decision.Chunks {
			if !from.bitFlip.containsSignature(chunkLog, c.chunkSignatures[chunk.Digest]) {
				s.reportViolation("%v voted for %v before chunk %v was synced", from.id, decision.MarkerID, chunk.Digest)
			}
		}
	}
}

// evaluateUnfinalized applies the chain up to id. isKnown is false if it does not extend the finalized one or has an amendment.
func (c *chainMonitor) evaluateUnfinalized(id consensus.BlockID) (state sequencer.State, decisions []sequencer.Decision, isKnown bool) {
	tip, block := c.finalized[len(c.finalized)-1], c.blocks[id]
	if id == tip {
		return c.state, nil, true
	}
	if block == nil || id.Height <= tip.Height {
		return state, nil, false
	}
	amendment, _, err := sequencer.SplitPayload(block.Payload)
	c.simulation.requireNoError(err)
	state, _, isKnown = c.evaluateUnfinalized(block.Parent())
	if !isKnown || amendment != nil {
		return state, nil, false
	}
	state, decisions, err = state.Apply(c.simulation.network, c.decodeMarkers(id))
	c.simulation.requireNoError(err)
	return state, decisions, true
}

// checkInputDurability requires that the finalization, the chunks and the envelope keys of a signed batch would survive a power loss.
func (c *chainMonitor) checkInputDurability(from *machine, signed headerKey) {
	if from.bitFlip.before != nil {
		return // The flipped bit may be in the bytes that identify those records.
	}
	s, synced := c.simulation, from.disk.Crash(nil).Root()
	s.counters["checked_inputs"]++
	voteLog := slices.Concat(c.readDirectory(synced, voteLogDirectories[0]), c.readDirectory(synced, voteLogDirectories[1]))
	hasFinalization := func(id consensus.BlockID) bool {
		encoded := consensus.EncodeMessage(&consensus.Certificate{Kind: consensus.Finalize, Subject: id})
		withoutSignatureCount := encoded[:len(encoded)-1]
		return id.Height >= c.closingHeights[signed.batch] && bytes.Contains(voteLog, withoutSignatureCount)
	}
	if !slices.ContainsFunc(c.finalized, hasFinalization) {
		s.reportViolation("%v signed the %v of batch %d before its finalization was synced", from.id, signed.subject, signed.batch)
	}
	chunkLog := c.readDirectory(synced, "chunks")
	for _, chunk := range c.batchChunks[signed.batch] {
		if !bytes.Contains(chunkLog, c.chunkSignatures[chunk.Digest]) {
			s.reportViolation("%v signed the %v of batch %d before chunk %v was synced", from.id, signed.subject, signed.batch, chunk.Digest)
		}
	}
	const keyRecordVersion = 1
	keyRecordPrefix := binary.BigEndian.AppendUint64([]byte{keyRecordVersion}, signed.batch)
	if c.state.Epochs.GetCurrentAt(signed.batch) != 0 && !bytes.Contains(c.readDirectory(synced, "keys"), keyRecordPrefix) {
		s.reportViolation("%v signed the %v of batch %d before its envelope keys were synced", from.id, signed.subject, signed.batch)
	}
}

// bitFlip holds a matcher's vote and chunk logs before and after an injected bit flip.
type bitFlip struct{ before, after []byte }

// containsSignature reports whether log contains signature, either intact or with exactly the
// injected flip. A matcher corrects that bit on each read, and does not rewrite the file.
func (f bitFlip) containsSignature(log, signature []byte) bool {
	if bytes.Contains(log, signature) {
		return true
	}
	for start := 0; ; start++ {
		distance := bytes.Index(f.before[start:], signature)
		if distance < 0 {
			return false
		}
		start += distance
		if bytes.Contains(log, f.after[start:start+len(signature)]) {
			return true
		}
	}
}

// readLogs returns the concatenated vote and chunk logs of m, including unsynced writes.
func (c *chainMonitor) readLogs(m *machine) []byte {
	root := m.disk.Clone().Root() // readDirectory creates a missing directory.
	return slices.Concat(c.readDirectory(root, voteLogDirectories[0]), c.readDirectory(root, voteLogDirectories[1]), c.readDirectory(root, "chunks"))
}

// readDirectory returns the concatenated files of a subdirectory of root.
func (c *chainMonitor) readDirectory(root storage.FS, name string) []byte {
	directory, err := root.Sub(name)
	c.simulation.requireNoError(err)
	fileNames, err := directory.List()
	c.simulation.requireNoError(err)
	var content bytes.Buffer
	for _, fileName := range fileNames {
		file, err := directory.Open(fileName)
		c.simulation.requireNoError(err)
		_, err = content.ReadFrom(io.NewSectionReader(file, 0, math.MaxInt64))
		c.simulation.requireNoError(err)
	}
	return content.Bytes()
}
