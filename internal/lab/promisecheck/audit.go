package promisecheck

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/protocol"
)

// auditCluster has 'kiwara audit' recompute the certified results offline, without speculation. With an
// archive it covers every batch of the record from each store, and otherwise what one matcher retains.
func (r *runner) auditCluster(ctx context.Context) error {
	if r.local == nil {
		return nil
	}
	if r.options.Archive {
		isArchived := func(status storageStatus) bool {
			return status.Archive == nil || status.Archive.ArchivedBatch >= r.record.lastBatch
		}
		if err := r.waitForStatus(ctx, isArchived, node.RoleLedger, node.RoleMatcher); err != nil {
			return err
		}
		arguments, err := r.listMemberAmendments(ctx)
		if err != nil {
			return err
		}
		return runConcurrently(r.local.ListArchiveDirectories(), func(store string) error {
			return r.runAudit(ctx, append([]string{"--archive", store, "--to", fmt.Sprint(r.record.lastBatch)}, arguments...)...)
		})
	}
	// A gap that a ledger node is still backfilling would be a finding.
	if err := r.waitForStatus(ctx, func(status storageStatus) bool { return status.MissingCount == 0 }, node.RoleLedger); err != nil {
		return err
	}
	if err := runConcurrently(r.local.NodeIDs(), r.local.Kill); err != nil {
		return err
	}
	directories := []string{r.local.DataDirectory(node.Matcher(0))}
	for _, id := range r.local.NodeIDs(node.RoleLedger) {
		directories = append(directories, r.local.DataDirectory(id))
	}
	return r.runAudit(ctx, directories...)
}

// listMemberAmendments returns the arguments that an audit of the archive needs after a change of members.
func (r *runner) listMemberAmendments(ctx context.Context) (arguments []string, err error) {
	if r.options.Scenario != changesScenario {
		return nil, nil
	}
	paths, err := r.local.WriteAmendments(ctx)
	for _, path := range paths {
		arguments = append(arguments, "--amendment", path)
	}
	return arguments, err
}

func (r *runner) runAudit(ctx context.Context, arguments ...string) error {
	output, err := r.runCommand(ctx, append([]string{"audit", "--genesis", r.local.GenesisPath()}, arguments...)...)
	if err != nil && !r.record.hasOnlyLostInputFindings(output) {
		return err
	}
	slog.Info("audit", "output", output)
	return nil
}

type storageStatus struct {
	Shards       []int             `json:"shards"`
	Voters       protocol.Voters   `json:"voters"`
	MissingCount uint64            `json:"missing_count"`
	Archive      *archiving.Status `json:"archive"`
	PrunedBatch  uint64            `json:"pruned_batch"`
	encoded      []byte
}

func (r *runner) getStorageStatus(ctx context.Context, id node.ID) (storageStatus, error) {
	status, err := r.local.Admin(id).GetStatus(ctx)
	details := storageStatus{encoded: status.Details}
	err = cmp.Or(err, json.Unmarshal(status.Details, &details))
	return details, err
}

// waitUntilPruned makes the final reads of the first batches come from the archive.
func (r *runner) waitUntilPruned(ctx context.Context) error {
	if !r.options.Archive {
		return nil
	}
	return r.waitForStatus(ctx, func(status storageStatus) bool { return status.PrunedBatch > 0 }, node.RoleLedger)
}

// waitForStatus waits until isReached holds for every node of roles.
func (r *runner) waitForStatus(ctx context.Context, isReached func(storageStatus) bool, roles ...node.Role) error {
	return runConcurrently(r.local.NodeIDs(roles...), func(id node.ID) error {
		return retryCall(ctx, func() error {
			status, err := r.getStorageStatus(ctx, id)
			if err == nil && !isReached(status) {
				return fmt.Errorf("the status of %s stays at %s", id, status.encoded)
			}
			return err
		})
	})
}
