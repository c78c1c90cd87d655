package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/governance"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/protocol"
)

// errIncomplete ends a status command that has printed what is missing.
var errIncomplete = errors.New("the procedure is not complete")

func reportMissing(format string, arguments ...any) error {
	fmt.Fprintf(&stdout, "Missing: "+format+"\n", arguments...)
	return errIncomplete
}

// describeMissingSigners names the operators of the matchers at indexes, as of batch.
func describeMissingSigners(network *protocol.Network, count int, indexes []int, batch uint64) string {
	var names []string
	for _, index := range indexes {
		names = append(names, fmt.Sprintf("%s (%s)", node.Matcher(index), escapeText(network.MatcherAt(index, batch).Name)))
	}
	noun := "signatures"
	if count == 1 {
		noun = "signature"
	}
	return fmt.Sprintf("%d more %s, from any of %s.", count, noun, strings.Join(names, ", "))
}

// checkNodesInService reports each node that target does not see ready at or after batch, and the replicas that
// keep the ledger configuration numbered minVoters from taking over.
func checkNodesInService(ctx context.Context, target string, batch uint64, minVoters uint32) error {
	sources, err := resolveStatusTarget(target)
	if err != nil {
		return err
	}
	reports := fetchNetworkReports(ctx, sources[0], adminRequestTimeout)
	err = checkVoters(listStatuses(reports), minVoters)
	for _, report := range reports {
		switch {
		case report.Status == nil:
			err = reportMissing("%s is unreachable: %s", report.Target, report.Error)
		case !report.Ready || report.Batch < batch:
			err = reportMissing("%s (%s) is at batch %d, expected %d, and %s", report.Target, escapeText(report.Name), report.Batch, batch, describeState(report.Status))
		}
	}
	if err == nil {
		fmt.Fprintf(&stdout, "Nothing is missing: every node is ready, at batch %d or later.\n", batch)
	}
	return err
}

// checkVoters requires that each matcher among statuses, and at least one, has the configuration minVoters or a later one as its voters.
func checkVoters(statuses []admin.Status, minVoters uint32) error {
	isShown := minVoters == 0
	for _, status := range statuses {
		var details matcher.Details
		if status.Node.Role != node.RoleMatcher || json.Unmarshal(status.Details, &details) != nil {
			continue
		}
		if details.Voters.Current < minVoters {
			return reportMissing("the change of voters. %s has configuration %d, expected %d, so the previous hosts and keys still vote. These replicas are not ready: %q",
				status.Node, details.Voters.Current, minVoters, details.UnreadyReplicas)
		}
		isShown = true
	}
	if !isShown {
		return reportMissing("a matcher's status that shows configuration %d as the voters.", minVoters)
	}
	return nil
}

type amendmentStatusCommand struct {
	amendmentFlags
	Target string `arg:"" help:"Any running node: an admin listener's HOST:PORT, or a node's configuration file or directory."`
}

func (c *amendmentStatusCommand) Run(ctx context.Context) error {
	network, networkErr := config.ReadNetwork(c.Network)
	amendment, amendmentErr := readLiveAmendment(c.File)
	if err := errors.Join(networkErr, amendmentErr); err != nil {
		return err
	}
	state, err := syncNetwork(ctx, network, c.Target)
	if err != nil {
		return err
	}
	fmt.Fprintln(&stdout, describeLiveAmendment(amendment))
	firstBatch := network.GetFirstBatchInForce(amendment)
	isSame := func(other protocol.LiveAmendment) bool { return other.HasSameContent(amendment) }
	switch index := slices.IndexFunc(state.Scheduled, func(other governance.Scheduled) bool { return isSame(other.Amendment) }); {
	case state.Batch < max(amendment.KeyBatch, 1):
		return reportMissing("an answer from a node that has caught up, because %s is at batch %d. A new process may wait until batch %d.", state.Node, state.Batch, amendment.EffectiveBatch)
	case index > 0:
		return reportMissing("a new proposal, once the following is confirmed and voids this one. %s", describeScheduled(&state.Scheduled[0].Amendment))
	case index == 0:
		return reportMissing("its confirmation. It is scheduled until %s.", describeFutureBatch(network, state.Batch, state.Scheduled[index].EntryBatch))
	case !slices.ContainsFunc(state.Amendments, isSame):
		return reportUnsubmitted(network, state, amendment)
	case state.Batch < firstBatch:
		return reportMissing("%s. It is confirmed, so start any new process that it names.", describeFutureBatch(network, state.Batch, firstBatch))
	}
	return checkNodesInService(ctx, c.Target, firstBatch, getVotersAfter(network, amendment))
}

// getVotersAfter returns the number of the ledger configuration that the adopted amendment starts, or 0 if it starts none.
func getVotersAfter(network *protocol.Network, amendment *protocol.LiveAmendment) uint32 {
	if network.GetConfiguration(amendment.Sequence) == nil {
		return 0
	}
	return amendment.Sequence
}

func describeFutureBatch(network *protocol.Network, currentBatch, batch uint64) string {
	return fmt.Sprintf("batch %d, in about %s", batch, computeDelay(network, currentBatch, batch).Round(time.Second))
}

func reportUnsubmitted(network *protocol.Network, state admin.Governance, amendment *protocol.LiveAmendment) error {
	if err := amendment.ValidateProposal(network, state.Amendments, state.Batch); err != nil {
		return reportMissing("a new proposal, because this one can no longer be submitted: %s", err)
	}
	if count, indexes := listMissingSigners(network, amendment); count > 0 {
		return reportMissing("%s", describeMissingSigners(network, count, indexes, amendment.KeyBatch))
	}
	return reportMissing("its submission, by anyone, well before %s.", describeFutureBatch(network, state.Batch, amendment.EffectiveBatch))
}

// listMissingSigners returns how many valid signatures amendment lacks, and the matchers that can still give one.
func listMissingSigners(network *protocol.Network, amendment *protocol.LiveAmendment) (count int, indexes []int) {
	indexes = network.ListNonSigners(amendment.KeyBatch, amendment.Digest(network), amendment.Signatures)
	return max(0, network.Quorum()-(len(network.Matchers)-len(indexes))), indexes
}

type recoverStatusCommand struct {
	Directory string `arg:"" name:"plan-directory" type:"existingdir" help:"A directory with plan.json."`
	Target    string `arg:"" optional:"" help:"Your node, once it is started: an admin listener's HOST:PORT, or its configuration file or directory."`
	Network   string `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file."`
}

func (c *recoverStatusCommand) Run(ctx context.Context) error {
	network, err := config.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	plan, err := readPlan(c.Directory, network)
	if err != nil {
		return err
	}
	fmt.Fprintf(&stdout, "Plan digest: %s\n", plan.ComputeDigest(network))
	if count, indexes := plan.ListMissingSigners(network); count > 0 {
		return reportMissing("%s", describeMissingSigners(network, count, indexes, plan.LastBatch))
	}
	if c.Target == "" {
		return reportMissing("each node's 'kiwara recover install' and start, unless done. Name your started node to see which are not in service.")
	}
	if err := c.checkAdopted(ctx, plan); err != nil {
		return err
	}
	return checkNodesInService(ctx, c.Target, plan.GetResumeBatch(), 0)
}

// checkAdopted requires that Target runs with each amendment of plan. A network without them reaches the same batch numbers.
func (c *recoverStatusCommand) checkAdopted(ctx context.Context, plan *disaster.Plan) error {
	state, err := fetchGovernance(ctx, c.Target)
	if err != nil {
		return reportMissing("%s", err)
	} else if state.Network != plan.NetworkID {
		return fmt.Errorf("%s belongs to network %s, expected %s", c.Target, state.Network, plan.NetworkID)
	}
	for index, expected := range plan.Amendments {
		if index >= len(state.Amendments) || !state.Amendments[index].HasSameContent(&expected) {
			return reportMissing("the installation of this plan. %s runs without its live amendment %d, of kind %s.", state.Node, expected.Sequence, escapeText(string(expected.Change.Kind)))
		}
	}
	return nil
}
