package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"kiwara.example/kiwara/internal/node/admin"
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

func describeLiveAmendment(amendment *protocol.LiveAmendment) string {
	return fmt.Sprintf("Live amendment %d: from batch %d, %s.", amendment.Sequence, amendment.EffectiveBatch, escapeText(amendment.Change.String()))
}

type amendmentSubmitCommand struct {
	File    string        `arg:"" help:"The signed live amendment. The matchers' confirmations are added to it."`
	Target  string        `arg:"" help:"Any running node: an admin listener's HOST:PORT, or a node's configuration file or directory."`
	Timeout time.Duration `default:"1m" help:"How long to wait for the confirmations."`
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
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	fmt.Fprintln(os.Stderr, "Waiting for the matchers to confirm the amendment...")
	confirmed, err := client.SubmitAmendment(ctx, amendment)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	_, err = fmt.Printf("%s\nConfirmed by %d matchers.\n", describeLiveAmendment(confirmed), len(confirmed.Confirmations))
	return errors.Join(err, jsonfile.Write(c.File, confirmed))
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
	return nil
}
