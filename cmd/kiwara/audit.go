package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/datadir"
	"kiwara.example/kiwara/internal/operator/audit"
	"kiwara.example/kiwara/internal/platform/storage"
)

const auditProgressBatches = 1000

type auditCommand struct {
	Directories       []string `arg:"" optional:"" name:"data-directory" type:"existingdir" help:"Data directories of ledger nodes (at least one) and matchers. The nodes may be running."`
	Genesis           string   `required:"" placeholder:"FILE" help:"The network's genesis, which is the only input that the audit trusts."`
	Amendments        []string `name:"amendment" placeholder:"FILE" help:"The network's amendments, in order."`
	JSON              bool     `help:"Print JSON, with each asset's supply and sum."`
	archiveAuditFlags `group:"Archive:"`
}

// Validate is called by the parser.
func (c *auditCommand) Validate() error {
	switch hasArchive := len(c.Archive) > 0; {
	case hasArchive == (len(c.Directories) > 0):
		return errors.New("expected either data directories or --archive")
	case !hasArchive && (c.From != audit.Bound{} || c.To != audit.Bound{} || c.Export != "" || c.Jobs != 0):
		return errors.New("--from, --to, --export and --jobs require --archive")
	case (c.Export == audit.Holders) != (c.Asset != ""), c.Export == audit.Holders && c.From != audit.Bound{}:
		return errors.New("--export holders and --asset need each other, and exclude --from")
	case c.Follow != "" && (c.Export == "" || c.Export == audit.Holders || c.To != audit.Bound{}):
		return errors.New("--follow needs --export of another table than holders, and excludes --to")
	case c.JSON && c.Export != "":
		return errors.New("--export prints CSV, so it excludes --json")
	}
	return nil
}

func (c *auditCommand) Run(ctx context.Context) error {
	genesis, network, err := config.ReadGenesis(c.Genesis, c.Amendments...)
	if err != nil {
		return err
	}
	if len(c.Archive) > 0 {
		return c.auditArchive(ctx, genesis, network)
	}
	sources := make([]audit.Source, len(c.Directories))
	for i, directory := range c.Directories {
		var path string
		if sources[i].Node, path, err = datadir.Find(directory, network.ID); err != nil {
			return err
		}
		sources[i].FS = storage.OpenReadOnlyDirectory(path)
	}
	report, err := audit.Run(ctx, genesis, network, sources, func(batch uint64) {
		if batch%auditProgressBatches == 0 {
			fmt.Fprintf(os.Stderr, "verified batch %d\n", batch)
		}
	})
	if err != nil {
		return err
	}
	return c.printReport(report, report.Findings)
}

func (c *auditCommand) printReport(report fmt.Stringer, findings []string) (err error) {
	if c.JSON {
		err = printJSON(report)
	} else {
		_, err = fmt.Print(report)
	}
	if err == nil && len(findings) > 0 {
		return fmt.Errorf("the audit has %d findings", len(findings))
	}
	return err
}
