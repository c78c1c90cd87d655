package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

const adminRequestTimeout = 3 * time.Second

// newAdminClient returns the client of the first node that target, an argument of 'kiwara status', names.
func newAdminClient(target string) (*admin.Client, error) {
	reports, err := resolveStatusTarget(target)
	if err != nil {
		return nil, err
	}
	return admin.NewClient(reports[0].Address), nil
}

func fetchGovernance(ctx context.Context, target string) (admin.Governance, error) {
	client, err := newAdminClient(target)
	if err != nil {
		return admin.Governance{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, adminRequestTimeout)
	defer cancel()
	state, err := client.GetGovernance(ctx)
	if err != nil {
		return state, fmt.Errorf("%s is unreachable: %w", target, err)
	}
	return state, nil
}

// describeChange shows every argument, so that a signer sees all that it signs.
func describeChange(change protocol.Change) string {
	if change.Kind == protocol.ChangeMember && change.Arguments["address"] == protocol.RevokedAddress {
		return escapeText(fmt.Sprintf("revoke %s for good (%s)", change.Arguments["node"], change))
	}
	return escapeText(change.String())
}

func describeLiveAmendment(amendment *protocol.LiveAmendment) string {
	return fmt.Sprintf("Live amendment %d: from batch %d, %s.", amendment.Sequence, amendment.EffectiveBatch, describeChange(amendment.Change))
}

func describeScheduled(amendment *protocol.LiveAmendment) string {
	return fmt.Sprintf("Scheduled amendment %d: from batch %d, %s.", amendment.Sequence, amendment.EffectiveBatch, describeChange(amendment.Change))
}

// warnOfCompetitors names the scheduled amendments that amendment would void, or that would void it.
func warnOfCompetitors(state admin.Governance, amendment *protocol.LiveAmendment) {
	for i := range state.Scheduled {
		other := &state.Scheduled[i].Amendment
		switch {
		case other.HasSameContent(amendment):
		case other.EffectiveBatch <= amendment.EffectiveBatch:
			fmt.Fprintf(os.Stderr, "warning: this amendment is void if the following is confirmed first. %s\n", describeScheduled(other))
		default:
			fmt.Fprintf(os.Stderr, "warning: this amendment voids the following, which then needs new signatures. %s\n", describeScheduled(other))
		}
	}
}

type submissionFlags struct {
	Target  string        `arg:"" help:"Any running node: an admin listener's HOST:PORT, or a node's configuration file or directory."`
	Timeout time.Duration `default:"1m" help:"How long to wait until the amendment is confirmed or scheduled."`
}

type amendmentSubmitCommand struct {
	File string `arg:"" help:"The signed live amendment. The matchers' confirmations are added to it."`
	submissionFlags
	Wait bool `help:"If the amendment is scheduled, wait until it is confirmed. Fails if it is voided."`
}

func (c *amendmentSubmitCommand) Run(ctx context.Context) error {
	amendment, err := readLiveAmendment(c.File)
	if err != nil {
		return err
	}
	client, err := newAdminClient(c.Target)
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Waiting for the matchers to confirm the amendment...")
	submitContext, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	accepted, err := client.SubmitAmendment(submitContext, amendment)
	if err == nil && len(accepted.Confirmations) == 0 {
		_, err = fmt.Printf("%s\nThe matchers have stored it, and confirm it shortly before that batch unless it is cancelled or overtaken.\n", describeScheduled(accepted))
		if !c.Wait {
			return err
		}
		accepted, err = client.WaitForConfirmation(ctx, amendment)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	_, err = fmt.Printf("%s\nConfirmed by %d matchers.\n", describeLiveAmendment(accepted), len(accepted.Confirmations))
	return errors.Join(err, jsonfile.Write(c.File, accepted))
}

type amendmentCancelCommand struct {
	amendmentFlags
	CheckWith string `required:"" placeholder:"TARGET" help:"A running node that holds the scheduled amendment: an admin listener's HOST:PORT, or a node's configuration file or directory."`
	timingFlags
}

func (c *amendmentCancelCommand) Run(ctx context.Context) error {
	network, err := config.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	state, err := (&progressFlags{c.CheckWith}).syncNetwork(ctx, network)
	if err != nil {
		return err
	}
	if len(state.Scheduled) == 0 {
		return fmt.Errorf("%s holds no scheduled amendment; a confirmed one cannot be cancelled", state.Node)
	}
	c.EffectiveBatch = c.computeBatch(network, state.Batch)
	if firstBatch := state.Scheduled[0].Amendment.EffectiveBatch; c.EffectiveBatch >= firstBatch {
		return fmt.Errorf("--effective-batch is %d, expected less than %d, the batch of the scheduled amendment", c.EffectiveBatch, firstBatch)
	}
	return c.writeProposal(network, state, network.NewEmptyChange(), c.EffectiveBatch)
}

type amendmentListCommand struct {
	Target string `arg:"" help:"Any running node: an admin listener's HOST:PORT, or a node's configuration file or directory."`
	JSON   bool   `help:"Print JSON, with every parameter and the signed amendments."`
}

func (c *amendmentListCommand) Run(ctx context.Context) error {
	state, err := fetchGovernance(ctx, c.Target)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(state)
	}
	fmt.Fprintf(&stdout, "Batch %d has rules_version %d and reveal_mode %s.\n", state.Batch, state.Parameters.RulesVersion, state.Parameters.RevealMode)
	for i := range state.Amendments {
		fmt.Fprintln(&stdout, describeLiveAmendment(&state.Amendments[i]))
	}
	for i := range state.Scheduled {
		scheduled := &state.Scheduled[i]
		fmt.Fprintf(&stdout, "%s It can be cancelled until batch %d.\n", describeScheduled(&scheduled.Amendment), scheduled.EntryBatch)
	}
	return nil
}
