package cluster

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/datadir"
	"kiwara.example/kiwara/internal/operator/setup"
)

// controlNode calls action with the node's mutex held, and names the node in its error.
func (c *Cluster) controlNode(id node.ID, actionName string, action func(*localNode) error) error {
	local := c.nodes[id]
	local.mutex.Lock()
	defer local.mutex.Unlock()
	if local.isClosed {
		return fmt.Errorf("%s %s: the cluster has stopped", actionName, id)
	}
	if err := action(local); err != nil {
		return fmt.Errorf("%s %s: %w", actionName, id, err)
	}
	return nil
}

// Kill ends a node's process with SIGKILL, if it is running, and waits for it to exit.
func (c *Cluster) Kill(id node.ID) error {
	return c.controlNode(id, "kill", func(local *localNode) error {
		local.stopProcess(os.Kill)
		return nil
	})
}

// Terminate sends SIGTERM, waits for the process to exit, and fails unless its status is 0.
func (c *Cluster) Terminate(id node.ID) error {
	return c.controlNode(id, "terminate", func(local *localNode) error {
		if state := local.stopProcess(syscall.SIGTERM); state != nil && !state.Success() {
			return fmt.Errorf("%s:\n%s", state, local.readLogExcerpt())
		}
		return nil
	})
}

// Restart kills a node if it is running, and starts it. It does not wait until the node is ready.
func (c *Cluster) Restart(id node.ID) error {
	return c.controlNode(id, "start", func(local *localNode) error {
		local.stopProcess(os.Kill)
		return local.startProcess()
	})
}

// Pause suspends a node's process with SIGSTOP.
func (c *Cluster) Pause(id node.ID) error {
	return c.controlNode(id, "pause", func(local *localNode) error { return local.setPaused(true) })
}

// Resume reverses Pause.
func (c *Cluster) Resume(id node.ID) error {
	return c.controlNode(id, "resume", func(local *localNode) error { return local.setPaused(false) })
}

// Wipe kills a node and deletes its data directory.
func (c *Cluster) Wipe(id node.ID) error { return c.controlNode(id, "wipe", (*localNode).wipeData) }

// SaveDisk copies a node's data directory for Rollback. The node is paused during the copy, so
// the copy is what a crash at that moment would have left.
func (c *Cluster) SaveDisk(id node.ID) error {
	return c.controlNode(id, "save the disk of", func(local *localNode) error {
		wasPaused := local.process != nil && local.process.isPaused
		if err := errors.Join(os.RemoveAll(local.getPath(savedDirectoryName)), local.setPaused(true)); err != nil {
			return err
		}
		err := os.CopyFS(local.getPath(savedDirectoryName), os.DirFS(local.getPath(setup.DataDirectoryName)))
		return errors.Join(err, local.setPaused(wasPaused))
	})
}

// Rollback kills a node and replaces its data directory with the latest copy from SaveDisk.
// As after the restore of a disk image, the node cannot tell that it is a copy.
func (c *Cluster) Rollback(id node.ID) error {
	return c.controlNode(id, "roll back", func(local *localNode) error {
		if _, err := os.Stat(local.getPath(savedDirectoryName)); err != nil {
			return err
		}
		if err := local.wipeData(); err != nil {
			return err
		}
		if err := os.CopyFS(local.getPath(setup.DataDirectoryName), os.DirFS(local.getPath(savedDirectoryName))); err != nil {
			return err
		}
		return datadir.AcceptCopy(local.getPath(setup.DataDirectoryName))
	})
}

func (n *localNode) wipeData() error {
	n.stopProcess(os.Kill)
	return os.RemoveAll(n.getPath(setup.DataDirectoryName))
}
