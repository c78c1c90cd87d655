//go:build !linux

package cluster

import "os/exec"

func startWithTimerSlack(command *exec.Cmd) error { return command.Start() }
