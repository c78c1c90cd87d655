package main

import (
	"fmt"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/platform/keyfile"
)

type keyCommand struct {
	Generate keyGenerateCommand `cmd:"" help:"Write a new private key to a file that only you can read, and print its public key."`
	Show     keyShowCommand     `cmd:"" help:"Print the public key of a key file."`
}

type keyFlags struct {
	File string `arg:"" help:"The key file."`
	JSON bool   `help:"Print JSON."`
}

func (f *keyFlags) printPublicKey(key *signature.PrivateKey) error {
	if f.JSON {
		return printJSON(map[string]any{"public_key": key.PublicKey()})
	}
	_, err := fmt.Println(key.PublicKey())
	return err
}

type keyGenerateCommand struct{ keyFlags }

func (c *keyGenerateCommand) Run() error {
	key := signature.GeneratePrivateKey()
	if err := keyfile.Write(c.File, key); err != nil {
		return err
	}
	return c.printPublicKey(key)
}

type keyShowCommand struct{ keyFlags }

func (c *keyShowCommand) Run() error {
	key, err := keyfile.Read(c.File)
	if err != nil {
		return err
	}
	return c.printPublicKey(key)
}
