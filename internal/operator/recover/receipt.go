package recover

import (
	"errors"
	"fmt"
	"io/fs"

	"kiwara.example/kiwara/internal/platform/storage"
)

// A matcher that starts from one plan twice can vote twice in a view, and five such matchers give a batch a second result. Its
// data directory is lost by then, and an archive lags or does not exist. So an installation leaves a receipt with what a second
// one would need: the plan and the key. A receipt is empty until its installation is complete.

// ReceiptDirectory is a directory outside the node's data directory.
type ReceiptDirectory struct {
	Path string
	FS   storage.FS
}

func (i *Installation) formatReceiptName() string {
	return fmt.Sprintf("installed-matcher-%d-%.16s", i.Target.Node.Index, i.Plan.GetRecovery().Digest(i.Network).String())
}

// checkReceipts returns an error if the plan's recovery has been installed for this matcher.
func (i *Installation) checkReceipts() error {
	var paths []string
	for _, directory := range i.ReceiptDirectories {
		content, err := storage.ReadFile(directory.FS, i.formatReceiptName())
		if storage.IsUnavailable(err) {
			return err
		} else if len(content) > 0 || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
			paths = append(paths, directory.Path+"/"+i.formatReceiptName())
		}
	}
	if len(paths) == 0 {
		return nil
	}
	return fmt.Errorf("this plan has been installed on this matcher before, so the network may have used the batches from %d. "+
		"If the other nodes have their data, start this one without the plan; otherwise build a new plan. "+
		"Only if no matcher has ever started with the plan, delete %q and repeat this command", i.Plan.GetResumeBatch(), paths)
}

// writeReceipts succeeds if one of the directories is writable.
func (i *Installation) writeReceipts(content string) error {
	var failures []error
	for _, directory := range i.ReceiptDirectories {
		if err := storage.WriteFile(directory.FS, i.formatReceiptName(), []byte(content)); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", directory.Path, err))
		}
	}
	if len(failures) == 0 || len(failures) < len(i.ReceiptDirectories) {
		return nil
	}
	return fmt.Errorf("cannot record the installation; make one of these directories writable: %w", errors.Join(failures...))
}
