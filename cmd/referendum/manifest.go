package main

import (
	"fmt"
	"strings"
	"time"

	"referendum/federation"
	"referendum/internal/officials/setup"
	"referendum/record"
)

type manifestCmd struct {
	Freeze manifestFreezeCmd `cmd:"" help:"Assemble and sign the manifest, as the organiser."`
	Show   manifestShowCmd   `cmd:"" help:"Print a manifest's fingerprint and what it puts to the vote."`
	Keys   manifestKeysCmd   `cmd:"" help:"Print the C2SP verifier keys of an office's checkpoints."`
}

type manifestFreezeCmd struct {
	Plan    string   `arg:"" help:"The referenda and the mixing policy, in TOML."`
	Entries string   `required:"" placeholder:"DIR" help:"A directory with every office's entry and nothing else."`
	Key     string   `required:"" placeholder:"FILE" help:"The organiser's .key file."`
	Roll    []string `placeholder:"FILE" sep:"none" help:"The roll of each office or place that shares a ballot box."`
	Out     string   `default:"manifest" placeholder:"FILE" help:"A new file for the manifest (default: ${default})."`
}

func (c *manifestFreezeCmd) Run() error {
	key, err := setup.ReadKey(c.Key)
	if err != nil {
		return err
	}
	rolls, err := readEach(c.Roll, setup.ReadRoll)
	if err != nil {
		return err
	}
	m, err := setup.Freeze(c.Plan, c.Entries, key, c.Out, rolls...)
	if err != nil {
		return err
	}
	printManifest(m)
	warn(setup.Warnings(m, time.Now()))
	return nil
}

type manifestShowCmd struct {
	File  string   `arg:"" optional:"" default:"manifest" help:"The frozen manifest (default: ${default})."`
	Entry string   `placeholder:"FILE" help:"An office's entry: check that the manifest holds it unchanged, and list its relays."`
	Roll  []string `placeholder:"FILE" sep:"none" help:"If that office shares a ballot box: each roll in the box."`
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
	rolls, err := readEach(c.Roll, setup.ReadRoll)
	if err != nil {
		return err
	}
	office, err := setup.CheckEntry(m, sent, rolls...)
	if err != nil {
		return err
	}
	fmt.Printf("\nThe manifest holds %s just as it was sent in.\n", sent.ID)
	for _, relay := range m.Offices[office].Relays {
		fmt.Printf("  relay %s at %s\n", m.ReplicaName(relay), m.Replica(relay).Address)
	}
	return nil
}

type manifestKeysCmd struct {
	Office     string `arg:"" help:"An office that takes votes."`
	Referendum string `placeholder:"ID" help:"Only this referendum's log (default: all that the office holds)."`
	Manifest   string `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
}

func (c *manifestKeysCmd) Help() string {
	return "Prints one key a line, for each replica and log. A key's name is its log's origin, " +
		"and a checkpoint counts once a majority of the office's replicas have signed it."
}

func (c *manifestKeysCmd) Run() error {
	m, err := setup.ReadManifest(c.Manifest)
	if err != nil {
		return err
	}
	office, err := setup.FindOffice(m, c.Office)
	if err != nil {
		return err
	}
	o := &m.Offices[office]
	if !o.Municipal() {
		return fmt.Errorf("%s takes no votes, so it has no log and no checkpoint", o.ID)
	}
	referenda := o.Referenda
	if c.Referendum != "" {
		referendum, found := m.ReferendumIndex(c.Referendum)
		if !found || !o.Holds(referendum) {
			return fmt.Errorf("%s holds no referendum %q", o.ID, c.Referendum)
		}
		referenda = []int{referendum}
	}
	for _, referendum := range referenda {
		for replica := range o.Replicas {
			key, err := record.VerifierKey(m, federation.ReplicaID{Office: office, Replica: replica}, referendum)
			if err != nil {
				return err
			}
			fmt.Println(key)
		}
	}
	return nil
}

func printManifest(m *federation.Manifest) {
	organiser, _ := m.Organiser.MarshalText() // never fails
	fmt.Printf("%s\nFingerprint: %s\nOrganiser:   %s\nVersion:     %d\n", m.Name, m.Fingerprint(), organiser, m.Version)
	fmt.Printf("Offices:     %d\nVoters:      %d\n", len(m.Offices), m.Offices[m.Top].Electorate)
	fmt.Printf("Mixing:      batch %d, floor %d, largest %d, patience %v, last call %v, overtime %v\n",
		m.Mixing.Batch, m.Mixing.Floor, m.Mixing.Largest, m.Mixing.Patience, m.Mixing.LastCall, m.Mixing.Overtime)
	for _, office := range m.Offices {
		for _, place := range office.Places {
			fmt.Printf("Shared box:  %s (%s), %d voters, is counted with %s (%s)\n", place.Name, place.ID, place.Voters, office.Name, office.ID)
		}
	}
	for _, ref := range m.Referenda {
		district := &m.Offices[ref.District]
		fmt.Printf("\n%s: %s\n", ref.ID, strings.Join(ref.Wording().Paragraphs(), "\n  "))
		fmt.Printf("  district  %s (%s), %d voters\n", district.FullName(), district.ID, district.Electorate)
		fmt.Printf("  open      from %s to %s\n", ref.Opens.Format(time.RFC3339), ref.Closes.Format(time.RFC3339))
		fmt.Printf("  options   %s\n  needs     %v\n", describeOptions(ref.Options, ref.Rule), ref.Rule)
		for _, area := range ref.Rule.Areas {
			o := &m.Offices[area.Office]
			fmt.Printf("  area      %s (%s), %d voters, weight %d\n", o.FullName(), o.ID, o.Electorate, area.Weight)
		}
		for _, w := range ref.Translations {
			fmt.Printf("  in %-6s %s\n            %s\n", w.Language, strings.Join(w.Paragraphs(), "\n            "), describeOptions(w.Options, ref.Rule))
		}
	}
}

func describeOptions(options []string, rule federation.Rule) string {
	described := make([]string, len(options))
	for i, option := range options {
		counts := "against"
		if i == rule.Proposal {
			counts = "for"
		} else if rule.IsBlank(i) {
			counts = "turnout only"
		}
		described[i] = fmt.Sprintf("%s (%s)", option, counts)
	}
	return strings.Join(described, ", ")
}
