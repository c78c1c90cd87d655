//go:build !linux

package affinity

import "errors"

var errUnsupported = errors.New("CPU affinity requires Linux")

// ReadAllowed fails on this system.
func ReadAllowed() (CPUs, error) { return nil, errUnsupported }

// ConfineProcess fails on this system.
func (CPUs) ConfineProcess() error { return errUnsupported }

func (CPUs) confineThread(int) error { return errUnsupported }
