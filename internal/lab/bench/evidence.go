package bench

import (
	"errors"
	"os"
	"path/filepath"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/operator/setup"
	"kiwara.example/kiwara/internal/platform/jsonfile"
)

const (
	historyFileName = "history.bin"
	reportFileName  = "report.json"
	// retainedHistoryBytes holds the history of about two million operations.
	retainedHistoryBytes = 256 << 20
)

// evidence retains the recent history, and saves it when the checker finds a violation.
type evidence struct {
	// parentDirectory is empty for the system's temporary directory.
	parentDirectory string
	limitBytes      int

	// parts has the unsaved parts, oldest first, and byteCount their size.
	parts     []retainedPart
	byteCount int
	// directory is empty until the first save. err is the first failure to save, which does not end the run.
	directory string
	err       error
}

type retainedPart struct {
	data []byte
	// lastBatch is the highest batch that data mentions.
	lastBatch uint64
}

// addPart drops the oldest parts beyond the limit, but none that the check of a batch above checkedBatch reads.
func (e *evidence) addPart(data []byte, segment *history.Segment, checkedBatch uint64) {
	e.parts = append(e.parts, retainedPart{data, findLastBatch(segment)})
	e.byteCount += len(data)
	for len(e.parts) > 1 && e.byteCount > e.limitBytes && e.parts[0].lastBatch <= checkedBatch {
		e.byteCount -= len(e.parts[0].data)
		e.parts[0] = retainedPart{}
		e.parts = e.parts[1:]
	}
}

func findLastBatch(segment *history.Segment) (batch uint64) {
	for i := range segment.Envelopes {
		batch = max(batch, segment.Envelopes[i].Batch)
	}
	for i := range segment.Settlements {
		batch = max(batch, segment.Settlements[i].Batch)
	}
	for i := range segment.MarketBatches {
		batch = max(batch, segment.MarketBatches[i].Batch)
	}
	for i := range segment.Reads {
		batch = max(batch, segment.Reads[i].Batch)
	}
	return batch
}

// saveParts moves the retained parts to the end of the history file.
func (e *evidence) saveParts() {
	if e.err == nil {
		e.err = e.appendParts()
	}
	e.parts, e.byteCount = nil, 0
}

func (e *evidence) appendParts() (err error) {
	if e.directory == "" {
		if err := e.createDirectory(); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(filepath.Join(e.directory, historyFileName), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, part := range e.parts {
		if err := history.WriteSegment(file, part.data); err != nil {
			return err
		}
	}
	return nil
}

func (e *evidence) createDirectory() (err error) {
	if e.directory, err = os.MkdirTemp(e.parentDirectory, "kiwara-violation-"); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(e.directory, historyFileName), []byte(history.FileHeader), 0o600)
}

// completeEvidence adds the report, the genesis and the local nodes' logs to a saved history, and names its directory in report.
func (r *run) completeEvidence(report *Report) {
	directory, err := r.analysis.evidence.directory, r.analysis.evidence.err
	if directory != "" {
		report.EvidenceDirectory = directory
		err = errors.Join(err,
			jsonfile.Write(filepath.Join(directory, reportFileName), report),
			jsonfile.Write(filepath.Join(directory, setup.GenesisFileName), r.genesis),
			r.copyLogs(directory),
		)
	}
	if err != nil {
		r.Logger.Warn("the evidence of the violations is incomplete", "error", err)
	}
}

func (r *run) copyLogs(directory string) error {
	if r.cluster == nil {
		return nil
	}
	for _, id := range r.cluster.NodeIDs() {
		path := r.cluster.LogPath(id)
		text, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(filepath.Join(directory, filepath.Base(filepath.Dir(path))+".log"), text, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
