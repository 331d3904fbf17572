package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/officials/setup"
	"referendum/internal/officials/succession"
)

type amendCmd struct {
	Request amendRequestCmd `cmd:"" help:"Draw a new key into a server's directory, and write a request for officials to sign."`
	Sign    amendSignCmd    `cmd:"" help:"Sign a request, and publish it once two officials have."`
	Fetch   amendFetchCmd   `cmd:"" help:"List the vote's amendments, and write them beside the manifest."`
}

type amendRequestCmd struct {
	Dir      string `arg:"" type:"existingdir" help:"The directory of the replica or door, at the machine that is to run it."`
	Address  string `placeholder:"HOST:PORT" help:"Move the server to this address."`
	Operator string `placeholder:"NAME" help:"Who runs the host of that address, if the office has no server on it yet."`
	Out      string `required:"" placeholder:"FILE" help:"A new file for the request."`
}

func (c *amendRequestCmd) Run() error {
	dir, err := setup.Open(c.Dir)
	if err != nil {
		return err
	}
	m := dir.Manifest
	a, err := dir.RequestAmendment(c.Address, c.Operator, time.Now())
	if err != nil {
		return err
	}
	if err := durable.WriteFile(c.Out, durable.Public, m.EncodeAmendments(a)); err != nil {
		return err
	}
	// Dates are in whole seconds, and the next request may come from a directory that does not know of this one.
	time.Sleep(min(time.Until(a.Dated.Add(time.Second)), time.Second))
	fmt.Fprintf(stdout, "%s asks that %s have a new key, at %s. Nothing changes until two officials sign it.\n", c.Out, m.ReplicaName(a.Server), a.Address)
	fmt.Fprintf(stdout, "Tell them its fingerprint yourself: %s\n", federation.Fingerprint(a.Hash(m)))
	return nil
}

type amendSignCmd struct {
	Request     string   `arg:"" help:"The request. The signatures are added to it, so that it can go on to a second official."`
	Fingerprint string   `required:"" placeholder:"TEXT" help:"The request's fingerprint, as the server's operator has told it to you. A thief of the old key can make a request too."`
	Key         []string `required:"" placeholder:"FILE" sep:"none" help:"The .key file of an official of the server's office or of its parent. It takes two."`
	errand
}

func (c *amendSignCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	a, err := c.sign(ctx, m)
	if err != nil {
		return err
	}
	name := m.ReplicaName(a.Server)
	if !a.Complete() {
		fmt.Fprintf(stdout, "Signed a new key for %s, at %s, and not sent yet. Hand %s to a second official, who runs this same command with their own key.\n", name, a.Address, c.Request)
		return nil
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	unconfirmed, err := client.Publish(ctx, a)
	if errors.Is(err, federation.ErrReplaced) {
		return errors.Join(fmt.Errorf("%w. Make a new request, for officials who have their seats", err), keepAmendments(m, c.Manifest))
	}
	if err != nil {
		return fmt.Errorf("the amendment may be in force already, so start the new server if the old one has stopped. "+
			"A restore could still undo it, so run this again once more keepers are back: %w", err)
	}
	if m.Replica(a.Server) != a.Replica {
		return errors.Join(fmt.Errorf("a later amendment of %s is in force: make a new request", name), keepAmendments(m, c.Manifest))
	}
	fmt.Fprintf(stdout, "%s has a new key, at %s.\n", name, a.Address)
	var silent []string
	for _, id := range unconfirmed {
		silent = append(silent, m.ReplicaName(id))
	}
	if len(silent) > 0 {
		fmt.Fprintf(stdout, "These did not answer, and hear of it from the others once they run: %s.\n", strings.Join(silent, ", "))
	}
	return keepAmendments(m, c.Manifest)
}

// sign adds the signatures to the request's file.
func (c *amendSignCmd) sign(ctx context.Context, m *federation.Manifest) (*federation.Amendment, error) {
	signers, err := setup.ReadSigners(m, c.Key)
	if err != nil {
		return nil, err
	}
	a, err := setup.SignAmendment(m, c.Request, c.Fingerprint, signers)
	if err != nil {
		return nil, err
	}
	// A complete amendment counts wherever it is shown, so it must not reach the disk unchecked.
	if a.Complete() {
		if err := succession.CheckAmendment(ctx, m, a); err != nil {
			return nil, err
		}
	}
	return a, durable.Replace(c.Request, durable.Public, m.EncodeAmendments(a))
}

type amendFetchCmd struct {
	Office string `placeholder:"ID" help:"Ask this office and its keepers (default: the top office and its keepers)."`
	errand
}

func (c *amendFetchCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	office := m.Top
	if c.Office != "" {
		if office, err = setup.FindOffice(m, c.Office); err != nil {
			return err
		}
	}
	client := remote.NewClient(m, remote.ClientConfig{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	if client.LearnAmendments(ctx, append(m.KeeperOffices(office), office)...) == 0 {
		return fmt.Errorf("neither %s nor any of its keepers has answered", m.Offices[office].ID)
	}
	if len(m.Amendments()) == 0 {
		fmt.Fprintln(stdout, "No server has been amended.")
		return nil
	}
	for _, a := range api.AmendmentsUnder(m, m.Top) {
		fmt.Fprintln(stdout, a)
	}
	return keepAmendments(m, c.Manifest)
}

func keepAmendments(m *federation.Manifest, manifestFile string) error {
	if err := setup.WriteAmendments(m, manifestFile); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "%s has the vote's amendments. It is public, and goes beside the manifest.\n", setup.AmendmentsFile(manifestFile))
	return nil
}
