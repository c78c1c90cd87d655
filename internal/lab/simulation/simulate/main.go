// Command simulate runs the simulator on variants of the production code, which
// it builds with "go test -overlay" so that the source tree never contains them.
// Run it from the repository root.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/internal/platform/parallel"
)

const (
	voterRunFlag     = "-run=^TestSeedsWithVoterChanges$"
	powerLossRunFlag = "-run=^TestSeedsWithPowerLoss$"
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
	Archive     bool     `help:"Archive to two faulty stores, prune the ledger, and audit the archive." xor:"run"`
	Voters      bool     `help:"Move shards, replace ledger keys, revoke hosts, wipe disks and roll back every matcher, and check the ledger's disks." xor:"run"`
	PowerLoss   bool     `help:"Reorder the matchers' syncs, cut the power, damage one copy of every vote log, and check the disk at every signature." xor:"run"`
	Books       bool     `help:"Follow book streams, and compare them with each other and with the depth." xor:"run"`
	TestFlags   []string `arg:"" optional:"" help:"Further flags for go test, after --."`
}

func (c *seedsCommand) Run() error {
	flags := []string{"-v", fmt.Sprint("-first-seed=", c.First), fmt.Sprint("-seeds=", c.Count), fmt.Sprint("-log=", c.Trace)}
	if c.Archive {
		flags = append([]string{"-run=^TestSeedsWithArchive$"}, flags...)
	}
	if c.Books {
		flags = append([]string{"-run=^TestSeedsWithBooks$"}, flags...)
	}
	if c.Voters {
		flags = append([]string{voterRunFlag}, flags...)
	}
	if c.PowerLoss {
		flags = append([]string{powerLossRunFlag}, flags...)
	}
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
	MaxCount int  `default:"1000" help:"Number of seeds after which a bug counts as missed."`
	Voters   bool `help:"Inject the bugs in the rules for ledger voters instead, into the runs of seeds --voters."`
}

func (c *bugsCommand) Run() error {
	selected := slices.Concat(bugs, syncOrderBugs)
	if c.Voters {
		selected = voterBugs
	}
	failures := make([]error, len(selected))
	parallel.Run(len(selected), (runtime.GOMAXPROCS(0)+3)/4, func(index int) { failures[index] = c.findBug(selected[index]) })
	return errors.Join(failures...)
}

func (c *bugsCommand) findBug(b bug) error {
	const seedsPerAttempt = 10
	symptom := regexp.MustCompile(`seed \d+: .*` + b.symptom + `.*`)
	var output []byte
	for first := 1; first <= c.MaxCount; first += seedsPerAttempt {
		flags := []string{fmt.Sprint("-first-seed=", first), fmt.Sprint("-seeds=", seedsPerAttempt)}
		patches := b.patches
		if c.Voters {
			// With small limits, new replicas install snapshots and have gaps.
			patches, flags = slices.Concat(patches, smallLimitPatches), append(flags, voterRunFlag)
		}
		if slices.ContainsFunc(syncOrderBugs, func(other bug) bool { return other.name == b.name }) {
			flags = append(flags, powerLossRunFlag)
		}
		err := runSimulator(patches, flags, func(command *exec.Cmd) error {
			output, _ = command.CombinedOutput() // The test is expected to fail.
			if bytes.Contains(output, []byte("[build failed]")) {
				return fmt.Errorf("bug %q does not compile:\n%s", b.name, output)
			}
			return nil
		})
		if err != nil {
			return err
		}
		if match := symptom.Find(output); match != nil {
			fmt.Printf("%s\n    %s\n", b.name, match)
			return nil
		}
	}
	return fmt.Errorf("bug %q: no seed reported %q:\n%.4000s", b.name, b.symptom, output)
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
	arguments := []string{"test", "./internal/lab/simulation", "-overlay=" + overlayPath, "-vet=off", "-count=1", "-timeout=0", "-run=^TestSeeds$"}
	command := exec.Command("go", append(arguments, flags...)...)
	// A run's live heap is a few MiB, so the default would collect continuously.
	command.Env = append(os.Environ(), "GOGC=800")
	return run(command)
}
