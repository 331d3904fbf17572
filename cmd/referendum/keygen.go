package main

import (
	"fmt"

	"referendum/internal/officials/setup"
)

type keygenCmd struct {
	Name string `arg:"" help:"What to call the two files: NAME.key and NAME.pub."`
}

func (c *keygenCmd) Run() error {
	secret, public, err := setup.CreateKey(c.Name)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s is secret: keep it to yourself.\n%s is public.\n", secret, public)
	return nil
}
