package setup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/officials/preflight"
	"referendum/sig"
)

// A town and each of its relays and holders have the two sides of a secret. This file refuses every step that would put both into
// the same hands: one host, one provider, one operator or the same two officials. It goes by what the offices say, so it stops slips and not lies.

// checkApart holds a new manifest, its entries and the plan's voting page against all safeguards that it does not waive.
func checkApart(m *federation.Manifest, entries []federation.DraftOffice, page string) error {
	providers := map[string][]string{}
	for _, entry := range entries {
		// One office's operator may be another's provider.
		providers[entry.ID] = slices.DeleteFunc(append([]string{entry.Operator}, entry.Providers...), func(name string) bool { return name == "" })
	}
	var towns []int
	var byProvider, byOfficials []string
	for town := range m.Offices {
		o := &m.Offices[town]
		if !o.Municipal() {
			continue
		}
		towns = append(towns, town)
		for _, i := range m.Helpers(town) {
			other := &m.Offices[i]
			if both := inCommon(providers[o.ID], providers[other.ID]); len(both) > 0 {
				byProvider = append(byProvider, fmt.Sprintf("%q has machines of both %s and its relay or holder %s", both[0], o.ID, other.ID))
			}
			if len(inCommon(o.Officials, other.Officials)) >= federation.OfficialsQuorum {
				byOfficials = append(byOfficials, openBoth(o, other))
			}
		}
	}
	faults := []error{
		refuse(m, federation.SharedHosts, "Give these offices hosts of their own, or name who runs each with --operator", preflight.SharedHosts(m, towns)...),
		refuse(m, federation.SharedProviders, "Give each operator providers of its own", byProvider...),
		refuse(m, federation.SharedBackups, "Name other officials for one of them", byOfficials...),
	}
	if page != "" {
		faults = append(faults, checkSecondPage(m, page, m.SecondPage))
	}
	return errors.Join(faults...)
}

func inCommon[T comparable](a, b []T) []T {
	return slices.DeleteFunc(slices.Clone(a), func(item T) bool { return !slices.Contains(b, item) })
}

func openBoth(a, b *federation.Office) string {
	return fmt.Sprintf("the same two people could open the backups of %s and %s, which together show how residents voted", a.ID, b.ID)
}

// lockers has a line for each key that a backup was locked for. A manifest need not name those people.
var lockers = folderRecord{name: "backups.served", header: "referendum backups v1", of: "backups"}

func lockerLine(m *federation.Manifest, office int, key sig.PublicKey) string {
	return fmt.Sprintf("%x %s", m.Hash, officialOf(m.Offices[office].ID, key))
}

// NoteLockers adds those who can open an office's backup to a folder's record, if that can be written.
func NoteLockers(m *federation.Manifest, office int, keys []sig.PublicKey, folder string) error {
	var lines []string
	for _, key := range keys {
		lines = append(lines, lockerLine(m, office, key))
	}
	return lockers.add(folder, lines)
}

// CheckLockers refuses to have an office's backup locked for a replaced key, or for two people who can open a counterpart's.
// It knows those from the manifest, and from the records in a folder.
func CheckLockers(m *federation.Manifest, office int, keys []sig.PublicKey, folder string) error {
	noted, err := lockers.read(folder)
	if err := cmp.Or(err, checkNotReplaced(m.Offices[m.OrderSigners(office)].ID, keys, folder)); err != nil {
		return err
	}
	var breaches []string
	for _, other := range m.Counterparts(office) {
		both := slices.DeleteFunc(slices.Clone(keys), func(key sig.PublicKey) bool {
			return !slices.Contains(m.Offices[other].Officials, key) && !slices.Contains(noted, lockerLine(m, other, key))
		})
		if len(both) >= federation.OfficialsQuorum {
			breaches = append(breaches, openBoth(&m.Offices[office], &m.Offices[other]))
		}
	}
	return refuse(m, federation.SharedBackups, "Name other people with --official", breaches...)
}

// checkNeighbours lets no move put an office on one host with a counterpart, unless the manifest has that already.
func checkNeighbours(m *federation.Manifest, a *federation.Amendment) error {
	own := &m.Offices[a.Server.Office]
	sharedAtFirst := func(r federation.Replica) bool { return own.RunsOn(r.Host()) }
	for _, office := range m.Counterparts(a.Server.Office) {
		servers := m.Offices[office].Servers()
		if slices.ContainsFunc(servers, sharedAtFirst) {
			continue
		}
		for server := range servers {
			if id := (federation.ReplicaID{Office: office, Replica: server}); m.Replica(id).Host() == a.Host() {
				return fmt.Errorf("%s runs on %s, and with %s on the same host its operator could read ballots, so choose another", m.ReplicaName(id), a.Host(), own.ID)
			}
		}
	}
	return nil
}

// checkNewOperator lets a server go to a host that is new to its office only if that host's operator is named, and runs no counterpart.
// An office that runs its own machines is named by its id or its name.
func checkNewOperator(m *federation.Manifest, a *federation.Amendment, operator string) error {
	own := &m.Offices[a.Server.Office]
	for server, frozen := range own.Servers() {
		if a.Host() == frozen.Host() || a.Host() == m.Replica(federation.ReplicaID{Office: a.Server.Office, Replica: server}).Host() {
			return nil
		}
	}
	named := federation.FoldOperator(operator)
	if named != "" && named == own.Operator { // who has the office's secrets already
		return nil
	}
	var barred []string
	for _, i := range m.Counterparts(a.Server.Office) {
		other := &m.Offices[i]
		barred = append(barred, cmp.Or(other.Operator, other.ID))
		if named != "" && slices.Contains([]string{other.Operator, federation.FoldOperator(other.ID), federation.FoldOperator(other.Name)}, named) {
			return refuse(m, federation.SharedHosts, "Choose another operator's host", fmt.Sprintf("%q would run both %s and %s, and could read ballots", operator, own.ID, other.ID))
		}
	}
	if named != "" || barred == nil || !m.Demands(federation.SharedHosts) {
		return nil
	}
	slices.Sort(barred)
	return fmt.Errorf("%s is a new host for %s, so say who runs it, with --operator. It must be none of those who could then read ballots: %s",
		a.Host(), own.ID, strings.Join(slices.Compact(barred), ", "))
}
