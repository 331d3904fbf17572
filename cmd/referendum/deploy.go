package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/officials/inventory"
	"referendum/internal/officials/preflight"
	"referendum/internal/officials/setup"
)

type deployCmd struct {
	Keys  deployKeysCmd  `cmd:"" help:"Place an operator's offices on its hosts, and make their keys and entries."`
	Hosts deployHostsCmd `cmd:"" help:"Make the directories and systemd units of each of an operator's hosts."`
}

// operated holds the flags that say whose part of an inventory a command is for.
type operated struct {
	Inventory string `arg:"" help:"The table of all operators' hosts, with the columns host, operator and offices."`
	Operator  string `required:"" placeholder:"NAME" help:"Who you are in that table."`
	Dir       string `required:"" placeholder:"DIR" help:"Your own directory for this vote, which holds your offices' secrets."`
}

type deployKeysCmd struct {
	operated
	Tree      string `required:"" placeholder:"FILE" help:"The organiser's list of offices."`
	Officials string `placeholder:"DIR" help:"A directory with a folder of .pub files for each office that has officials, named by its id."`
}

func (c *deployKeysCmd) Run() error {
	inv, err := inventory.Read(c.Inventory)
	if err != nil {
		return err
	}
	tree, err := setup.ReadTree(c.Tree)
	if err != nil {
		return err
	}
	offices, err := inv.MakeKeys(inventory.KeysConfig{Operator: c.Operator, Tree: tree, Officials: c.Officials, Dir: c.Dir})
	if err != nil {
		return err
	}
	made := 0
	for _, office := range offices {
		var addresses []string
		for _, replica := range office.Replicas {
			addresses = append(addresses, replica.Address)
		}
		if office.New {
			made++
		}
		fmt.Fprintf(stdout, "%s is at %s\n", office.ID, strings.Join(addresses, ", "))
	}
	fmt.Fprintf(stdout, "%d offices have new keys, and %d keep theirs.\n", made, len(offices)-made)
	fmt.Fprintf(stdout, "%s is public: send it to the organiser. The rest of %s is secret.\n", inventory.EntriesDir(c.Dir), c.Dir)
	return nil
}

type deployHostsCmd struct {
	operated
	announced
	Rolls string `required:"" placeholder:"DIR" help:"A directory with the rolls of your towns. It may have the others' too."`
	Out   string `required:"" placeholder:"DIR" help:"The directory for your hosts' folders."`
	// Replace and WithoutOrders are off for the reasons that initCmd gives.
	Replace       string   `placeholder:"HOST" help:"Make only a folder for a machine that stands in for this lost one."`
	WithoutOrders []string `placeholder:"ID" help:"For a corrected manifest: an office that set up the vote that it replaces, and never ran it."`
	replacedFlag
}

func (c *deployHostsCmd) checkWithoutOrders(ctx context.Context, m *federation.Manifest) error {
	if len(c.WithoutOrders) == 0 || c.Replace != "" {
		return nil
	}
	files, err := setup.ListFiles(c.Rolls)
	if err != nil {
		return err
	}
	for _, file := range files {
		roll, err := setup.ReadRoll(file)
		if err != nil {
			return err
		}
		if office, found := m.OfficeOfPlace(roll.Label().Office); found && slices.Contains(c.WithoutOrders, m.Offices[office].ID) {
			if err := c.checkNoOrders(ctx, m, []*federation.Roll{roll}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *deployHostsCmd) Run(ctx context.Context) error {
	inv, err := inventory.Read(c.Inventory)
	if err != nil {
		return err
	}
	m, err := c.read()
	if err != nil {
		return err
	}
	if err := c.checkWithoutOrders(ctx, m); err != nil {
		return err
	}
	folders, err := inv.WriteHosts(inventory.HostsConfig{
		Operator: c.Operator, Dir: c.Dir, Manifest: m, ManifestFile: c.Manifest,
		Rolls: c.Rolls, Out: c.Out, Replace: c.Replace, WithoutOrders: c.WithoutOrders,
	})
	if err != nil {
		return err
	}
	warn(inv.Warnings(m))
	for _, f := range folders {
		fmt.Fprintf(stdout, "%s is secret, and for that host alone. Its %d servers need %s of disk.\n", f.Path, f.Servers, preflight.Size(f.Room))
		if f.Certificate == "" {
			warn([]string{f.Name + " has no certificate in the inventory, so no browser can use its servers"})
		}
	}
	fmt.Fprintf(stdout, "Copy each to its host, and run its install.sh there as root. The units are %s-*.\n", inventory.VoteName(m))
	return nil
}
