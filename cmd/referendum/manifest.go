package main

import (
	"fmt"
	"strings"
	"time"

	"referendum/federation"
	"referendum/internal/officials/setup"
)

type manifestCmd struct {
	Freeze manifestFreezeCmd `cmd:"" help:"Assemble and sign the manifest, as the organiser."`
	Show   manifestShowCmd   `cmd:"" help:"Print a manifest's fingerprint and what it puts to the vote."`
}

type manifestFreezeCmd struct {
	Plan    string `arg:"" help:"The referenda and the mixing policy, in TOML."`
	Entries string `required:"" placeholder:"DIR" help:"A directory with every office's entry and nothing else."`
	Key     string `required:"" placeholder:"FILE" help:"The organiser's .key file."`
	Out     string `default:"manifest" placeholder:"FILE" help:"A new file for the manifest (default: ${default})."`
}

func (c *manifestFreezeCmd) Run() error {
	key, err := setup.ReadKey(c.Key)
	if err != nil {
		return err
	}
	m, err := setup.Freeze(c.Plan, c.Entries, key, c.Out)
	if err != nil {
		return err
	}
	printManifest(m)
	warn(setup.Warnings(m, time.Now()))
	return nil
}

type manifestShowCmd struct {
	File  string `arg:"" optional:"" default:"manifest" help:"The frozen manifest (default: ${default})."`
	Entry string `placeholder:"FILE" help:"An office's entry: check that the manifest holds it unchanged, and list its relays."`
}

func (c *manifestShowCmd) Run() error {
	m, err := setup.ReadManifest(c.File)
	if err != nil {
		return err
	}
	printManifest(m)
	warn(setup.Warnings(m, time.Now()))
	if c.Entry == "" {
		return nil
	}
	sent, err := setup.ReadEntry(c.Entry)
	if err != nil {
		return err
	}
	if err := setup.CheckEntry(m, sent); err != nil {
		return err
	}
	fmt.Printf("\nThe manifest holds %s just as it was sent in.\n", sent.ID)
	office, _ := m.OfficeIndex(sent.ID)
	for _, relay := range m.Offices[office].Relays {
		fmt.Printf("  relay %s at %s\n", m.ReplicaName(relay), m.Replica(relay).Address)
	}
	return nil
}

func printManifest(m *federation.Manifest) {
	organiser, _ := m.Organiser.MarshalText() // never fails
	fmt.Printf("%s\nFingerprint: %s\nOrganiser:   %s\nVersion:     %d\n", m.Name, m.Fingerprint(), organiser, m.Version)
	fmt.Printf("Offices:     %d\nVoters:      %d\n", len(m.Offices), m.Offices[m.Top].Electorate)
	fmt.Printf("Mixing:      batch %d, floor %d, patience %v, last call %v\n", m.Mixing.Batch, m.Mixing.Floor, m.Mixing.Patience, m.Mixing.LastCall)
	for _, ref := range m.Referenda {
		district := &m.Offices[ref.District]
		fmt.Printf("\n%s: %s\n", ref.ID, ref.Question)
		fmt.Printf("  district  %s (%s), %d voters\n", district.Name, district.ID, district.Electorate)
		fmt.Printf("  open      from %s to %s\n", ref.Opens.Format(time.RFC3339), ref.Closes.Format(time.RFC3339))
		fmt.Printf("  options   %s\n  rule      %s", describeOptions(ref), ref.Rule.Kind)
		if ref.Rule.Kind == federation.Quorum {
			fmt.Printf(" of %d%%", ref.Rule.QuorumPercent)
		}
		fmt.Println()
	}
}

func describeOptions(ref federation.Referendum) string {
	described := make([]string, len(ref.Options))
	for i, option := range ref.Options {
		counts := "against"
		if i == ref.Rule.Proposal {
			counts = "for"
		} else if ref.Rule.IsBlank(i) {
			counts = "turnout only"
		}
		described[i] = fmt.Sprintf("%s (%s)", option, counts)
	}
	return strings.Join(described, ", ")
}
