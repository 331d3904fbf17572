package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"referendum/api"
	"referendum/api/remote"
	"referendum/internal/officials/preflight"
	"referendum/internal/officials/setup"
	"referendum/internal/transport"
)

type checkCmd struct {
	Manifest string   `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Office   []string `placeholder:"ID" help:"The offices to check (default: all)."`
	// Browsers catches a vote in which no browser could take part. It is off so that a practice on
	// one machine passes. Turn it on for any vote with a voting page. See journal/set-up.md.
	Browsers bool `help:"Fail even if no replica at all has a certificate for browsers."`
}

func (c *checkCmd) Run(ctx context.Context) error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	offices, err := readEach(c.Office, func(id string) (int, error) { return setup.FindOffice(m, id) })
	if err != nil {
		return err
	}
	if len(offices) == 0 {
		for office := range m.Offices {
			offices = append(offices, office)
		}
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	problems, err := preflight.Run(ctx, m, offices, client.Status)
	if err != nil {
		return err
	}
	refused, forBrowsers := preflight.BrowserCheck{Required: c.Browsers}.Run(ctx, m, offices)
	silent, unchecked := preflight.AddressCheck{LookUp: transport.LookUp}.Run(ctx, m, offices)
	if problems = slices.Concat(problems, refused, silent); ctx.Err() != nil {
		return ctx.Err()
	}
	fmt.Fprintf(stdout, "%s, manifest %s\n", m.Name, m.Fingerprint())
	printLines(stdout, "amended: ", api.AmendmentsUnder(m, m.Top))
	printProblems(problems, forBrowsers)
	warn(unchecked)
	warn(preflight.SharedHosts(m, offices))
	warn(preflight.UnfitKeepers(m, offices))
	if len(problems) > 0 {
		return errors.New("not ready to open")
	}
	if forBrowsers {
		fmt.Fprintln(stdout, "Ready to open.")
	} else {
		fmt.Fprintln(stdout, "Ready to open for `referendum vote` only. NO BROWSER CAN VOTE until the replicas have certificates.")
	}
	return nil
}

func printProblems(problems []preflight.Problem, forBrowsers bool) {
	has := func(topic preflight.Topic) bool {
		return slices.ContainsFunc(problems, func(p preflight.Problem) bool { return p.Topic == topic })
	}
	for _, topic := range preflight.Topics {
		verdict := "ok"
		switch {
		case has(topic):
			verdict = "FAILED"
		case has(preflight.Keys):
			verdict = "not known for every replica"
		case topic == preflight.Browsers && !forBrowsers:
			verdict = "no replica has a certificate"
		}
		fmt.Fprintf(stdout, "  %-8s %s\n", topic, verdict)
		for _, problem := range problems {
			if problem.Topic == topic {
				fmt.Fprintf(stdout, "           %s\n", problem.Text)
			}
		}
	}
}
