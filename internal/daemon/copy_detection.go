package daemon

import (
	"context"
	"errors"
	"time"

	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/datadir"
)

// birthTimeInterval is the age from which a backup of a running node is detected even if it is restored in place.
const birthTimeInterval = 10 * time.Second

// detectCopy treats a copied data directory like an empty one, because it may be a backup that lacks what this key has signed or announced since.
func (d *daemon) detectCopy() error {
	if d.id.Role == node.RoleGateway {
		return nil
	}
	d.services = append(d.services, d.renewBirthTime)
	d.isCopy = datadir.IsCopy(d.configuration.DataDirectory)
	if !d.isCopy {
		return nil
	}
	d.logger.Warn("the data directory is a copy, and may be an old one: this node does not vote or count as a witness until it has caught up with running nodes. "+
		"If the whole network was restored, use 'kiwara recover'; if it was moved, see \"Moving a stopped network\" in docs/operations.md", "directory", d.configuration.DataDirectory)
	if d.id.Role == node.RoleLedger {
		return witnessfile.RecordUnconfirmed(d.fileSystem)
	}
	return nil
}

// renewBirthTime leaves the record of a copy as it is until the node is ready, so that a restart before then detects the copy again.
func (d *daemon) renewBirthTime(ctx context.Context) error {
	if d.isCopy {
		select {
		case <-ctx.Done():
		case <-d.firstReady:
		}
	}
	for ticks := time.Tick(birthTimeInterval); ctx.Err() == nil; {
		err := datadir.RecordBirthTime(d.configuration.DataDirectory)
		if errors.Is(err, errors.ErrUnsupported) {
			d.logger.Info("the file system has no birth times, so a restore from a backup looks like a restart")
			return nil
		} else if err != nil {
			d.logger.Warn("storing the birth time failed", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
	return nil
}
