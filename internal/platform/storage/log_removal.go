package storage

// RemoveSegmentsBefore durably deletes the log's segments below number. Unlike Log.Prune it recycles
// none, so it may run while the log appends to a later segment.
func RemoveSegmentsBefore(directory FS, number uint64) error {
	names, err := directory.List()
	for _, name := range names {
		if segment, isSegment := parseSegmentName(name); err == nil && isSegment && segment < number {
			err = directory.Remove(name)
		}
	}
	if err != nil {
		return err
	}
	return directory.Sync()
}
