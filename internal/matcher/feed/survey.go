package feed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// surveyTimeout is how long the other voters are awaited once every shard has a read quorum.
// Those witnesses may have been restored from backups, but a dead node must not block a start.
const surveyTimeout = 2 * time.Second

// Survey finds the latest certified result that the ledger nodes know. A matcher's
// own disk cannot tell it that, and neither can peers that were restored with it.
//
// It needs a read quorum of every shard. The answers of all replicas are no substitute,
// because a restored matcher may not know the amendments that have added others.
type Survey struct {
	// MayRestartFromGenesis is set while an operator trusts this matcher's log, and that shows no settled batch.
	// Only then can an empty disk count as a witness. A new network does not need it, because kiwara init creates witnesses.
	MayRestartFromGenesis bool

	environment node.Environment
	network     *protocol.Network
	watermark   *ledgerrpc.Watermark
	// answeredIncarnations holds, by replica, the incarnation that has sent its last stored certificate.
	answeredIncarnations map[node.ID]uint64
	latestHeader         protocol.ResultHeader
	// hasTimer is set while a call of handleTimeout is scheduled.
	hasTimer, isComplete bool
}

func newSurvey(environment node.Environment, network *protocol.Network, watermark *ledgerrpc.Watermark) *Survey {
	return &Survey{environment: environment, network: network, watermark: watermark, answeredIncarnations: map[node.ID]uint64{}}
}

// IsComplete reports whether every shard has had a read quorum, with all of its voters or for surveyTimeout. It never becomes false again.
func (s *Survey) IsComplete() bool { return s.isComplete }

// CertifiedBatch returns the highest batch whose certificate a ledger node has verified. It never decreases.
func (s *Survey) CertifiedBatch() uint64 {
	return max(s.watermark.CertifiedBatch(), s.latestHeader.Batch)
}

// LatestHeader returns the highest certified header among the answers, or the zero value.
// It changes at most once per start of a ledger node.
func (s *Survey) LatestHeader() protocol.ResultHeader { return s.latestHeader }

// handleProgress requests a witness's certificate at every announcement until it arrives.
func (s *Survey) handleProgress(replica node.ID, progress ledgerrpc.Progress) {
	if progress.IsWitness && !s.hasAnswered(replica) {
		s.environment.Send(replica, ledgerrpc.Fetch{}.Message())
	}
	s.checkCompletion()
	if s.isComplete {
		s.recordEmptyReplicas()
	}
}

// recordEmptyReplicas spares the replicas without a batch a later request. They will have only copies of the others' batches.
func (s *Survey) recordEmptyReplicas() {
	for _, replica := range s.watermark.ListReplicas() {
		if progress := s.watermark.GetAnnouncement(replica); progress != nil && progress.DurableBatch == 0 {
			s.answeredIncarnations[replica] = progress.Incarnation
		}
	}
}

func (s *Survey) handleEntry(replica node.ID, payload []byte) error {
	entry, err := ledgerrpc.DecodeEntry(payload)
	progress := s.watermark.GetAnnouncement(replica)
	if err != nil || progress == nil || s.hasAnswered(replica) {
		return err
	}
	if entry.Batch() > s.latestHeader.Batch {
		if err := entry.Certificate.Verify(s.network); err != nil {
			return fmt.Errorf("certificate of batch %d: %w", entry.Batch(), err)
		}
		s.latestHeader = entry.Certificate.Header
	}
	s.answeredIncarnations[replica] = progress.Incarnation
	s.checkCompletion()
	return nil
}

// hasAnswered reports whether replica has sent its last certificate, or has none.
func (s *Survey) hasAnswered(replica node.ID) bool {
	progress := s.watermark.GetAnnouncement(replica)
	if progress == nil {
		return false
	}
	incarnation, hasSent := s.answeredIncarnations[replica]
	return progress.DurableBatch == 0 || hasSent && incarnation == progress.Incarnation
}

func (s *Survey) isWitness(replica node.ID, shard int) bool {
	return s.hasAnswered(replica) && (s.watermark.IsWitness(replica, shard) || s.isRestartFromGenesis() && s.watermark.HasBatch(replica, shard, 0))
}

func (s *Survey) isRestartFromGenesis() bool {
	return s.MayRestartFromGenesis && s.CertifiedBatch() == 0 && len(s.network.LiveAmendments()) == 0
}

func (s *Survey) checkCompletion() {
	switch {
	case s.isComplete || len(s.listShardsWithoutQuorum()) > 0:
	case !slices.ContainsFunc(s.listVoters(nil), func(replica node.ID) bool { return !s.hasAnswered(replica) }):
		s.isComplete = true
	case !s.hasTimer:
		s.hasTimer = true
		s.environment.After(surveyTimeout, s.handleTimeout)
	}
}

// handleTimeout counts the witnesses again: a later answer can show that the network is not new, or that other replicas vote.
func (s *Survey) handleTimeout() {
	s.hasTimer = false
	s.isComplete = s.isComplete || len(s.listShardsWithoutQuorum()) == 0
}

func (s *Survey) listShardsWithoutQuorum() (shards []int) {
	highestBatch, voters := s.watermark.FindHighestBatch()
	for shard := range s.network.Parameters.ShardCount {
		if !s.network.HasReadQuorum(shard, highestBatch, voters, func(replica node.ID) bool { return s.isWitness(replica, shard) }) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// listVoters returns the sorted replicas that count for the read quorums of shards, or of every shard if that is nil.
func (s *Survey) listVoters(shards []int) (replicas []node.ID) {
	highestBatch, voters := s.watermark.FindHighestBatch()
	for shard := range s.network.Parameters.ShardCount {
		if shards == nil || slices.Contains(shards, shard) {
			replicas = append(replicas, s.network.ListReadVoters(shard, highestBatch, voters)...)
		}
	}
	slices.SortFunc(replicas, node.ID.Compare)
	return slices.Compact(replicas)
}

// DescribeWait returns why IsComplete is false.
func (s *Survey) DescribeWait() string {
	highestBatch, voters := s.watermark.FindHighestBatch()
	if s.network.GetConfiguration(voters.Next) == nil {
		return fmt.Sprintf("waiting for live amendment %d, which defines the ledger nodes that settle batch %d", voters.Next, highestBatch)
	}
	var silent, unconfirmed []string
	for _, replica := range s.listVoters(s.listShardsWithoutQuorum()) {
		switch progress := s.watermark.GetAnnouncement(replica); {
		case progress != nil && !progress.IsWitness && !s.isRestartFromGenesis():
			unconfirmed = append(unconfirmed, replica.Describe())
		case !s.hasAnswered(replica):
			silent = append(silent, replica.Describe())
		}
	}
	var reasons []string
	if len(silent) > 0 {
		reasons = append(reasons, "waiting for the latest certificate of "+strings.Join(silent, ", "))
	}
	if len(unconfirmed) > 0 {
		reasons = append(reasons, fmt.Sprintf("the data of %s was lost or copied, and may have held settled batches after batch %d. Start every other ledger process, also those with later keys. "+
			"If one has a shard's last batches, accept the loss of later ones: stop such a node, run 'kiwara accept-loss' on it and start it. Otherwise use 'kiwara recover'", strings.Join(unconfirmed, ", "), highestBatch))
	}
	return cmp.Or(strings.Join(reasons, "; "), "waiting for the ledger nodes to announce their shards")
}
