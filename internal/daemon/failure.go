package daemon

import (
	"errors"
	"io/fs"

	"kiwara.example/kiwara/internal/platform/storage"
)

// failureFileName holds the error with which the node last exited. A supervisor restarts a node too
// quickly for a scrape to see it down, so the next run reports the error.
const failureFileName = "failure"

// loadFailure sets previousFailure.
func (d *daemon) loadFailure() error {
	content, _ := storage.ReadFile(d.fileSystem, failureFileName) // An unreadable file reports nothing.
	d.previousFailure = string(content)
	d.metrics.SetGauge("node_failed", convertToGauge(d.previousFailure != ""))
	return nil
}

// storeFailure records cause or, after a clean shutdown, clears the record.
func (d *daemon) storeFailure(cause error) {
	var err error
	if cause != nil {
		err = storage.WriteFile(d.fileSystem, failureFileName, []byte(cause.Error()))
	} else {
		err = d.fileSystem.Remove(failureFileName)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("storing the exit status failed", "error", err)
	}
}

func convertToGauge(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
