package cli

import (
	"os"

	"kiwara.example/kiwara/client"
)

// AcknowledgmentCommand is `kiwara acknowledgment`.
type AcknowledgmentCommand struct {
	Verify verifyCommand `cmd:"" help:"Check a saved acknowledgment against the matchers' keys, without a connection."`
}

type verifyCommand struct {
	File string `arg:"" help:"The file that --save-acknowledgment wrote."`
	networkFlags
}

func (c *verifyCommand) Run() error {
	network, err := client.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	acknowledgment, err := client.ReadAcknowledgment(c.File, network)
	if err != nil {
		return err
	}
	return c.printRow([]string{"valid", "batch", "envelope_id"}, true, acknowledgment.Batch, acknowledgment.EnvelopeID)
}

// reserveFile creates an empty file at path, and fails if one exists. release removes it if it is still empty.
func reserveFile(path string) (release func(), err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	return func() {
		if info, err := os.Stat(path); err == nil && info.Size() == 0 {
			os.Remove(path)
		}
	}, file.Close()
}
