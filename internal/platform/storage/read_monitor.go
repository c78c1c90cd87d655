package storage

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"sync"
)

const (
	// maxMonitoredFiles bounds the files whose failed read a ReadMonitor remembers.
	maxMonitoredFiles = 1024
	probeBytes        = 1 << 20
)

// ReadMonitor remembers the reads that gave EIO, to tell later whether the error was transient. It is safe for concurrent use.
type ReadMonitor struct {
	mutex sync.Mutex
	// failures holds the last failed read of each file, by path.
	failures map[string]failedRead
}

// failedRead has an empty range if the file could not be opened.
type failedRead struct {
	directory   FS
	offset, end int64
}

// Wrap returns root with its reads monitored. Call it once.
func (m *ReadMonitor) Wrap(root FS) FS {
	m.failures = map[string]failedRead{}
	return monitoredFS{root, m, ""}
}

// FindReadableFile repeats the failed reads, and returns the path of a file whose read succeeds, or "". It blocks.
func (m *ReadMonitor) FindReadableFile() string {
	m.mutex.Lock()
	failures := maps.Clone(m.failures)
	m.mutex.Unlock()
	for filePath, read := range failures {
		if err := read.repeat(path.Base(filePath)); err == nil {
			return filePath
		} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
			m.moveFailure(filePath, "")
		}
	}
	return ""
}

func (r failedRead) repeat(name string) error {
	file, err := r.directory.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	} else if size < r.offset {
		return io.EOF
	}
	buffer, end := make([]byte, min(probeBytes, r.end-r.offset)), min(size, r.end)
	for offset := r.offset; offset < end && err == nil; offset += probeBytes {
		_, err = file.ReadAt(buffer[:min(probeBytes, end-offset)], offset)
	}
	return err
}

func (m *ReadMonitor) addFailure(filePath string, read failedRead) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.failures) < maxMonitoredFiles {
		m.failures[filePath] = read
	}
}

// moveFailure follows a rename, or a removal if newPath is "".
func (m *ReadMonitor) moveFailure(oldPath, newPath string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	read, hasFailed := m.failures[oldPath]
	delete(m.failures, oldPath)
	delete(m.failures, newPath)
	if hasFailed && newPath != "" && path.Ext(newPath) != spareSuffix {
		m.failures[newPath] = read
	}
}

type monitoredFS struct {
	FS
	monitor *ReadMonitor
	// prefix is the directory's path, with a final slash unless it is the root.
	prefix string
}

func (d monitoredFS) Open(name string) (File, error) {
	file, err := d.FS.Open(name)
	if err == nil {
		return &monitoredFile{file, d, name}, nil
	}
	if IsUnreadable(err) {
		d.monitor.addFailure(d.prefix+name, failedRead{directory: d.FS})
	}
	return nil, err
}

func (d monitoredFS) Rename(oldName, newName string) error {
	err := d.FS.Rename(oldName, newName)
	if err == nil {
		d.monitor.moveFailure(d.prefix+oldName, d.prefix+newName)
	}
	return err
}

func (d monitoredFS) Sub(name string) (FS, error) { return d.wrapSub(name, d.FS.Sub) }

func (d monitoredFS) OpenSub(name string) (FS, error) { return d.wrapSub(name, d.FS.OpenSub) }

func (d monitoredFS) wrapSub(name string, open func(string) (FS, error)) (FS, error) {
	directory, err := open(name)
	if err != nil {
		return nil, err
	}
	return monitoredFS{directory, d.monitor, d.prefix + name + "/"}, nil
}

type monitoredFile struct {
	File
	directory monitoredFS
	name      string
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if IsUnreadable(err) {
		f.directory.monitor.addFailure(f.directory.prefix+f.name, failedRead{f.directory.FS, offset + int64(count), offset + int64(len(buffer))})
	}
	return count, err
}
