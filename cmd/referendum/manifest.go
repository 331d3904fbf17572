package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/figure"
	"referendum/internal/officials/correction"
	"referendum/internal/officials/preflight"
	"referendum/internal/officials/setup"
	"referendum/record"
)

type manifestCmd struct {
	Freeze manifestFreezeCmd `cmd:"" help:"Assemble and sign the manifest, as the organiser. Its rolls then serve no other, so --preview first."`
	Show   manifestShowCmd   `cmd:"" help:"Print a manifest's fingerprint and what it puts to the vote."`
	Keys   manifestKeysCmd   `cmd:"" help:"Print the C2SP verifier keys of an office's checkpoints."`
}

type manifestFreezeCmd struct {
	Plan    string   `arg:"" help:"The referenda and the mixing policy, in TOML."`
	Tree    string   `placeholder:"FILE" help:"Your list of all offices, with the columns id, parent and name. Needed if more than one has others under it."`
	Entries string   `required:"" placeholder:"DIR" help:"A directory with every office's entry and nothing else."`
	Rolls   string   `placeholder:"DIR" help:"A directory with the rolls that were handed in for this vote, and nothing else."`
	Roll    []string `placeholder:"FILE" sep:"none" help:"One more roll."`
	Key     string   `required:"" placeholder:"FILE" help:"The organiser's .key file."`
	Preview bool     `help:"Check everything and show the tree, the questions and their areas, but freeze nothing."`
	Out     string   `default:"manifest" placeholder:"FILE" help:"A new file for the manifest (default: ${default})."`

	Follows  string `xor:"earlier" placeholder:"PATH" help:"For every vote but the first: the archive or the manifest of the last one, unless this one corrects it."`
	Replaces string `xor:"earlier" placeholder:"FILE" help:"The manifest that this one corrects."`
	// WithoutOrders lets a correction go ahead without an office's cancellations. It is empty by default,
	// because the dead and paper voters there get new letters. See journal/corrections.md.
	WithoutOrders []string `placeholder:"ID" help:"With --replaces: a place or an office, with all beneath it, that never ran that vote, has lost its secrets, or takes no part in this one."`
}

// checkLost holds the organiser's word against the offices themselves.
func checkLost(ctx context.Context, old *federation.Manifest, offices []int) error {
	if len(offices) == 0 {
		return nil
	}
	client := remote.NewClient(old, remote.ClientConfig{Official: true})
	defer client.Close()
	return correction.CheckLost(ctx, client, client.Status, offices)
}

// learnReplacedKeys asks the top office of a vote and its keepers for the amendments, since the file beside its manifest may be old or lost.
// They may well be off.
func learnReplacedKeys(ctx context.Context, old *federation.Manifest) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	client := remote.NewClient(old, remote.ClientConfig{Official: true})
	defer client.Close()
	client.LearnAmendments(ctx, append(old.KeeperOffices(old.Top), old.Top)...)
}

// readSequel finds out which questions of the last vote have a total, from its archive or else from its offices.
// Those also say how long the others stay open.
func readSequel(ctx context.Context, path string) (setup.Sequel, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		archive, err := audit.OpenArchive(path)
		if err != nil {
			return setup.Sequel{}, err
		}
		return setup.Sequel{Follows: archive.Manifest(), Counted: correction.Counted(ctx, archive, nil)}, nil
	}
	m, err := setup.ReadManifest(path)
	if err != nil {
		return setup.Sequel{}, err
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	counted := correction.Counted(ctx, client, client.Status)
	return setup.Sequel{Follows: m, Counted: counted, LastPolls: correction.LastPolls(ctx, m, client.Status, counted)}, nil
}

func (c *manifestFreezeCmd) Run(ctx context.Context) error {
	key, err := setup.ReadKey(c.Key)
	if err != nil {
		return err
	}
	papers := setup.Papers{Plan: c.Plan, Tree: c.Tree, Entries: c.Entries, Rolls: c.Roll}
	papers.Correction = setup.Correction{WithoutOrders: c.WithoutOrders}
	if c.Replaces != "" {
		if papers.Correction.Replaces, err = setup.ReadReplaced(c.Replaces); err != nil {
			return err
		}
		learnReplacedKeys(ctx, papers.Correction.Replaces)
	}
	if c.Follows != "" {
		if papers.Sequel, err = readSequel(ctx, c.Follows); err != nil {
			return err
		}
	}
	if c.Rolls != "" {
		more, err := setup.ListFiles(c.Rolls)
		if err != nil {
			return err
		}
		papers.Rolls = append(papers.Rolls, more...)
	}
	frozen, err := setup.Freeze(papers, key)
	if err != nil {
		return err
	}
	if err := setup.CheckNoneReplaced(frozen.Manifest, filepath.Dir(c.Key), filepath.Dir(c.Replaces), filepath.Dir(c.Out)); err != nil {
		return err
	}
	for _, q := range frozen.Questions() {
		if c.Replaces != "" && q.Closes.Before(time.Now()) {
			return fmt.Errorf("%s has closed already, and would get a second total: take it out of the plan if its count stands, or else give it new times", q.ID)
		}
	}
	if err := papers.Sequel.CheckServersFree(frozen.Manifest, time.Now()); err != nil {
		return err
	}
	if err := checkLost(ctx, papers.Correction.Replaces, frozen.WithoutOrders); err != nil {
		return err
	}
	if err = frozen.CheckUnserved(c.Key); err == nil && !c.Preview {
		// The file is claimed first, so that no roll is noted for a manifest that could not be written.
		err = durable.Create(c.Out, durable.Public, func(w io.Writer) error {
			if err := frozen.NoteFrozen(c.Key); err != nil {
				return err
			}
			_, err := w.Write(frozen.Encode())
			return err
		})
	}
	if err != nil {
		return err
	}
	printManifest(frozen.Manifest)
	warn(setup.Warnings(frozen.Manifest, time.Now(), frozen.OnlinePercent))
	warn(preflight.IndispensableProviders(frozen.Manifest, preflight.OperatorsAsProviders(frozen.Operators())))
	if c.Preview {
		fmt.Fprintln(stdout, "\nThis is a preview. Nothing is frozen.")
	}
	return nil
}

type manifestShowCmd struct {
	File  string   `arg:"" optional:"" default:"manifest" help:"The frozen manifest (default: ${default})."`
	Entry string   `placeholder:"FILE" help:"An office's entry: check that the manifest holds it unchanged, and list its relays and keepers."`
	Roll  []string `placeholder:"FILE" sep:"none" help:"That office's roll, and any other in its ballot box."`
}

func (c *manifestShowCmd) Run() error {
	m, err := setup.ReadManifest(c.File)
	if err != nil {
		return err
	}
	printManifest(m)
	warn(setup.Warnings(m, time.Now(), setup.UsualOnlinePercent))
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
	fmt.Fprintln(stdout)
	return acceptEntry(m, sent, rolls)
}

// acceptEntry checks an office's entry, and shows what the manifest adds to it.
func acceptEntry(m *federation.Manifest, sent federation.DraftOffice, rolls []*federation.Roll) error {
	office, err := setup.CheckEntry(m, sent, rolls...)
	if err != nil {
		return err
	}
	o := &m.Offices[office]
	fmt.Fprintf(stdout, "The manifest holds %s just as it was sent in.\n", sent.ID)
	printPlace(o.ID, o.FullName(), idsOf(m, m.Ancestors(office)), idsOf(m, o.Children))
	for _, relay := range o.Relays {
		fmt.Fprintf(stdout, "  relay %s at %s\n", m.ReplicaName(relay), m.Replica(relay).Address)
	}
	fmt.Fprintf(stdout, "Its keepers are %s. Each replica needs %s of disk, with the copies that it keeps for others.\n",
		officeIDs(m, o.Keepers), preflight.Size(m.Room(office)))
	return nil
}

func idsOf(m *federation.Manifest, offices []int) (ids []string) {
	for _, office := range offices {
		ids = append(ids, m.Offices[office].ID)
	}
	return ids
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
			keys, err := record.VerifierKeys(m, federation.ReplicaID{Office: office, Replica: replica}, referendum)
			if err != nil {
				return err
			}
			fmt.Fprintln(stdout, strings.Join(keys, "\n"))
		}
	}
	return nil
}

func printManifest(m *federation.Manifest) {
	organiser, _ := m.Organiser.MarshalText() // never fails
	fmt.Fprintf(stdout, "%s\nFingerprint: %s\nOrganiser:   %s\nVersion:     %d\n", m.Name, m.Fingerprint(), organiser, m.Version)
	if m.Replaces != [32]byte{} {
		fmt.Fprintf(stdout, "Replaces:    %s\n", federation.Fingerprint(m.Replaces))
	}
	printLineage(m)
	fmt.Fprintf(stdout, "Offices:     %d\nVoters:      %d\n", len(m.Offices), m.Offices[m.Top].Electorate)
	fmt.Fprintf(stdout, "Time zone:   %s\n", cmp.Or(m.Zone.Name, "none in the plan, so these times are by this machine's"))
	fmt.Fprintf(stdout, "Mixing:      batch %d, floor %d, largest %d, patience %v, last call %v, overtime %v\n",
		m.Mixing.Batch, m.Mixing.Floor, m.Mixing.Largest, m.Mixing.Patience, m.Mixing.LastCall, m.Mixing.Overtime)
	if m.Version >= federation.LodgingVersion {
		fmt.Fprintf(stdout, "Paper:       no count of fewer than %d ballots is published\n", m.PaperFloor)
	}
	if page := setup.VotingPage(m); page != "" {
		fmt.Fprintf(stdout, "Voting page: %s\n", page)
	}
	if m.SecondPage != "" {
		fmt.Fprintf(stdout, "Second page: %s\n", m.SecondPage)
	}
	for _, waiver := range setup.Waived(m) {
		fmt.Fprintf(stdout, "Waived:      %s\n", waiver)
	}
	printTest(m)
	for _, office := range m.Offices {
		if !office.Municipal() {
			fmt.Fprintf(stdout, "Under %s: %s\n", office.ID, strings.Join(idsOf(m, office.Children), ", "))
		}
	}
	for _, office := range m.Offices {
		for _, place := range office.Places {
			fmt.Fprintf(stdout, "Shared box:  %s (%s), %d voters, is counted with %s (%s)\n", place.Name, place.ID, place.Voters, office.Name, office.ID)
		}
	}
	for referendum := range m.Questions() {
		printQuestion(m, referendum)
	}
}

// printLineage names an earlier vote by the start of its fingerprint, as the plan does.
func printLineage(m *federation.Manifest) {
	for _, vote := range m.Earlier {
		for _, q := range vote.Questions {
			fate := q.Fate.String()
			if q.Fate == federation.Repeated {
				fate += " as " + q.As
			}
			fmt.Fprintf(stdout, "Earlier:     %s of the vote %.4x is %s\n", q.ID, vote.Hash, fate)
		}
	}
}

func printQuestion(m *federation.Manifest, referendum int) {
	ref := &m.Referenda[referendum]
	fmt.Fprintf(stdout, "\n%s: %s\n", ref.ID, strings.Join(ref.Wording().Paragraphs(), "\n  "))
	fmt.Fprintf(stdout, "  district  %s (%s), %d voters\n", m.NameIn(ref.District, referendum), m.Offices[ref.District].ID, m.Electorate(ref.District, referendum))
	for _, class := range ref.Classes {
		fmt.Fprintf(stdout, "  class     %s (%s)\n", m.Classes[class].Name, m.Classes[class].ID)
	}
	if official := strings.TrimSpace(ref.Level + " " + ref.Number); official != "" {
		fmt.Fprintf(stdout, "  official  %s\n", official)
	}
	moment := func(t time.Time) string { return figure.Moment(setup.LocalTime(m, t)) }
	fmt.Fprintf(stdout, "  open      from %s to %s\n", ref.Opens.Format(time.RFC3339), ref.Closes.Format(time.RFC3339))
	fmt.Fprintf(stdout, "  that is   from %s to %s\n", moment(ref.Opens), moment(ref.Closes))
	fmt.Fprintf(stdout, "  last call %s, which voters are told as their deadline\n", moment(m.Mixing.LastCallBefore(ref.Closes)))
	if ref.Firm {
		fmt.Fprintln(stdout, "            whoever begins later is refused, unless the office has had trouble")
	}
	if !ref.PaperCloses.IsZero() {
		fmt.Fprintf(stdout, "  on paper  until %s, when the desks take the last card\n", moment(ref.PaperCloses))
	}
	if !ref.PaperDeadline.IsZero() {
		fmt.Fprintf(stdout, "            voters are told %s\n", moment(ref.PaperDeadline))
	}
	fmt.Fprintf(stdout, "  options   %s\n  needs     %v\n", describeOptions(ref.Options, ref.Rule), m.Needs(referendum))
	if group, role, found := m.GroupOf(referendum); found {
		fmt.Fprintf(stdout, "  group     %s, as its %v\n", group.ID, role)
	}
	if m.IsTieBreak(referendum) {
		fmt.Fprintf(stdout, "            %q stands for the initiative, %s\n", ref.Options[ref.Rule.Proposal], m.Referenda[referendum-int(federation.TieBreak)].ID)
	}
	for _, area := range ref.Rule.Areas {
		o := &m.Offices[area.Office]
		fmt.Fprintf(stdout, "  area      %s (%s), %d voters, weight %d\n", o.FullName(), o.ID, m.Electorate(area.Office, referendum), area.Weight)
	}
	for _, w := range ref.Translations {
		fmt.Fprintf(stdout, "  in %-6s %s\n            %s\n", w.Language, strings.Join(w.Paragraphs(), "\n            "), describeOptions(w.Options, ref.Rule))
	}
}

func describeOptions(options []string, rule federation.Rule) string {
	described := make([]string, len(options))
	for i, option := range options {
		counts := "against"
		switch {
		case i == rule.Proposal:
			counts = "for"
		case rule.IsBlank(i):
			counts = "turnout only"
		case rule.IsPlurality():
			counts = "can win"
		}
		described[i] = fmt.Sprintf("%s (%s)", option, counts)
	}
	return strings.Join(described, ", ")
}
