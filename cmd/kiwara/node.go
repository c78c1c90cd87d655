package main

import (
	"context"
	"io"
	"os"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/internal/daemon"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/memory"
)

// nodeCommand is the commands matcher, ledger and gateway, each named after the role that it runs.
type nodeCommand struct {
	Config           string `required:"" placeholder:"FILE" help:"The node's configuration file, as written by 'kiwara init'."`
	ExitOnStdinClose bool   `help:"Shut down when standard input closes, so that the node ends with the process that started it."`
}

func (c *nodeCommand) Run(ctx context.Context, parsed *kong.Context) error {
	surviveClosedLog()
	var role node.Role
	if err := role.UnmarshalText([]byte(parsed.Selected().Name)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.ExitOnStdinClose {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // An error also means that the input has closed.
			cancel()
		}()
	}
	memory.EnableHugePages()
	return daemon.RunProcess(ctx, role, c.Config, os.Stderr, byzantineBehaviors)
}
