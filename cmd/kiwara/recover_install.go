package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"kiwara.example/kiwara/internal/daemon"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/datadir"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/storage"
)

type recoverInstallCommand struct {
	Directory string   `arg:"" name:"plan-directory" type:"existingdir" help:"The signed plan and its files."`
	Config    []string `required:"" sep:"none" placeholder:"FILE" help:"A node's configuration file or directory, or a directory of node directories. May be repeated."`
}

func (c *recoverInstallCommand) Run(ctx context.Context) error {
	var errs []error
	for _, target := range c.Config {
		paths, err := resolveConfigFiles(target)
		errs = append(errs, err)
		for _, path := range paths {
			if err == nil {
				errs = append(errs, c.installOnNode(ctx, path))
			}
		}
	}
	return errors.Join(errs...)
}

func (c *recoverInstallCommand) installOnNode(ctx context.Context, configPath string) error {
	configuration, err := config.ReadNode(configPath)
	if err != nil {
		return err
	}
	genesis, network, id, err := daemon.Identify(configuration)
	if err != nil {
		return err
	}
	installation := disaster.Installation{Genesis: genesis, Network: network, IsPruning: configuration.Archive.RetainedBatches > 0, OnBatch: newBatchProgress("stored")}
	var planErr, filesErr, storesErr, keyErr error
	installation.Key, keyErr = keyfile.Read(configuration.KeyFile)
	installation.Plan, planErr = readPlan(c.Directory, network)
	installation.Files, filesErr = storage.OpenDirectory(c.Directory)
	installation.Stores, storesErr = objectstore.Open(network.ID.String(), configuration.Archive.Stores...)
	if err := errors.Join(planErr, filesErr, storesErr, keyErr); err != nil {
		return err
	}
	installation.ReceiptDirectories = []disaster.ReceiptDirectory{{Path: c.Directory, FS: installation.Files}}
	// The key's directory need not be accessible beyond that file.
	if files, err := storage.OpenDirectory(filepath.Dir(configuration.KeyFile)); err == nil {
		installation.ReceiptDirectories = append(installation.ReceiptDirectories, disaster.ReceiptDirectory{Path: filepath.Dir(configuration.KeyFile), FS: files})
	}
	var lock io.Closer
	initialKey := daemon.SelectInitialKey(genesis, id, installation.Key.PublicKey())
	if installation.Target, lock, err = lockDataDirectory(configuration.DataDirectory, network, id, initialKey); err != nil {
		return err
	}
	defer lock.Close()
	printReplacedKeys(network, installation.Plan)
	if err := installation.Install(ctx); err != nil {
		return fmt.Errorf("install on %s: %w", id, err)
	}
	// The plan has confirmed the last settled batch, so a directory that was restored for it is no longer in doubt.
	if err := datadir.AcceptCopy(configuration.DataDirectory); err != nil {
		return fmt.Errorf("install on %s: %w", id, err)
	}
	if installation.MissingBatch != 0 {
		fmt.Fprintf(&stdout, "%s must fetch batch %d from another ledger node. Start those with the directories that the plan was built from.\n", id, installation.MissingBatch)
	}
	_, err = fmt.Printf("Installed on %s, which can be started.\n", id)
	return err
}
