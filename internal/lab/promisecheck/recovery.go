package promisecheck

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/operator/setup"
)

const (
	// recoveryScenario follows docs/recovery.md while the clients keep running.
	recoveryScenario = "recovery"
	// These faults stop every node, and delete the data directories of one role.
	lostLedger, lostMatchers = "lost-ledger", "lost-matchers"
	// backlogDuration is the time in which the matchers acknowledge batches that cannot settle.
	backlogDuration = 600 * time.Millisecond
	// The inputs that are lost with the matchers are at most an incomplete segment, the unsettled batches, and those of maxUploadDelay.
	inputSegmentBatches = 10
	maxUploadDelay      = 5 * time.Second
)

var (
	planDigestPattern     = regexp.MustCompile(`Plan digest: (\w+)`)
	skippedBatchesPattern = regexp.MustCompile(`It skips batches (\d+) to (\d+)`)
)

// skippedRange has the batches from first to last that a recovery has skipped.
type skippedRange struct {
	first, last uint64
	// archivedBatch is the last batch whose inputs a matcher had reported as archived.
	archivedBatch uint64
}

func (r *Record) isSkipped(batch uint64) bool {
	return slices.ContainsFunc(r.skippedRanges, func(skipped skippedRange) bool { return skipped.first <= batch && batch <= skipped.last })
}

// isLost reports whether a recovery has skipped the batch that acknowledged envelope.
func (r *Record) isLost(envelope *client.Envelope) bool {
	return isAcknowledged(envelope) && r.isSkipped(envelope.Verdict.Batch)
}

// checkRecoveries checks that a skipped batch has no effect, and that exactly its envelopes expire with BATCH_LOST.
func checkRecoveries(record *Record, report *Report) {
	for envelope := range record.iterateEnvelopes() {
		hasLostCause, isLost := client.IsBatchLost(envelope.Err), record.isLost(envelope)
		if hasLostCause != isLost || isLost && envelope.Status != client.StatusExpired {
			report.addViolation("P1 lost batch", "%s has the verdict %+v and the cause %v, and the skipped batches are %v",
				describeEnvelope(envelope), envelope.Verdict, envelope.Err, record.skippedRanges)
		}
	}
	for batch, sections := range groupByBatch(record) {
		if len(sections) > 0 && record.isSkipped(uint64(batch)) {
			report.addViolation("P5 skipped batch", "a stream has records of batch %d, which a recovery has skipped", batch)
		}
	}
}

// hasOnlyLostInputFindings reports whether every finding in the output of a failed audit is the documented one:
// the last inputs before a skipped range, which no matcher had reported as archived, are gone. Their number is bounded.
func (r *Record) hasOnlyLostInputFindings(output string) bool {
	maxLostCount := inputSegmentBatches + r.parameters.MaxUnsettledBatches + uint64(maxUploadDelay/r.parameters.BatchInterval())
	findingCount := 0
	for line := range strings.Lines(output) {
		if !strings.HasPrefix(line, "FINDING") {
			continue
		}
		var first, last uint64
		_, err := fmt.Sscanf(line, "FINDING: batches %d to %d were not recomputed: no store has inputs/", &first, &last)
		if err != nil || last-first >= maxLostCount || !slices.ContainsFunc(r.skippedRanges, func(skipped skippedRange) bool { return first > skipped.archivedBatch && last+1 == skipped.first }) {
			return false
		}
		findingCount++
	}
	return strings.HasSuffix(output, fmt.Sprintf("the audit has %d findings\n", findingCount))
}

func (f fault) needsRecovery() bool { return f.kind == lostLedger || f.kind == lostMatchers }

func filterByRole(ids []node.ID, role node.Role) []node.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id node.ID) bool { return id.Role != role })
}

// degradeCluster precedes a loss. It leaves a matcher and a ledger node of targets stale. Then it kills a second ledger node,
// so that some batches are stored but not settled, and the others, so that some are acknowledged but not stored.
func (r *runner) degradeCluster(ctx context.Context, targets []node.ID) error {
	matchers, ledgers := filterByRole(targets, node.RoleMatcher), filterByRole(targets, node.RoleLedger)
	if err := errors.Join(r.local.Kill(matchers[0]), r.local.Kill(ledgers[0])); err != nil {
		return err
	}
	waitForDuration(ctx, faultDuration)
	if err := r.waitForSettlement(ctx, time.Now()); err != nil {
		return err
	}
	for _, id := range matchers[1:] {
		if status, err := r.getStorageStatus(ctx, id); err == nil && status.Archive != nil {
			r.archivedBatch = max(r.archivedBatch, status.Archive.ArchivedBatch)
		}
	}
	for _, stopped := range [][]node.ID{ledgers[1:2], ledgers[2:]} {
		if err := runConcurrently(stopped, r.local.Kill); err != nil {
			return err
		}
		waitForDuration(ctx, backlogDuration)
	}
	return nil
}

// installRecovery deletes the lost data directories of the stopped cluster. Then it builds, signs and installs a plan.
func (r *runner) installRecovery(ctx context.Context, kind string, targets []node.ID) error {
	lostRole := node.RoleLedger
	if kind == lostMatchers {
		lostRole = node.RoleMatcher
	}
	if err := runConcurrently(r.local.NodeIDs(lostRole), r.local.Wipe); err != nil {
		return err
	}
	r.recoveryCount++
	planDirectory := filepath.Join(r.local.Directory(), fmt.Sprintf("recovery-%d", r.recoveryCount))
	arguments := []string{"recover", "plan", planDirectory, "--lost", strings.TrimPrefix(kind, "lost-"), "--genesis", r.local.GenesisPath()}
	for _, store := range r.local.ListArchiveDirectories() {
		arguments = append(arguments, "--archive", store)
	}
	for _, id := range targets {
		if id.Role != lostRole {
			arguments = append(arguments, r.local.DataDirectory(id))
		}
	}
	output, err := r.runCommand(ctx, arguments...)
	if err != nil {
		return err
	}
	slog.Info("plan recovery", "output", output)
	digest, skipped := planDigestPattern.FindStringSubmatch(output), skippedBatchesPattern.FindStringSubmatch(output)
	if digest == nil || (skipped != nil) != (kind == lostMatchers) {
		return fmt.Errorf("expected a plan digest, and skipped batches only for %s:\n%s", lostMatchers, output)
	}
	if skipped != nil {
		first, firstErr := strconv.ParseUint(skipped[1], 10, 64)
		last, lastErr := strconv.ParseUint(skipped[2], 10, 64)
		r.record.skippedRanges, err = append(r.record.skippedRanges, skippedRange{first, last, r.archivedBatch}), errors.Join(firstErr, lastErr)
	}
	for _, id := range filterByRole(targets, node.RoleMatcher)[maxFaultyMatchers:] {
		keyPath := filepath.Join(filepath.Dir(r.local.ConfigPath(id)), setup.KeyFileName)
		_, signErr := r.runCommand(ctx, "recover", "sign", planDirectory, "--network", r.local.NetworkPath(), "--key", keyPath, "--digest", digest[1])
		err = errors.Join(err, signErr)
	}
	if err != nil {
		return err
	}
	return runConcurrently(targets, func(id node.ID) error {
		_, err := r.runCommand(ctx, "recover", "install", planDirectory, "--config", r.local.ConfigPath(id))
		return err
	})
}

// runCommand runs the kiwara binary, and returns its standard output and standard error.
func (r *runner) runCommand(ctx context.Context, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, r.options.Executable, arguments...).CombinedOutput()
	if err != nil {
		return string(output), fmt.Errorf("kiwara %s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	return string(output), nil
}
