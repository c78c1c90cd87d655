package main

import (
	"context"
	"fmt"
	"os"

	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/datadir"
	"kiwara.example/kiwara/internal/operator/audit"
	"kiwara.example/kiwara/internal/platform/storage"
)

const auditProgressBatches = 1000

type auditCommand struct {
	Directories []string `arg:"" name:"data-directory" type:"existingdir" help:"Data directories of ledger nodes (at least one) and matchers. The nodes may be running."`
	Genesis     string   `required:"" placeholder:"FILE" help:"The network's genesis, which is the only input that the audit trusts."`
	Amendments  []string `name:"amendment" placeholder:"FILE" help:"The network's amendments, in order."`
	JSON        bool     `help:"Print JSON, with each asset's supply and sum."`
}

func (c *auditCommand) Run(ctx context.Context) error {
	genesis, network, err := config.ReadGenesis(c.Genesis, c.Amendments...)
	if err != nil {
		return err
	}
	sources := make([]audit.Source, len(c.Directories))
	for i, directory := range c.Directories {
		var path string
		if sources[i].Node, path, err = datadir.Find(directory, network.ID); err != nil {
			return err
		}
		if sources[i].FS, err = storage.OpenDirectory(path); err != nil {
			return err
		}
	}
	report, err := audit.Run(ctx, genesis, network, sources, func(batch uint64) {
		if batch%auditProgressBatches == 0 {
			fmt.Fprintf(os.Stderr, "verified batch %d\n", batch)
		}
	})
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		_, err = fmt.Print(report)
	}
	if err == nil && len(report.Findings) > 0 {
		return fmt.Errorf("the audit has %d findings", len(report.Findings))
	}
	return err
}
