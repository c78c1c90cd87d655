package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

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
		resolution, err := s.Resolve(ctx, c.Handle)
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("the status is still unknown: %w", err)
		} else if err != nil {
			return err
		}
		result := resolution.Status.String()
		if resolution.Status == client.StatusApplied {
			result = strings.Trim(fmt.Sprintf("%v", resolution.Codes), "[]")
		}
		columns, values := appendCreations([]string{"state", "result", "batch"}, []any{resolution.State, result, resolution.Batch}, resolution.Creations)
		return c.printRow(columns, values...)
	})
}
