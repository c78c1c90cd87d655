// Command promisecheck runs the promise check, prints its report as JSON, and fails on a violation.
package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/internal/lab/promisecheck"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/shutdown"
)

type commandLine struct {
	promisecheck.Options
	TimeLimits   bool   `default:"true" negatable:"" help:"Also check the limits that need a machine with idle CPUs."`
	WriteGenesis string `placeholder:"FILE" help:"Write the genesis template that --network needs, and exit."`
}

func (c *commandLine) Run() error {
	if c.WriteGenesis != "" {
		return jsonfile.Write(c.WriteGenesis, promisecheck.BuildGenesis(c.Options))
	}
	record, err := promisecheck.Run(shutdown.NotifyContext(), c.Options)
	if err != nil {
		return err
	}
	report, encoder := promisecheck.Check(record, c.TimeLimits), json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(report); err != nil || len(report.Violations) == 0 {
		return err
	}
	return fmt.Errorf("%d checks failed with --seed %d", len(report.Violations), c.Seed)
}

func main() {
	command := kong.Parse(&commandLine{}, kong.Description("Check Kiwara's promises on real processes under load and faults."))
	command.FatalIfErrorf(command.Run())
}
