package inventory

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
	"referendum/sig"
)

const (
	tree = "id,parent,name\nLV,,Lanvale\nEAST,LV,East\nWEST,LV,West\nE1,EAST,Ash\nE2,EAST,Elm\nW1,WEST,Oak\nW2,WEST,Yew\n"

	hosts = `host,operator,offices,first_port,certificate,key
a1.example,alp,LV,5999,/etc/a1.crt,/etc/a1.key
a2.example,alp,LV,,,
a3.example,alp,LV,,,
b1.example,bay,WEST W1,,,
b2.example,bay,WEST W1,,,
2001:db8::3,bay,WEST W1,,,
`
)

func read(text string) (*Inventory, error) {
	lines, err := residents.ReadColumns(strings.NewReader(text), "", "host", "operator", "offices")
	if err != nil {
		return nil, err
	}
	return parse(lines)
}

// A site is the files of all who set up one vote.
type site struct {
	dir  string
	tree setup.Tree
	m    *federation.Manifest
}

func (s *site) path(names ...string) string { return filepath.Join(s.dir, filepath.Join(names...)) }

func newSite(t *testing.T) *site {
	s := &site{dir: t.TempDir()}
	must.Do(os.WriteFile(s.path("tree.csv"), []byte(tree), 0o600))
	s.tree = must.Get(setup.ReadTree(s.path("tree.csv")))
	for _, id := range []string{"LV", "EAST", "WEST"} {
		must.Do(os.MkdirAll(s.path("officials", id), 0o700))
		for _, official := range []string{id + "-chair", id + "-clerk"} {
			_, public, err := setup.CreateKey(s.path(official))
			must.Do(err)
			must.Do(os.Rename(public, s.path("officials", id, official+".pub")))
		}
	}
	return s
}

func (s *site) keys(inventory, operator string) ([]Office, error) {
	inv, err := read(inventory)
	if err != nil {
		return nil, err
	}
	return inv.MakeKeys(KeysConfig{Operator: operator, Tree: s.tree, Officials: s.path("officials"), Dir: s.path(operator)})
}

// freeze plays the towns and the organiser.
func (s *site) freeze(t *testing.T) {
	options := []string{"yes", "no"}
	draft := federation.Draft{Name: "Lanvale", Mixing: federation.DefaultMixing(), Referenda: []federation.DraftReferendum{{
		ID: "rail", Question: "Rail?", District: "LV", Options: options, Rule: federation.DefaultRule(options), Opens: time.Now(), Closes: time.Now().Add(time.Hour),
	}}}
	must.Do(os.Mkdir(s.path("rolls"), 0o700))
	for _, o := range slices.Concat(must.Get(s.keys(hosts, "alp")), must.Get(s.keys(hosts, "bay"))) {
		if len(s.tree[o.ID].Children) == 0 {
			list := residents.List{Reader: strings.NewReader("id,name,office\n1,Anna Rossi," + o.ID + "\n"), Office: o.ID}
			must.Get(residents.Import(t.Context(), list, 0, s.path("voters", o.ID)))
			must.Do(os.Rename(s.path("voters", o.ID, residents.RollName), s.path("rolls", o.ID)))
			roll := must.Get(setup.ReadRoll(s.path("rolls", o.ID)))
			o.RollSize, o.RollRoot, o.Register = roll.Electorate(), roll.Root(), roll.Label().Register
		}
		draft.Offices = append(draft.Offices, o.DraftOffice)
	}
	s.m = must.Get(federation.ParseManifest(must.Get(draft.Freeze(sig.NewKey([32]byte{1})))))
}

func (s *site) hosts(operator, replace string) ([]*Folder, error) {
	return must.Get(read(hosts)).WriteHosts(HostsConfig{
		Operator: operator, Dir: s.path(operator), Manifest: s.m, ManifestFile: s.path("manifest"),
		Rolls: s.path("rolls"), Out: s.path(operator, "hosts"), Replace: replace,
	})
}

func filesUnder(dir string) map[string]string {
	files := map[string]string{}
	must.Do(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must.Get(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

func TestAnInventoryIsReadAsPeopleSaveIt(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	describe := func(text string) (described string) {
		all := must.Get(must.Get(read(text)).layOut(s.tree))
		for _, id := range slices.Sorted(maps.Keys(all)) {
			for _, h := range all[id] {
				described += fmt.Sprintln(id, h.address(h.FirstPort), h.Operator, h.Certificate)
			}
		}
		return described
	}
	rows := strings.SplitAfter(hosts, "\n")
	slices.Reverse(rows[1:])
	for _, text := range []string{
		strings.Join(rows, ""),
		"\ufeffOur hosts\r\n\r\n" + strings.NewReplacer(",", ";", "\n", "\r\n").Replace(hosts),
		strings.NewReplacer("host,operator", "Host, Operator", "first_port", "First Port", "a1.example,alp", "A1.Example., ALP ", "WEST W1", `"west, w1"`).Replace(hosts),
	} {
		if got, want := describe(text), describe(hosts); got != want {
			t.Errorf("%q gives\n%s\nand not\n%s", text, got, want)
		}
	}
}

func TestAFaultyInventoryIsRefusedBeforeAnyKeyIsMade(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	for _, c := range [][3]string{
		{"bay", "A.L.P.", "would run both E1 and its relays"},
		{"WEST W1", "W1", "would run both E1 and its holder"},
		{"WEST W1", "WEST E1", `"alp" would run all the keepers of E1`},
		{"a3.example,alp", "a3.example,bay", "give it one operator"},
		{"a3.example,alp,LV", "a3.example,alp,", "E1 has 2 hosts"},
		{"a3.example", "A2.example", "line 4: the host a2.example is also on line 3"},
		{"a3.example", "a3.example:7100", "line 4: \"a3.example:7100\" is no host"},
		{"a3.example", "../a3", "is no host"},
		{"a3.example,alp", "a3.example,", "line 4: the operator"},
		{"W1", "W9", `"W9", which is not in the tree`},
		{"5999", "5.999", "in digits alone"},
		{"/etc/a1.key", "/etc/a1.key --listen :1", "whole paths"},
		{"/etc/a1.key", "", "both be empty"},
		{"alp", "ash", `no operator "alp", only ["ash" "bay"]`},
	} {
		if _, err := s.keys(strings.ReplaceAll(hosts, c[0], c[1]), "alp"); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %q for %q: want %s, got %v", c[1], c[0], c[2], err)
		}
	}
	if _, err := os.Stat(s.path("alp")); err == nil {
		t.Error("something was written")
	}
}

func TestANewOfficeAndANewHostMoveNobody(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	must.Get(s.keys(hosts, "alp"))
	before := filesUnder(s.path("alp"))
	s.tree["E0"] = &setup.Node{ID: "E0", Name: "Fir", Parent: "EAST"}
	taken := map[string]bool{"a1.example:6000": true} // which browsers block
	for _, o := range must.Get(s.keys(hosts+"a0.example,alp,LV,,,\n", "alp")) {
		for _, replica := range o.Replicas {
			if taken[replica.Address] || o.New != (o.ID == "E0") {
				t.Errorf("%s is at %s, and new: %v", o.ID, replica.Address, o.New)
			}
			taken[replica.Address] = true
		}
	}
	after := filesUnder(s.path("alp"))
	maps.DeleteFunc(after, func(path, _ string) bool { return strings.Contains(strings.TrimPrefix(path, s.dir), "E0") })
	if !maps.Equal(before, after) || !taken["a0.example:7100"] {
		t.Error("an earlier file has changed, or the new host is idle")
	}
	if _, err := s.keys(strings.NewReplacer("alp", "bay", "bay", "alp").Replace(hosts), "alp"); err == nil {
		t.Error("an operator keeps the keys of offices that are now another's")
	}
}

func TestEachHostGetsItsOwnSecretsAndKeepsItsData(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.freeze(t)
	folders := slices.Concat(must.Get(s.hosts("alp", "")), must.Get(s.hosts("bay", "")))
	servers := 0
	for _, f := range folders {
		for path := range filesUnder(f.Path) {
			if filepath.Base(path) == "secrets" {
				servers++
				if d := must.Get(setup.Open(filepath.Dir(path))); s.m.Replica(d.ID).Host() != f.Name {
					t.Errorf("%s has the secrets of %s", f.Name, s.m.ReplicaName(d.ID))
				}
			}
		}
	}
	if servers != 21 {
		t.Errorf("there are %d servers", servers)
	}
	secret := must.Get(setup.ReadSecrets(s.path("alp/keys/E1/replica-0.secrets"))).Shared
	for path, content := range filesUnder(s.dir) {
		isOwn := strings.HasPrefix(path, s.path("alp/keys/E1")) || strings.HasPrefix(path, s.path("alp/hosts"))
		if !isOwn && bytes.Contains([]byte(content), secret[:]) {
			t.Errorf("%s has a secret of E1", path)
		}
	}

	install := func() {
		if out, err := exec.CommandContext(t.Context(), "sh", filepath.Join(folders[0].Path, "install.sh"), s.path("a1")).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	install()
	state := VoteName(s.m) + "/E1-0"
	unit := string(must.Get(os.ReadFile(s.path("a1", unitDir, VoteName(s.m)+"-E1-0.service"))))
	for _, want := range []string{"drop-in", "server E1/0\n", "\nStateDirectory=" + state + "\n", "serve /var/lib/" + state + " --cert /etc/a1.crt --key /etc/a1.key\n"} {
		if !strings.Contains(unit, want) {
			t.Errorf("%q is not in:\n%s", want, unit)
		}
	}
	if mode := must.Get(os.Stat(s.path("a1", stateDir, state))).Mode().Perm(); mode != 0o700 {
		t.Errorf("a replica's directory has the mode %o", mode)
	}
	must.Do(os.WriteFile(s.path("a1", stateDir, state, "data/log"), []byte("ballots"), 0o600))
	before := filesUnder(s.dir)
	must.Get(s.keys(hosts, "alp"))
	must.Get(s.hosts("alp", ""))
	if install(); !maps.Equal(before, filesUnder(s.dir)) {
		t.Error("a second run has changed a file")
	}

	// A disk that claimed to be whole would pass for one that has never known of an entry.
	replacement := must.Get(s.hosts("alp", "a1.example"))
	if data := must.Get(os.ReadDir(filepath.Join(replacement[0].Path, stateDir, state, "data"))); len(replacement) != 1 || len(data) > 0 {
		t.Errorf("%d replacements, with the data %v", len(replacement), data)
	}
}

func TestAnOperatorRefusesRolesThatWereNotChosenByOperator(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.freeze(t)
	town, neighbour := must.Get(setup.FindOffice(s.m, "E1")), must.Get(setup.FindOffice(s.m, "E2"))
	s.m.Offices[town].Relays[0].Office = neighbour
	if _, err := s.hosts("bay", ""); err == nil || !strings.Contains(err.Error(), "both E1 and its relay E2") {
		t.Error(err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(hosts)
	f.Fuzz(func(t *testing.T, text string) {
		inv, err := read(text)
		if err != nil {
			return
		}
		for _, h := range inv.Hosts {
			isOneName := filepath.IsLocal(h.Name) && filepath.Base(h.Name) == h.Name
			if !isOneName || h.Operator == "" || strings.ContainsAny(h.Certificate+h.Key, " \n%$\\\"") {
				t.Errorf("%+v was accepted", h)
			}
		}
	})
}

func TestTwoColumnsOfOneMeaningAreRefused(t *testing.T) {
	for _, heading := range []string{"First Port", "key"} {
		if _, err := read(strings.Replace(hosts, "certificate", heading, 1)); err == nil || !strings.Contains(err.Error(), "two columns") {
			t.Errorf("a second %s gives %v", heading, err)
		}
	}
}
