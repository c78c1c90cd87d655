package fix

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	// sessionFileFormat names an empty file, so that the session's ID survives any damage to the journal.
	sessionFileFormat = "session-%016x"
	// earlierOrdersFileName lists the orders that were open or pending when the session file was created, if there were any.
	earlierOrdersFileName = "earlier-orders"
)

// ownership identifies the directory's orders at the exchange without a usable journal.
type ownership struct {
	// sessionID is 0 if the directory has no session file.
	sessionID uint64
	// earlierIDs has the client order IDs of the orders that release 0.5.0 or earlier placed, whose records name no
	// session. It may lack some if earlierErr is set.
	earlierIDs map[uint64]bool
	earlierErr error
}

// readOwnership reads the earlier orders only under CancelOnDisconnect, which alone needs them.
func (o *Options) readOwnership(directory storage.FS) (owned ownership, err error) {
	owned.sessionID, err = readSessionID(directory)
	if err != nil || !o.CancelOnDisconnect {
		return owned, err
	}
	if owned.sessionID == 0 {
		owned.earlierIDs, err = scanOrderIDs(directory, o.buildIdentity())
		owned.earlierErr = cmp.Or(err, errors.New("the directory names no session, so only the orders of the journal's intact entries are known"))
		return owned, nil
	}
	content, err := storage.ReadFile(directory, earlierOrdersFileName)
	if err == nil {
		err = json.Unmarshal(content, &owned.earlierIDs)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		owned.earlierErr = err
	}
	return owned, nil
}

// readSessionID returns 0 if directory has no session file.
func readSessionID(directory storage.FS) (id uint64, err error) {
	names, err := directory.List()
	for _, name := range names {
		_, scanErr := fmt.Sscanf(name, sessionFileFormat, &id)
		if scanErr == nil {
			return id, nil
		}
	}
	return 0, err
}

// scanOrderIDs returns the client order IDs in the intact entries of a journal.
func scanOrderIDs(directory storage.FS, id identity) (map[uint64]bool, error) {
	ids := map[uint64]bool{}
	_, err := storage.ScanLog(directory, storage.LogOptions{SkipDamage: true}, func(_ storage.Position, record []byte) error {
		e, err := decodeEntry(record, id)
		if err != nil {
			return err
		}
		if e.Checkpoint != nil {
			for _, o := range e.Checkpoint.Orders {
				ids[o.ClientOrderID] = true
			}
		}
		for _, r := range e.Requests {
			if r.Order != nil {
				ids[r.Order.ClientOrderID] = true
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return ids, nil
}

// listActiveIDs returns the client order IDs of the open and pending versions.
func (s *state) listActiveIDs() map[uint64]bool {
	ids := map[uint64]bool{}
	for _, o := range s.Orders {
		if o.isActive() {
			ids[o.ClientOrderID] = true
		}
	}
	return ids
}

// writeFiles creates the session file last, so that a start after a crash repeats both steps.
func (o *ownership) writeFiles(directory storage.FS) error {
	if len(o.earlierIDs) > 0 {
		content, _ := json.Marshal(o.earlierIDs) // It cannot fail for this type.
		if err := storage.WriteFile(directory, earlierOrdersFileName, content); err != nil {
			return err
		}
	}
	file, err := directory.Create(fmt.Sprintf(sessionFileFormat, o.sessionID))
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), directory.Sync())
}
