package inventory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"referendum/deploy"
	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/officials/preflight"
	"referendum/internal/officials/setup"
)

// Where things lie on a host, and alike in its folder.
const (
	stateDir = "var/lib"
	unitDir  = "etc/systemd/system"
)

// HostsConfig says whose hosts to write.
type HostsConfig struct {
	Operator     string
	Dir          string // as for MakeKeys
	Manifest     *federation.Manifest
	ManifestFile string
	Rolls        string // a directory with those of the operator's towns, and any others
	Out          string // gets a folder for each host
	// Replace names the one host to write, for a machine that stands in for a lost one. It may be empty.
	Replace string
	// WithoutOrders names offices for [setup.Service.WithoutOrders].
	WithoutOrders []string
}

// A Folder is all that one host needs.
type Folder struct {
	*Host
	Path    string
	Servers int
	Room    int64 // the bytes of disk that they need
}

// WriteHosts gives each of an operator's hosts a folder with its servers' directories and units. It holds
// the manifest's roles against the inventory, and so takes nobody's word for them. A directory that exists is kept.
func (inv *Inventory) WriteHosts(c HostsConfig) (written []*Folder, err error) {
	if c.Operator, err = inv.findOperator(c.Operator); err != nil {
		return nil, err
	}
	operators, err := inv.checkManifest(c.Manifest)
	if err != nil {
		return nil, fmt.Errorf("the manifest is refused:\n%w", err)
	}
	folders, err := inv.folders(c)
	if err != nil {
		return nil, err
	}
	rolls, err := rollFiles(c.Manifest, c.Rolls)
	if err != nil {
		return nil, err
	}
	for office, operator := range operators {
		if operator != c.Operator {
			continue
		}
		if err := c.writeOffice(office, rolls[office], folders); err != nil {
			return nil, fmt.Errorf("%s: %w", c.Manifest.Offices[office].ID, err)
		}
	}
	// The installer comes last, so that a folder which is not whole cannot be installed.
	for _, h := range inv.Hosts {
		if f := folders[h.Name]; f != nil && f.Servers > 0 {
			if err := f.finish(); err != nil {
				return nil, err
			}
			written = append(written, f)
		}
	}
	if c.Replace != "" && written == nil {
		return nil, fmt.Errorf("no server runs on %s by the manifest and the amendments beside it", c.Replace)
	}
	return written, nil
}

func (inv *Inventory) checkManifest(m *federation.Manifest) (operators federation.Operators, _ error) {
	for i := range m.Offices {
		servers := slices.Clone(m.Offices[i].Servers())
		for number, frozen := range servers {
			if inv.byName[frozen.Host()] == nil { // a host that all have left may be gone
				servers[number] = m.Replica(federation.ReplicaID{Office: i, Replica: number})
			}
		}
		operator, err := inv.operatorOf(m.Offices[i].ID, servers)
		if err != nil {
			return nil, err
		}
		operators = append(operators, operator)
	}
	return operators, m.CheckOperators(operators)
}

// Warnings says which provider's loss would stop offices that run elsewhere.
func (inv *Inventory) Warnings(m *federation.Manifest) []string {
	return preflight.IndispensableProviders(m, func(id federation.ReplicaID) string {
		if h := inv.byName[m.Replica(id).Host()]; h != nil {
			return h.Provider
		}
		return ""
	})
}

// folders returns those that are to be written, by their hosts' names.
func (inv *Inventory) folders(c HostsConfig) (map[string]*Folder, error) {
	folders := map[string]*Folder{}
	for _, h := range inv.Hosts {
		switch path := filepath.Join(c.Out, h.Name); {
		case h.Operator != c.Operator:
		case c.Replace == "":
			folders[h.Name] = &Folder{Host: h, Path: path}
		case federation.FoldHost(c.Replace) == h.Name:
			folders[h.Name] = &Folder{Host: h, Path: path + ".replacement"}
		}
	}
	if len(folders) == 0 {
		return nil, fmt.Errorf("%q has no host %s", c.Operator, c.Replace)
	}
	for _, f := range folders {
		votes, _ := os.ReadDir(filepath.Join(f.Path, stateDir)) // a new folder has none
		if slices.ContainsFunc(votes, func(vote fs.DirEntry) bool { return vote.Name() != VoteName(c.Manifest) }) {
			return nil, fmt.Errorf("%s is for another manifest: give this one another --out", f.Path)
		}
	}
	return folders, nil
}

// rollFiles returns the rolls of a directory by the office whose box they vote in.
func rollFiles(m *federation.Manifest, dir string) (map[int][]string, error) {
	files, err := setup.ListFiles(dir)
	if err != nil {
		return nil, err
	}
	byOffice := map[int][]string{}
	for _, file := range files {
		roll, err := setup.ReadRoll(file)
		if err != nil {
			return nil, err
		}
		office, err := setup.BoxOfLabel(m, roll.Label())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		byOffice[office] = append(byOffice[office], file)
	}
	return byOffice, nil
}

func (c HostsConfig) writeOffice(office int, rolls []string, folders map[string]*Folder) error {
	m, o := c.Manifest, &c.Manifest.Offices[office]
	sent, secrets, err := setup.ReadOffice(keysDir(c.Dir, o.ID))
	if err != nil {
		return err
	}
	service := setup.Service{
		Manifest: m, RollFiles: rolls, SecretsDir: keysDir(c.Dir, o.ID), ManifestDir: filepath.Dir(c.ManifestFile),
		WithoutOrders: slices.Contains(c.WithoutOrders, o.ID),
	}
	contents := setup.Contents{Manifest: m, Replacement: c.Replace != ""}
	if service.Rolls, contents.Roll, err = setup.ReadBox(m, rolls); err != nil {
		return err
	}
	if o.Municipal() && len(rolls) == 0 {
		return fmt.Errorf("its roll is not in %s", c.Rolls)
	}
	if _, err := setup.CheckEntry(m, sent, service.Rolls...); err != nil {
		return err
	}
	if c.Replace == "" { // or else the office serves already
		if err := service.Begin(); err != nil {
			return err
		}
	}
	for number := range o.Servers() {
		id := federation.ReplicaID{Office: office, Replica: number}
		if f := folders[m.Replica(id).Host()]; f != nil {
			contents.Secrets = secrets[number]
			if err := f.add(id, contents); err != nil {
				return err
			}
		}
	}
	return nil
}

// VoteName starts the names of a vote's units, and names the folder of its directories. So a later vote disturbs neither.
func VoteName(m *federation.Manifest) string { return fmt.Sprintf("referendum-%x", m.Hash[:4]) }

func (f *Folder) add(id federation.ReplicaID, contents setup.Contents) error {
	m := contents.Manifest
	name := fmt.Sprint(m.Offices[id.Office].ID, "-", id.Replica)
	state := VoteName(m) + "/" + name
	f.Servers++
	if !m.IsDoor(id) {
		f.Room += m.Room(id.Office)
	}
	if err := writeUnlessThere(filepath.Join(f.Path, stateDir, state), contents); err != nil {
		return err
	}
	return f.put(filepath.Join(unitDir, VoteName(m)+"-"+name+".service"), f.unit(m.ReplicaName(id), state))
}

func writeUnlessThere(dir string, contents setup.Contents) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.CreateDir(dir, func(unfinished string) error {
		_, err := setup.Write(unfinished, contents)
		return err
	})
}

// unit fits the sample unit to one server.
func (h *Host) unit(server, state string) string {
	command := "serve /" + stateDir + "/" + state
	if h.Certificate != "" {
		command += " --cert " + h.Certificate + " --key " + h.Key
	}
	return strings.NewReplacer(
		"# One replica. docs/guides/replicas.md says how to install it.", "# `referendum deploy hosts` writes this file anew. Put changes in a drop-in.",
		"Description=Referendum replica", "Description=Referendum server "+server,
		"StateDirectory=referendum", "StateDirectory="+state,
		"serve /var/lib/referendum", command,
	).Replace(deploy.Unit)
}

func (f *Folder) finish() error {
	if err := f.put(filepath.Join(unitDir, "systemd-time-wait-sync.service.d", "referendum.conf"), deploy.TimeWait); err != nil {
		return err
	}
	return f.put("install.sh", deploy.Installer)
}

func (f *Folder) put(name, text string) error {
	path := filepath.Join(f.Path, name)
	if err := os.MkdirAll(filepath.Dir(path), durable.SecretDir); err != nil {
		return err
	}
	return durable.Replace(path, durable.Public, []byte(text))
}
