package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"

	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/setup"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

type genesisCommand struct {
	Create genesisCreateCommand `cmd:"" help:"Assemble genesis.json and network.json from the nodes' descriptors."`
	Verify genesisVerifyCommand `cmd:"" help:"Validate a genesis, check that it lists the given nodes, and print its network ID."`
}

type genesisCreateCommand struct {
	Descriptors      []string             `arg:"" help:"The descriptor file of every node, in any order."`
	Name             string               `required:"" help:"The network's name."`
	Preset           protocol.Preset      `default:"single-site" help:"Timing parameters: single-site, multi-site or low-latency."`
	RevealMode       *protocol.RevealMode `placeholder:"trader|escrow" help:"Who opens sealed orders: their traders, or the matchers from an escrow. Default: that of the template, or escrow."`
	Template         string               `placeholder:"FILE" help:"A partial genesis with the initial assets, instruments, traders and balances. Its parameters override the preset's."`
	Administrator    *protocol.PublicKey  `placeholder:"PUBLIC_KEY" help:"Add a trader with this key who administers the network and receives its fees."`
	FeeAsset         string               `and:"fee-asset" placeholder:"SYMBOL" help:"Add an asset that the administrator issues and that withholding fees are paid in."`
	FeeAssetDecimals uint8                `and:"fee-asset" placeholder:"N" help:"That asset's number of fractional digits."`
	TestNetwork      bool                 `help:"Allow fault injection through the nodes' admin listeners."`
	OutputDirectory  string               `default:"." placeholder:"DIRECTORY" help:"Where to write the two files."`
	JSON             bool                 `help:"Print the network as JSON."`
}

func (c *genesisCreateCommand) Run() error {
	genesis, err := c.buildInitialState()
	if err != nil {
		return err
	}
	descriptors, err := config.ReadDescriptors(c.Descriptors...)
	if err != nil {
		return err
	}
	if err := setup.SetMembers(genesis, descriptors); err != nil {
		return err
	}
	network, err := setup.WriteGenesis(c.OutputDirectory, genesis)
	if err != nil {
		return err
	}
	if c.JSON {
		fmt.Fprint(os.Stderr, describeSiteLosses(network.ListSiteLosses()))
	}
	return printNetwork(network, c.JSON)
}

func (c *genesisCreateCommand) buildInitialState() (*protocol.Genesis, error) {
	genesis, err := setup.NewGenesis(c.Preset)
	if err == nil && c.Template != "" {
		err = readTemplate(c.Template, genesis)
	}
	if err != nil {
		return nil, err
	}
	if genesis.Parameters.TestNetwork && !c.TestNetwork {
		return nil, fmt.Errorf("%s: test_network is true, which allows fault injection: pass --test-network, or remove the field", c.Template)
	}
	genesis.Name, genesis.Parameters.TestNetwork = c.Name, c.TestNetwork
	if c.RevealMode != nil {
		genesis.Parameters.RevealMode = *c.RevealMode
	}
	if c.Administrator != nil {
		genesis.Administrator = protocol.TraderID(len(genesis.Traders))
		genesis.FeeAccount = genesis.FirstAccounts()[genesis.Administrator] + 1
		genesis.Traders = append(genesis.Traders, protocol.GenesisTrader{Key: *c.Administrator, AccountCount: 2})
	}
	if len(genesis.Traders) == 0 {
		return nil, errors.New("a network needs an administrator: pass --administrator, or a --template that lists traders")
	}
	return genesis, c.addFeeAsset(genesis)
}

// readTemplate gives the template's instruments the default price band, unless it sets band_ppm or is that of a
// workload, which must clear as it does on a local cluster.
func readTemplate(path string, genesis *protocol.Genesis) error {
	const unset = math.MinInt64
	genesis.BandPPM = unset
	err := jsonfile.Read(path, protocol.MaxGenesisBytes, genesis)
	if genesis.BandPPM == unset && genesis.Parameters.TestNetwork {
		genesis.BandPPM = 0
	} else if genesis.BandPPM == unset {
		genesis.BandPPM = protocol.DefaultBandPPM
	}
	return err
}

func (c *genesisCreateCommand) addFeeAsset(genesis *protocol.Genesis) error {
	if c.FeeAsset == "" {
		if len(genesis.Assets) == 0 {
			return errors.New("a network needs an asset for withholding fees: pass --fee-asset, or a --template that lists assets")
		}
		return nil
	}
	if err := protocol.CheckRange("administrator", int(genesis.Administrator), 0, len(genesis.Traders)-1); err != nil {
		return err
	}
	genesis.WithholdingFeeAsset = protocol.AssetID(len(genesis.Assets))
	genesis.Assets = append(genesis.Assets, protocol.Asset{
		Symbol: c.FeeAsset, Decimals: c.FeeAssetDecimals, IssuerAccount: genesis.FirstAccounts()[genesis.Administrator],
	})
	return nil
}

type genesisVerifyCommand struct {
	Genesis     string         `arg:"" help:"The genesis file."`
	Descriptors []string       `arg:"" optional:"" help:"Descriptor files that the genesis must list unchanged."`
	NetworkID   *protocol.Hash `placeholder:"HEX" help:"The network ID that the other operators announced."`
	JSON        bool           `help:"Print the network as JSON."`
}

func (c *genesisVerifyCommand) Run() error {
	_, network, err := config.ReadGenesis(c.Genesis)
	if err != nil {
		return err
	}
	if c.NetworkID != nil && *c.NetworkID != network.ID {
		return fmt.Errorf("%s has network ID %s, expected %s", c.Genesis, network.ID, c.NetworkID)
	}
	descriptors, err := config.ReadDescriptors(c.Descriptors...)
	if err != nil {
		return err
	}
	for i, descriptor := range descriptors {
		if err := setup.CheckMembership(network, descriptor); err != nil {
			return fmt.Errorf("%s: %w", c.Descriptors[i], err)
		}
	}
	return printNetwork(network, c.JSON)
}

func printNetwork(network *protocol.Network, asJSON bool) error {
	if asJSON {
		return printJSON(network.BuildFile())
	}
	parameters := network.ParametersAt(0)
	fmt.Fprintf(&stdout, "Network:       %s\nID:            %s\nTest network:  %t\n", escapeText(network.Name), network.ID, parameters.TestNetwork)
	fmt.Fprintf(&stdout, "Batches:       every %s, reveal window %s\n", parameters.BatchInterval(), parameters.RevealWindow())
	fmt.Fprintf(&stdout, "Rules:         version %d, reveal mode %s\n", parameters.RulesVersion, parameters.RevealMode)
	fmt.Fprintf(&stdout, "Quorum:        %d of %d matchers\n", network.Quorum(), len(network.Matchers))
	fmt.Fprintf(&stdout, "Ledger:        %d shards, %d replicas each\n\n", parameters.ShardCount, parameters.ReplicaCount)
	table := newTableWriter()
	fmt.Fprintln(table, "NODE\tNAME\tADDRESS\tKEY\tSITE")
	for _, id := range network.ListNodes() {
		member := network.GetMember(id)
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", id, escapeText(member.Name), escapeText(cmp.Or(member.Address, member.ClientAddress)), member.Key, escapeText(network.GetSite(id)))
	}
	fmt.Fprint(table, "\n", describeSiteLosses(network.ListSiteLosses()))
	return table.Flush()
}

// escapeText keeps the control characters in another operator's file from forging lines of output.
func escapeText(text string) string {
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}
