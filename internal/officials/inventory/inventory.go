// Package inventory sets up many offices on the hosts of a few operators, from one public table.
//
// Each operator runs it for its own offices alone: [Inventory.MakeKeys] before the freeze, and
// [Inventory.WriteHosts] after it. So no secret ever reaches the organiser or another operator.
package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"referendum/federation"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
)

const (
	// replicasPerOffice is how many an office gets, each on a host of its own.
	replicasPerOffice = 3
	usualFirstPort    = "7100"
	// lowestPort is the first that a unit may use without a further capability.
	lowestPort = 1024
	maxHosts   = federation.MaxOffices * federation.MaxReplicas
)

// A Host is one row of an inventory.
type Host struct {
	Name             string // as [federation.Replica.Host] spells it
	Operator         string
	Provider         string // whose failure would take this host along with others; by default its operator
	FirstPort        int
	Certificate, Key string // the paths, on that host, of the files for browsers; may be empty

	offices []string // as the row names them
	line    int
}

func (h *Host) address(port int) string { return net.JoinHostPort(h.Name, strconv.Itoa(port)) }

// An Inventory says who runs each host, and which hosts may run each office.
type Inventory struct {
	Hosts  []*Host
	byName map[string]*Host
}

// Read reads a table with the columns host, operator and offices, and perhaps provider, first_port, certificate and key.
func Read(path string) (*Inventory, error) {
	lines, err := residents.ReadFile(path, "", "host", "operator", "offices")
	if err != nil {
		return nil, err
	}
	inv, err := parse(lines)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return inv, nil
}

func parse(lines []residents.Line) (*Inventory, error) {
	if len(lines) == 0 || len(lines) > maxHosts {
		return nil, fmt.Errorf("it must list from 1 to %d hosts", maxHosts)
	}
	inv := &Inventory{byName: map[string]*Host{}}
	for _, line := range lines {
		h, err := parseHost(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line.Number, err)
		}
		if other := inv.byName[h.Name]; other != nil {
			return nil, fmt.Errorf("line %d: the host %s is also on line %d: give it one line, with all its offices", h.line, h.Name, other.line)
		}
		inv.Hosts, inv.byName[h.Name] = append(inv.Hosts, h), h
	}
	// Nothing may depend on how the table happens to be sorted.
	slices.SortFunc(inv.Hosts, func(a, b *Host) int { return strings.Compare(a.Name, b.Name) })
	return inv, nil
}

var (
	hostName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,230}$`)
	// plainPath has nothing to which systemd gives a meaning.
	plainPath = regexp.MustCompile(`^/[A-Za-z0-9/._+@-]+$`)
)

func parseHost(line residents.Line) (*Host, error) {
	if err := cmp.Or(line.CheckHeading("provider"), line.CheckHeading("first_port"), line.CheckHeading("certificate"), line.CheckHeading("key")); err != nil {
		return nil, err
	}
	h := &Host{Name: federation.FoldHost(line.Cells[0]), Operator: federation.FoldOperator(line.Cells[1]), line: line.Number}
	h.offices = strings.FieldsFunc(line.Cells[2], func(r rune) bool { return unicode.IsSpace(r) || r == ',' || r == ';' })
	h.Provider = cmp.Or(federation.FoldOperator(optional(line, "provider")), h.Operator)
	h.Certificate, h.Key = optional(line, "certificate"), optional(line, "key")
	if ip, err := netip.ParseAddr(h.Name); !hostName.MatchString(h.Name) && (err != nil || ip.Zone() != "") {
		return nil, fmt.Errorf("%q is no host name or IP address: leave out any port, and anything before the name", line.Cells[0])
	}
	if err := federation.CheckText("operator", h.Operator, federation.MaxNameBytes); err != nil {
		return nil, err
	}
	cell := optional(line, "first_port")
	port, err := strconv.ParseUint(cmp.Or(cell, usualFirstPort), 10, 16)
	if err != nil || port < lowestPort {
		return nil, fmt.Errorf("the first_port %q must be from %d to 65535, in digits alone", cell, lowestPort)
	}
	h.FirstPort = int(port)
	if bothPlain := plainPath.MatchString(h.Certificate) && plainPath.MatchString(h.Key); !bothPlain && h.Certificate+h.Key != "" {
		return nil, fmt.Errorf("the certificate %q and the key %q must both be empty, or both be whole paths of letters, digits and / . _ + @ -", h.Certificate, h.Key)
	}
	return h, nil
}

// optional returns the cell under whichever spelling of a heading the table has, if any.
func optional(line residents.Line, heading string) string {
	cell, _ := line.Under(heading)
	return cell
}

// findOperator returns the inventory's spelling of a name that a person gave.
func (inv *Inventory) findOperator(name string) (string, error) {
	known := map[string]bool{}
	for _, h := range inv.Hosts {
		known[h.Operator] = true
	}
	if !known[federation.FoldOperator(name)] {
		return "", fmt.Errorf("the inventory has no operator %q, only %q", name, slices.Sorted(maps.Keys(known)))
	}
	return federation.FoldOperator(name), nil
}

// operatorOf returns the one operator who runs all of an office's servers.
func (inv *Inventory) operatorOf(office string, servers []federation.Replica) (string, error) {
	var hosts []*Host
	for _, server := range servers {
		h := inv.byName[server.Host()]
		if h == nil {
			return "", fmt.Errorf("%s has a server on %s, which the inventory does not list", office, server.Host())
		}
		hosts = append(hosts, h)
	}
	return hosts[0].Operator, checkOneOperator(office, hosts)
}

func checkOneOperator(office string, hosts []*Host) error {
	for _, h := range hosts {
		if first := hosts[0]; h.Operator != first.Operator {
			return fmt.Errorf("%s is with %q on line %d and with %q on line %d: its replicas share their secrets, so give it one operator",
				office, first.Operator, first.line, h.Operator, h.line)
		}
	}
	return nil
}

// A layout has the hosts that may run each office, by its id. They are all of one operator.
type layout map[string][]*Host

// layOut gives each office the hosts that name it, or else those of the office above.
func (inv *Inventory) layOut(tree setup.Tree) (layout, error) {
	ids := map[string]string{}
	for id := range tree {
		ids[federation.FoldID(id)] = id
	}
	named := layout{}
	for _, h := range inv.Hosts {
		for _, office := range h.offices {
			id, found := ids[federation.FoldID(office)]
			if !found {
				return nil, fmt.Errorf("line %d names the office %q, which is not in the tree", h.line, office)
			}
			if !slices.Contains(named[id], h) {
				named[id] = append(named[id], h)
			}
		}
	}
	all := layout{}
	for _, id := range slices.Sorted(maps.Keys(tree)) {
		nearest := id
		for named[nearest] == nil && tree[nearest].Parent != "" {
			nearest = tree[nearest].Parent
		}
		all[id] = named[nearest]
		if len(all[id]) < replicasPerOffice {
			return nil, fmt.Errorf("%s has %d hosts, and needs %d, so that it outlasts any one: name it, or an office above it, on that many lines",
				id, len(all[id]), replicasPerOffice)
		}
		if err := checkOneOperator(nearest, all[id]); err != nil {
			return nil, err
		}
	}
	return all, all.checkRoles(tree)
}

// checkRoles finds out before any key is made whether the organiser could freeze this layout.
func (l layout) checkRoles(tree setup.Tree) error {
	var offices []federation.DraftOffice
	for _, id := range slices.Sorted(maps.Keys(l)) {
		offices = append(offices, federation.DraftOffice{ID: id, Parent: tree[id].Parent, Operator: l[id][0].Operator})
	}
	return federation.CheckLayout(offices)
}
