package daemon

// measureDiskUse returns the part of the file system at path that is not available, or 0 if that is unknown.
func measureDiskUse(path string) float64 {
	freeBytes, totalBytes := measureDisk(path)
	if totalBytes == 0 {
		return 0
	}
	return 1 - float64(freeBytes)/float64(totalBytes)
}
