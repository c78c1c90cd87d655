package tradecli

import "kiwara.example/kiwara/client"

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
