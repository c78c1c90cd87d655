package bench

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/lab/loadgen"
	"kiwara.example/kiwara/internal/lab/workload"
)

const maxProfileDuration = 10 * time.Second

// computeProfileWindow returns the period that CPU profiles cover: the end of the last phase.
func computeProfileWindow(load *workload.Workload) (start, duration time.Duration) {
	duration = min(load.Phases[len(load.Phases)-1].Duration(), maxProfileDuration)
	duration = max(duration.Truncate(time.Second), time.Second)
	return load.Duration() - duration, duration
}

// profileThisProcess returns nil if ctx ends first or a profile is already being taken.
func profileThisProcess(ctx context.Context, clock loadgen.Clock, load *workload.Workload) []byte {
	start, duration := computeProfileWindow(load)
	var profile bytes.Buffer
	if clock.SleepUntil(ctx, start) != nil || pprof.StartCPUProfile(&profile) != nil {
		return nil
	}
	_ = clock.SleepUntil(ctx, start+duration) // A cancelled run keeps a shorter profile.
	pprof.StopCPUProfile()
	return profile.Bytes()
}

// saveProfiles profiles the coordinator and the first node of each role.
func (r *run) saveProfiles(ctx context.Context) error {
	start, duration := computeProfileWindow(r.Workload)
	if err := r.clock.SleepUntil(ctx, start); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return r.writeProfile(roleChecker, profileThisProcess(ctx, r.clock, r.Workload)) })
	for role, clients := range r.adminClients {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, duration+adminTimeout)
			defer cancel()
			profile, err := clients[0].GetProfile(ctx, fmt.Sprintf("profile?seconds=%.0f", duration.Seconds()))
			if err != nil {
				r.Logger.Warn("no CPU profile", "role", role, "error", err)
				return nil
			}
			return r.writeProfile(role, profile)
		})
	}
	return group.Wait()
}

func (r *run) writeProfile(role string, profile []byte) error {
	if err := os.MkdirAll(r.ProfileDirectory, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.ProfileDirectory, role+".pprof"), profile, 0o644)
}
