package datadir

import (
	"errors"

	"golang.org/x/sys/unix"
)

func readBirthTime(path string) (birthTime, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status); err != nil {
		return birthTime{}, err
	}
	if status.Mask&unix.STATX_BTIME == 0 || status.Btime.Sec == 0 {
		return birthTime{}, errors.ErrUnsupported
	}
	return birthTime{status.Btime.Sec, int64(status.Btime.Nsec)}, nil
}
