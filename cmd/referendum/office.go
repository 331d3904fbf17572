package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"referendum/internal/officials/setup"
)

type officeCmd struct {
	ID       string   `arg:"" help:"The office's id, as in the list of residents."`
	Tree     string   `xor:"name,parent" placeholder:"FILE" help:"The organiser's list of offices, which gives its name and parent."`
	Name     string   `xor:"name" help:"Without a tree: its name, as voters will see it."`
	Parent   string   `xor:"parent" placeholder:"ID" help:"Without a tree: the office above it. Only the top office has none."`
	Address  []string `placeholder:"HOST:PORT" help:"Where each of its three or five replicas can be reached. A village that is to be counted with a neighbour needs none."`
	Operator string   `placeholder:"NAME" help:"Who runs its machines, if they run other offices too. Its relays and holders will be with others."`
	Roll     string   `placeholder:"FILE" help:"Without a tree: its roll for the first vote, if it takes votes."`
	Official []string `placeholder:"FILE" sep:"none" help:"An official's .pub file. An office with others under it needs two or more; one that takes votes may have its own."`
	Out      string   `required:"" placeholder:"DIR" help:"A new directory for its entry and its replicas' secrets."`
}

func (c *officeCmd) Run() (err error) {
	office := setup.Office{ID: c.ID, Name: c.Name, Parent: c.Parent, Addresses: c.Address, Operator: c.Operator}
	if c.Tree != "" {
		if err := c.findInTree(&office); err != nil {
			return err
		}
	} else if c.Name == "" {
		return errors.New("give the organiser's --tree, or else --name and --parent")
	}
	if c.Roll != "" {
		if office.Roll, err = setup.ReadOwnRoll(c.Roll); err != nil {
			return err
		}
	}
	if office.Officials, err = readEach(c.Official, setup.ReadPublicKey); err != nil {
		return err
	}
	files, err := setup.CreateOffice(c.Out, office)
	if err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s is public: send it to the organiser.\n", files.Entry)
	if len(c.Address) == 0 {
		fmt.Fprintf(stdout, "%s has no replicas, so the organiser's plan must count it with a neighbour. Send its roll to both.\n", c.ID)
	}
	for i, file := range files.Secrets {
		fmt.Fprintf(stdout, "%s is secret: it is for the replica at %s.\n", file, c.Address[i])
	}
	return nil
}

func (c *officeCmd) findInTree(office *setup.Office) error {
	tree, err := setup.ReadTree(c.Tree)
	if err != nil {
		return err
	}
	node := tree[c.ID]
	if node == nil {
		return fmt.Errorf("%s has no office %q", c.Tree, c.ID)
	}
	office.Name, office.Parent, office.TakesVotes = node.Name, node.Parent, len(node.Children) == 0
	if !office.TakesVotes && (c.Roll != "" || len(c.Official) == 0) {
		return fmt.Errorf("%s has offices under it, so it has no roll, and needs the keys of two or more officials", c.ID)
	}
	printPlace(c.ID, node.Name, tree.Above(c.ID), node.Children)
	return nil
}

// printPlace shows officials their office's place in the tree, which only they may know to be wrong.
func printPlace(id, name string, above, children []string) {
	fmt.Fprintf(stdout, "%s (%s) is under: %s\n", name, id, cmp.Or(strings.Join(above, ", "), "no other office"))
	if len(children) > 0 {
		fmt.Fprintf(stdout, "Under it are %d: %s\n", len(children), strings.Join(children, ", "))
	}
}

func readEach[T any](paths []string, read func(string) (T, error)) (values []T, err error) {
	values = make([]T, len(paths))
	for i, path := range paths {
		if values[i], err = read(path); err != nil {
			return nil, err
		}
	}
	return values, nil
}
