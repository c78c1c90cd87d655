// Command simulate runs the simulator on variants of the production code, which
// it builds with "go test -overlay" so that the source tree never contains them.
// Run it from the repository root.
package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"

	"github.com/alecthomas/kong"
)

type commandLine struct {
	Seeds seedsCommand `cmd:"" help:"Run a range of seeds, with a hash in place of Ed25519."`
	Bugs  bugsCommand  `cmd:"" help:"Inject known bugs one at a time, and fail unless the simulator finds each."`
}

func main() {
	context := kong.Parse(&commandLine{}, kong.Name("simulate"), kong.UsageOnError())
	context.FatalIfErrorf(context.Run())
}

type seedsCommand struct {
	First       uint64   `default:"1" help:"First seed."`
	Count       int      `default:"1" help:"Number of seeds."`
	Trace       bool     `help:"Print the faults, the decisions and the nodes' logs."`
	SmallLimits bool     `default:"true" negatable:"" help:"Shrink segment, page and cache sizes, so that short runs exceed them."`
	TestFlags   []string `arg:"" optional:"" help:"Further flags for go test, after --."`
}

func (c *seedsCommand) Run() error {
	flags := []string{"-v", fmt.Sprint("-first-seed=", c.First), fmt.Sprint("-seeds=", c.Count), fmt.Sprint("-log=", c.Trace)}
	var patches []patch
	if c.SmallLimits {
		patches = smallLimitPatches
	}
	return runSimulator(patches, append(flags, c.TestFlags...), func(command *exec.Cmd) error {
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		return command.Run()
	})
}

type bugsCommand struct {
	Count int `default:"40" help:"Number of seeds for each bug."`
}

func (c *bugsCommand) Run() error {
	var failures []error
	for _, b := range bugs {
		failures = append(failures, runSimulator(b.patches, []string{fmt.Sprint("-seeds=", c.Count)}, func(command *exec.Cmd) error {
			output, _ := command.CombinedOutput() // The test is expected to fail.
			matches := regexp.MustCompile(`seed \d+: .*`+b.symptom+`.*`).FindAll(output, -1)
			if len(matches) == 0 {
				return fmt.Errorf("bug %q: no seed reported %q:\n%.4000s", b.name, b.symptom, output)
			}
			fmt.Printf("%s: found by %d of %d seeds\n    %s\n", b.name, len(matches), c.Count, matches[0])
			return nil
		}))
	}
	return errors.Join(failures...)
}

// runSimulator passes run the command that tests the seeds with patches applied.
func runSimulator(patches []patch, flags []string, run func(*exec.Cmd) error) error {
	directory, err := os.MkdirTemp("", "kiwara-overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	files, err := applyPatches(".", append(patches, hashSignaturePatches...))
	if err != nil {
		return err
	}
	overlayPath, err := writeOverlay(directory, files)
	if err != nil {
		return err
	}
	arguments := []string{"test", "./internal/simulation", "-overlay=" + overlayPath, "-vet=off", "-count=1", "-timeout=0", "-run=^TestSeeds$"}
	command := exec.Command("go", append(arguments, flags...)...)
	// A run's live heap is a few MiB, so the default would collect continuously.
	command.Env = append(os.Environ(), "GOGC=800")
	return run(command)
}
