//go:build !unix

package cluster

import (
	"errors"
	"os"
	"syscall"
)

func newProcessAttributes() *syscall.SysProcAttr { return nil }

func sendPauseSignal(*os.Process, bool) error { return errors.ErrUnsupported }
