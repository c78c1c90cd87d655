// Command kiwara is the one binary of the Kiwara exchange: every node role, the operator and
// trader tools, the demo and the benchmark. Each file holds one command's flags and wiring.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"reflect"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/internal/frontend/cli"
	"kiwara.example/kiwara/internal/platform/buildinfo"
	"kiwara.example/kiwara/internal/platform/logqueue"
	"kiwara.example/kiwara/internal/platform/shutdown"
	"kiwara.example/kiwara/internal/protocol"
)

// commandLine lists the commands. Each has the method Run() error or Run(context.Context) error;
// the context is cancelled by the signals of package shutdown.
type commandLine struct {
	Version kong.VersionFlag `help:"Print the version and exit."`

	// Local clusters.
	Bench benchCommand `cmd:"" group:"local" help:"Run a workload, inject its faults and check every promise."`
	Demo  demoCommand  `cmd:"" group:"local" help:"Run a local cluster with simulated trading and a web console."`

	// Trading.
	Order          cli.OrderCommand          `cmd:"" group:"trading" help:"Place, replace, cancel and list orders."`
	Balances       cli.BalancesCommand       `cmd:"" group:"trading" help:"Show your balances, with their reserved and available parts."`
	Fills          cli.FillsCommand          `cmd:"" group:"trading" help:"Show your latest fills."`
	Statement      cli.StatementCommand      `cmd:"" group:"trading" help:"Export your fills and balance changes as CSV."`
	Market         cli.MarketCommand         `cmd:"" group:"trading" help:"List, watch and administer markets."`
	Asset          cli.AssetCommand          `cmd:"" group:"trading" help:"List, transfer, issue and register assets."`
	Trader         cli.TraderCommand         `cmd:"" group:"trading" help:"Manage accounts and keys, and register traders."`
	Account        cli.AccountCommand        `cmd:"" group:"trading" help:"Block, freeze and inspect accounts."`
	Admin          cli.AdminCommand          `cmd:"" group:"trading" help:"Manage roles, approve proposals and read the log of administrative actions."`
	Proof          cli.ProofCommand          `cmd:"" group:"trading" help:"Save the proof of a fill, a transfer or a balance, and verify one offline."`
	Resolve        cli.ResolveCommand        `cmd:"" group:"trading" help:"Find out whether a command with an unknown status was applied, rejected or expired."`
	Acknowledgment cli.AcknowledgmentCommand `cmd:"" group:"trading" help:"Verify a saved acknowledgment offline."`
	Fix            fixCommand                `cmd:"" group:"trading" help:"Run a FIX 4.4 bridge beside your key."`
	FixFeed        fixFeedCommand            `cmd:"" group:"trading" help:"Serve market data and a drop copy of your fills over FIX 4.4."`
	Rest           restCommand               `cmd:"" group:"trading" help:"Run an HTTP and JSON bridge beside your key."`
	Index          indexCommand              `cmd:"" group:"trading" help:"Copy your fills, or every market's candles, into PostgreSQL or SQLite."`
	Clear          clearCommand              `cmd:"" group:"trading" help:"Run one auction offline with the production code."`

	// Nodes.
	Matcher nodeCommand `cmd:"" group:"nodes" help:"Run a matcher, which orders and clears batches."`
	Ledger  nodeCommand `cmd:"" group:"nodes" help:"Run a ledger node, which stores settled batches."`
	Gateway nodeCommand `cmd:"" group:"nodes" help:"Run a gateway, which serves traders."`

	// Operations.
	Key          keyCommand          `cmd:"" group:"operations" help:"Generate or show a key."`
	Init         initCommand         `cmd:"" group:"operations" help:"Create a node's key, public descriptor and configuration."`
	Genesis      genesisCommand      `cmd:"" group:"operations" help:"Assemble or verify a network's genesis."`
	Amendment    amendmentCommand    `cmd:"" group:"operations" help:"Change a network's rules, parameters or nodes with a quorum of operators."`
	Rotate       rotateCommand       `cmd:"" group:"operations" help:"Replace your node's key."`
	Status       statusCommand       `cmd:"" group:"operations" help:"Show the state of running nodes. Fails unless all are ready."`
	CanStop      canStopCommand      `cmd:"" group:"operations" help:"Check that a node can safely be stopped or wiped now. Fails otherwise."`
	Archive      archiveCommand      `cmd:"" group:"operations" help:"Create a directory store for the archive."`
	CheckUpgrade checkUpgradeCommand `cmd:"" group:"operations" help:"Check that data directories of release 0.5.0 or earlier need no step before the upgrade. Changes nothing."`
	AcceptLoss   acceptLossCommand   `cmd:"" group:"operations" help:"Let the matchers count a stopped ledger node whose data was lost, although settled batches may be lost with it."`
	Recover      recoverCommand      `cmd:"" group:"operations" help:"Restart a network that has lost every matcher disk, every ledger disk, or both."`
	Audit        auditCommand        `cmd:"" group:"operations" help:"Recompute or export archived batches, or verify nodes' data directories."`
}

func main() {
	ctx := shutdown.NotifyContext()
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	command := kong.Parse(selectGrammar(os.Args[1]), append(cli.NewNumberOptions(),
		kong.Name("kiwara"),
		kong.Description("A sealed batch-auction exchange that tolerates Byzantine matchers."),
		kong.Vars{"version": "kiwara " + buildinfo.FormatVersion(protocol.Release)},
		kong.Groups{"local": "Local clusters:", "trading": "Trading:", "nodes": "Nodes:", "operations": "Operations:"},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	command.FatalIfErrorf(cmp.Or(rejectEmptyArguments(os.Args), rejectRepeatedFlags(command)))
	command.FatalIfErrorf(command.Run())
	command.FatalIfErrorf(stdout.err)
	os.Exit(shutdown.GetExitStatus(ctx))
}

// selectGrammar returns a commandLine without the other commands if argument names one. Building them all takes
// longer than the rest of a process's start.
func selectGrammar(argument string) any {
	grammar := reflect.TypeFor[commandLine]()
	version, _ := grammar.FieldByName("Version")
	command, isKnown := grammar.FieldByNameFunc(func(name string) bool { return strings.EqualFold(name, strings.ReplaceAll(argument, "-", "")) })
	if isKnown && command.Name != version.Name {
		grammar = reflect.StructOf([]reflect.StructField{version, command})
	}
	return reflect.New(grammar).Interface()
}

// surviveClosedLog makes a write to a closed stdout or stderr fail, where it would end the process with SIGPIPE.
// Servers call it. signal.Ignore would also apply to child processes.
func surviveClosedLog() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// startLogQueue makes the default logger independent of the reader of stderr. The caller closes the result.
func startLogQueue() *logqueue.Writer {
	writer := logqueue.NewWriter(os.Stderr)
	log.SetOutput(writer)
	return writer
}

// rejectEmptyArguments keeps an unset shell variable from acting like an absent flag.
func rejectEmptyArguments(arguments []string) error {
	for i, argument := range arguments[1:] {
		if name, value, hasValue := strings.Cut(argument, "="); argument == "" {
			return fmt.Errorf("the argument after %s is empty, expected a value", arguments[i])
		} else if strings.HasPrefix(name, "--") && hasValue && value == "" {
			return fmt.Errorf("%s is empty, expected a value", name)
		}
	}
	return nil
}

// rejectRepeatedFlags keeps a later value from silently replacing an earlier one. The local cluster commands allow
// that, so that a script can override its own defaults.
func rejectRepeatedFlags(command *kong.Context) error {
	if group := command.Selected().Group; group != nil && group.Key == "local" {
		return nil
	}
	counts := map[*kong.Flag]int{}
	for _, element := range command.Path {
		if flag := element.Flag; flag != nil {
			if counts[flag]++; counts[flag] > 1 && !flag.IsCumulative() || flag.IsMap() && counts[flag] > flag.Target.Len() {
				return fmt.Errorf("--%s is repeated, and one value would replace the other", flag.Name)
			}
		}
	}
	return nil
}
