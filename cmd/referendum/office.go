package main

import (
	"fmt"

	"referendum/internal/officials/setup"
)

type officeCmd struct {
	ID       string   `arg:"" help:"The office's id, as in the list of residents."`
	Name     string   `required:"" help:"Its name, as voters will see it."`
	Parent   string   `placeholder:"ID" help:"The office above it. Only the top office has none."`
	Address  []string `placeholder:"HOST:PORT" help:"Where each of its three or five replicas can be reached. A village that is to be counted with a neighbour needs none."`
	Roll     string   `placeholder:"FILE" help:"Its roll, if it takes votes."`
	Official []string `placeholder:"FILE" sep:"none" help:"An official's .pub file. An office with others under it needs two or more; one that takes votes may have its own."`
	Out      string   `required:"" placeholder:"DIR" help:"A new directory for its entry and its replicas' secrets."`
}

func (c *officeCmd) Run() (err error) {
	office := setup.Office{ID: c.ID, Name: c.Name, Parent: c.Parent, Addresses: c.Address}
	if c.Roll != "" {
		if office.Roll, err = setup.ReadRoll(c.Roll); err != nil {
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
	fmt.Printf("%s is public: send it to the organiser.\n", files.Entry)
	if len(c.Address) == 0 {
		fmt.Printf("%s has no replicas, so the organiser's plan must count it with a neighbour. Send its roll to both.\n", c.ID)
	}
	for i, file := range files.Secrets {
		fmt.Printf("%s is secret: it is for the replica at %s.\n", file, c.Address[i])
	}
	return nil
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
