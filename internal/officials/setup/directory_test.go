package setup

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func put(t testing.TB, path string, data []byte) string {
	t.Helper()
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func wantPrivate(t *testing.T, path string) {
	t.Helper()
	if mode := must.Get(os.Stat(path)).Mode(); mode != fs.FileMode(0o600) {
		t.Errorf("%s has mode %v", path, mode)
	}
}

func contents(f *federationtest.Federation, office, replica int) Contents {
	return Contents{Manifest: f.Manifest, Secrets: f.Secrets[office][replica], Roll: f.Rolls[office]}
}

func TestADirectoryOpensAsItWasWritten(t *testing.T) {
	f := federationtest.New(federationtest.Flat(3, 4))
	first := must.Get(Write(t.TempDir(), contents(f, 1, 0)))
	linked := Contents{Manifest: f.Manifest, Secrets: f.Secrets[1][2], ManifestFile: first.ManifestFile(), RollFile: first.RollFile()}
	for id, c := range map[federation.ReplicaID]Contents{{Office: 1, Replica: 2}: linked, {Office: 2, Replica: 1}: contents(f, 2, 1)} {
		path := filepath.Join(t.TempDir(), "replica")
		must.Get(Write(path, c))
		d := must.Get(Open(path))
		if d.ID != id || d.Manifest.Hash != f.Manifest.Hash || d.Secrets != c.Secrets || (d.Roll == nil) != (id.Office == 2) {
			t.Errorf("replica %v opened as %v", id, d.ID)
		}
		wantPrivate(t, filepath.Join(path, secretsName))
		_, err := Write(path, c)
		wantError(t, err, "not empty")
	}
}

func TestADirectoryMayBeANewlyFormattedVolume(t *testing.T) {
	c, path := contents(federationtest.New(federationtest.Flat(3, 4)), 1, 0), t.TempDir()
	must.Do(os.Mkdir(filepath.Join(path, "lost+found"), 0o700))
	c.Replacement = true
	for range 2 { // as when a killed rebuild is run again
		if _, err := Write(path, c); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAKeyIsReadAsAnEditorSavesIt(t *testing.T) {
	secret, public, err := CreateKey(filepath.Join(t.TempDir(), "chair"))
	must.Do(err)
	want := must.Get(ReadPublicKey(public))
	lines := map[string]string{secret: string(must.Get(os.ReadFile(secret))), public: string(must.Get(os.ReadFile(public)))}
	for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		for file, line := range lines {
			must.Do(os.WriteFile(file, must.Get(saved.NewEncoder().Bytes([]byte(strings.ReplaceAll(line, "\n", "\r\n")))), 0o600))
		}
		key, err := ReadKey(secret)
		half, errOfHalf := ReadPublicKey(public)
		if err != nil || errOfHalf != nil || key.Public() != want || half != want {
			t.Errorf("%v: %v, %v", saved, err, errOfHalf)
		}
	}
}

func TestOnlyANewOfficeGetsALog(t *testing.T) {
	c := contents(federationtest.New(federationtest.Flat(3)), 0, 0)
	for _, c.Replacement = range []bool{false, true} {
		if files := must.Get(os.ReadDir(must.Get(Write(t.TempDir(), c)).DataDir())); (len(files) == 0) != c.Replacement {
			t.Errorf("replacement: %v, data: %v", c.Replacement, files)
		}
	}
}

func TestPartsOfAnotherManifestAreRefused(t *testing.T) {
	spec := federationtest.Flat(3, 3)
	f := federationtest.New(spec)
	spec.Seed++
	other := federationtest.New(spec)
	for name, c := range map[string]struct {
		data []byte
		want string
	}{
		manifestName: {other.Frozen, "belong to no replica"},
		secretsName:  {other.Secrets[0][0].Encode(), "belong to no replica"},
		rollName:     {f.Rolls[1].Encode(), "not the roll"},
	} {
		d := must.Get(Write(t.TempDir(), contents(f, 0, 0)))
		put(t, filepath.Join(d.Path, name), c.data)
		_, err := Open(d.Path)
		wantError(t, err, c.want)
	}
	_, err := Write(t.TempDir(), Contents{Manifest: f.Manifest, Secrets: f.Secrets[0][0]})
	wantError(t, err, "need its roll")
	_, err = Open(t.TempDir())
	wantError(t, err, "not a replica's directory")
}

func TestDoorsAreAddedToAnOfficeWithKeysOfTheirOwn(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "keys")
	must.Get(CreateOffice(dir, Office{ID: "CITY", Name: "City", Parent: "TOP", TakesVotes: true, Addresses: []string{"a:7100", "b:7100", "c:7100"}}))
	must.Get(AddDoors(dir, []string{"d:7100"}))
	put(t, filepath.Join(dir, "door-4.secrets"), []byte("left by a crash"))
	files := must.Get(AddDoors(dir, []string{"e:7100", "f:7100"}))
	wantPrivate(t, files.Secrets[1])
	_, err := AddDoors(dir, []string{"a:7100"})
	wantError(t, err, "same address")

	sent, secrets, err := ReadOffice(dir)
	if err != nil || len(sent.Replicas) != 3 || len(sent.Doors) != 3 || sent.Doors[2].Address != "f:7100" {
		t.Fatalf("the entry is %+v, %v", sent, err)
	}
	for _, door := range secrets[3:] {
		if door != (federation.Secrets{Key: door.Key}) {
			t.Error("a door has a secret of the office")
		}
	}
}

func TestADoorsDirectoryHasNoData(t *testing.T) {
	spec := federationtest.Flat(3)
	spec.Offices[0].Doors = 1
	f := federationtest.New(spec)
	d := must.Get(Open(must.Get(Write(t.TempDir(), contents(f, 0, 3))).Path))
	if _, err := os.Stat(d.DataDir()); !f.Manifest.IsDoor(d.ID) || d.Roll == nil || err == nil {
		t.Errorf("it opened as %v, and its data gave %v", d.ID, err)
	}
}
