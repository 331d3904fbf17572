package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/officials/preflight"
	"referendum/internal/officials/setup"
	"referendum/sig"
)

// What an operator's directory holds.
const (
	keysName    = "keys"
	entriesName = "entries"
)

// KeysConfig says whose keys to make.
type KeysConfig struct {
	Operator string
	Tree     setup.Tree
	// Officials is a directory with a folder of .pub files for each office that has officials. It may be empty.
	Officials string
	// Dir is the operator's own, for this vote.
	Dir string
}

// An Office is one of an operator's.
type Office struct {
	federation.DraftOffice
	New bool // its keys were made just now
}

// EntriesDir returns the part of an operator's directory that goes to the organiser.
func EntriesDir(dir string) string { return filepath.Join(dir, entriesName) }

func keysDir(dir, office string) string { return filepath.Join(dir, keysName, office) }

// MakeKeys places an operator's offices on its hosts, and makes their keys and entries.
// An office that has keys already keeps them, and its addresses too.
func (inv *Inventory) MakeKeys(c KeysConfig) (offices []Office, err error) {
	if c.Operator, err = inv.findOperator(c.Operator); err != nil {
		return nil, err
	}
	all, err := inv.layOut(c.Tree)
	if err != nil {
		return nil, fmt.Errorf("the inventory is refused:\n%w", err)
	}
	officials, err := readOfficials(c.Officials, c.Tree)
	if err != nil {
		return nil, err
	}
	seats := newSeating()
	earlier, err := inv.readEarlier(c, all, seats, officials)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(EntriesDir(c.Dir), durable.SecretDir); err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if all[id][0].Operator != c.Operator {
			continue
		}
		if !earlier[id] {
			if err := c.create(id, all[id], seats, officials[id]); err != nil {
				return nil, fmt.Errorf("%s: %w", id, err)
			}
		}
		if err := setup.NameProviders(keysDir(c.Dir, id), func(host string) string { return inv.byName[host].Provider }); err != nil {
			return nil, err
		}
		entry, err := copyEntry(c.Dir, id)
		if err != nil {
			return nil, err
		}
		offices = append(offices, Office{entry, !earlier[id]})
	}
	return offices, nil
}

// readEarlier seats the offices that have keys already, and makes sure that they are still this operator's, with the same officials.
func (inv *Inventory) readEarlier(c KeysConfig, all layout, seats *seating, officials map[string][]sig.PublicKey) (map[string]bool, error) {
	earlier := map[string]bool{}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		dir := keysDir(c.Dir, id)
		if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		entry, _, err := setup.ReadOffice(dir)
		if err != nil {
			return nil, err
		}
		servers := slices.Concat(entry.Replicas, entry.Doors)
		byHosts, err := inv.operatorOf(id, servers)
		if err == nil && (byHosts != c.Operator || entry.Operator != c.Operator || all[id][0].Operator != c.Operator) {
			err = fmt.Errorf("by the inventory or by its entry, %s is not an office of %q", id, c.Operator)
		}
		if err == nil && c.Officials != "" && !sameKeys(entry.Officials, officials[id]) {
			err = fmt.Errorf("the entry of %s was made with other officials than %s has now", id, c.Officials)
		}
		if err != nil {
			return nil, fmt.Errorf("%w. Unless a manifest has been frozen with it, delete %s and its entry in %s", err, dir, EntriesDir(c.Dir))
		}
		for number, server := range servers {
			seats.take(inv.byName[server.Host()], server.Address, number)
		}
		earlier[id] = true
	}
	return earlier, nil
}

func sameKeys(a, b []sig.PublicKey) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(key sig.PublicKey) bool { return !slices.Contains(b, key) })
}

func (c KeysConfig) create(id string, hosts []*Host, seats *seating, officials []sig.PublicKey) error {
	node := c.Tree[id]
	if len(node.Children) > 0 && len(officials) < federation.OfficialsQuorum {
		return fmt.Errorf("it has offices under it, so --officials needs a folder %s with the .pub files of two or more officials", id)
	}
	addresses, err := seats.place(seats.pick(hosts))
	if err != nil {
		return err
	}
	_, err = setup.CreateOffice(keysDir(c.Dir, id), setup.Office{
		ID: id, Name: node.Name, Parent: node.Parent, Operator: c.Operator,
		Addresses: addresses, TakesVotes: len(node.Children) == 0, Officials: officials,
	})
	return err
}

func copyEntry(dir, office string) (federation.DraftOffice, error) {
	name := office + ".json"
	text, err := os.ReadFile(filepath.Join(keysDir(dir, office), name))
	if err != nil {
		return federation.DraftOffice{}, err
	}
	public := filepath.Join(EntriesDir(dir), name)
	if err := durable.Replace(public, durable.Public, text); err != nil {
		return federation.DraftOffice{}, err
	}
	return setup.ReadEntry(public)
}

// readOfficials refuses a folder that is no office's, since a town would otherwise lose its officials to a misspelling.
func readOfficials(dir string, tree setup.Tree) (map[string][]sig.PublicKey, error) {
	officials := map[string][]sig.PublicKey{}
	if dir == "" {
		return officials, nil
	}
	folders, err := setup.ListFiles(dir)
	if err != nil {
		return nil, err
	}
	for _, folder := range folders {
		id := filepath.Base(folder)
		if tree[id] == nil {
			return nil, fmt.Errorf("%s must hold only folders that are named after offices, and the tree has no %q", dir, id)
		}
		files, err := setup.ListFiles(folder)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			key, err := setup.ReadPublicKey(file)
			if err != nil {
				return nil, err
			}
			officials[id] = append(officials[id], key)
		}
	}
	return officials, nil
}

// A seating is what has been put on each host so far.
type seating struct {
	servers, leaders map[*Host]int
	lastPort         map[*Host]int
	taken            map[string]bool // addresses
}

func newSeating() *seating {
	return &seating{servers: map[*Host]int{}, leaders: map[*Host]int{}, lastPort: map[*Host]int{}, taken: map[string]bool{}}
}

func (s *seating) take(h *Host, address string, number int) {
	s.taken[address] = true
	s.servers[h]++
	if number == 0 {
		s.leaders[h]++
	}
}

// pick returns hosts for an office's replicas: of as many providers as there are, and within that the emptiest.
func (s *seating) pick(hosts []*Host) (chosen []*Host) {
	left, used := slices.Clone(hosts), map[string]int{}
	for range replicasPerOffice {
		best := slices.MinFunc(left, func(a, b *Host) int { return cmp.Or(used[a.Provider]-used[b.Provider], s.servers[a]-s.servers[b]) })
		used[best.Provider]++
		chosen, left = append(chosen, best), slices.DeleteFunc(left, func(h *Host) bool { return h == best })
	}
	return chosen
}

// place returns an office's addresses, on the hosts that were picked for it. Replica 0 leads
// at first, and voters try it first, so the hosts take turns at having that one.
func (s *seating) place(chosen []*Host) (addresses []string, _ error) {
	slices.SortStableFunc(chosen, func(a, b *Host) int { return s.leaders[a] - s.leaders[b] })
	for number, h := range chosen {
		port := max(h.FirstPort, s.lastPort[h])
		for port <= math.MaxUint16 && (s.taken[h.address(port)] || preflight.CheckPort(h.address(port)) != nil) {
			port++
		}
		if port > math.MaxUint16 {
			return nil, fmt.Errorf("%s has no port left: give it a lower first_port", h.Name)
		}
		s.lastPort[h] = port
		s.take(h, h.address(port), number)
		addresses = append(addresses, h.address(port))
	}
	return addresses, nil
}
