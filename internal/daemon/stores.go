package daemon

import "kiwara.example/kiwara/internal/platform/objectstore"

func (d *daemon) openArchiveStores() ([]objectstore.Store, error) {
	stores, err := objectstore.OpenForNode(d.fileSystem, d.network.ID.String(), d.configuration.ConfiguredStorePaths, d.configuration.Archive.Stores...)
	if len(stores) > 0 {
		for _, name := range []string{"archive_errors", "archive_unusable_copies", "archive_dropped_objects"} {
			d.environment.Metrics().AddCounter(name, 0)
		}
	}
	return stores, err
}
