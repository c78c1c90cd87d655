package cli

import (
	"context"

	"kiwara.example/kiwara/client"
)

// ResolveCommand is `kiwara resolve`.
type ResolveCommand struct {
	Handle client.Handle `arg:"" help:"The handle in the error of a command whose status was unknown."`
	traderFlags
}

// Run prints applied, rejected or expired.
func (c *ResolveCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		row, err := s.Resolve(ctx, c.Handle)
		if err != nil {
			return err
		}
		return printObject(&c.outputFlags, row)
	})
}
