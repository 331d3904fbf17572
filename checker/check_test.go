package main

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// The offices of testdata/small.csv.
const (
	top, province, townA, townB = 0, 1, 2, 3
)

// record is a rehearsal of testdata/small.json, ready to be tampered with.
type record struct {
	*testing.T
	m     *manifest
	files fstest.MapFS
	lines []line
	live  func(o int, path string, body []byte) ([]byte, error)
}

// versions are those of the manifest. There is a record under each.
var versions = []int{1, 2}

func recordFile(version int) string { return fmt.Sprintf("testdata/small-v%d.zip", version) }

func load(t *testing.T) *record { return loadVersion(t, 2) }

func loadVersion(t *testing.T, version int) *record {
	r := &record{T: t, files: fstest.MapFS{}}
	packed, err := zip.OpenReader(recordFile(version))
	r.must(err)
	defer packed.Close()
	for _, file := range packed.File {
		data, err := fs.ReadFile(packed, file.Name)
		r.must(err)
		r.files[file.Name] = &fstest.MapFile{Data: data}
	}
	for text := range bytes.Lines(r.files["history.jsonl"].Data) {
		var l line
		r.must(json.Unmarshal(text, &l))
		r.lines = append(r.lines, l)
	}
	r.m, err = findManifest([]fs.FS{r.files})
	r.must(err)
	if r.m.version != version {
		t.Fatalf("%s has a manifest of version %d", recordFile(version), r.m.version)
	}
	return r
}

func (r *record) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *record) spell(lines ...line) *fstest.MapFile {
	var text bytes.Buffer
	for _, l := range lines {
		r.must(json.NewEncoder(&text).Encode(l))
	}
	return &fstest.MapFile{Data: text.Bytes()}
}

func (r *record) checkDirs(dirs ...fs.FS) *findings {
	archive, err := fs.Sub(r.files, "archive")
	r.must(err)
	found, err := check(r.m, dirs, &public{r.m, []fs.FS{archive}, r.live}, 0.1)
	r.must(err)
	return found
}

func (r *record) check() *findings {
	r.files["history.jsonl"] = r.spell(r.lines...)
	return r.checkDirs(r.files)
}

func (r *record) wantStatus(found *findings, want int) {
	r.Helper()
	var said strings.Builder
	if got := found.print(&said); got != want {
		r.Errorf("status %d, want %d:\n%s", got, want, &said)
	}
}

// voters lists the honest voters of town A who have a receipt.
func (r *record) voters() (list []*voter) {
	for _, l := range r.lines {
		if v := l.Voter; v != nil && v.Office == townA && v.Kind == "honest" && find(v, "receipt") != nil {
			list = append(list, v)
		}
	}
	return list
}

func (r *record) voter() *voter { return r.voters()[0] }

// find gives a voter's last event of a kind.
func find(v *voter, what string) *event {
	for i, e := range slices.Backward(v.Events) {
		if e.What == what {
			return &v.Events[i]
		}
	}
	return nil
}

func (r *record) happens(e event) { r.voter().Events = append(r.voter().Events, e) }

// file gives the first file whose name matches a pattern.
func (r *record) file(pattern string) *fstest.MapFile {
	names, err := fs.Glob(r.files, pattern)
	r.must(err)
	if len(names) == 0 {
		r.Fatalf("no file matches %s", pattern)
	}
	return r.files[names[0]]
}

func (r *record) published(office, name string) *fstest.MapFile {
	return r.file("archive/offices/" + office + "/referenda/rail/" + name)
}

func (r *record) entries(o int) (entries [][]byte) {
	for tile := (&reader{rest: r.published(r.m.offices[o].id, "tile/entries/000.p/*").Data}); len(tile.rest) > 0; {
		entries = append(entries, bytes.Clone(tile.take(tile.u16())))
	}
	return entries
}

// rewriteLog changes town A's log, whose entry 0 is a batch and 1 a ballot.
func (r *record) rewriteLog(change func(entries [][]byte) [][]byte) {
	var tile []byte
	for _, entry := range change(r.entries(townA)) {
		tile = slices.Concat(tile, be32(len(entry))[2:], entry)
	}
	r.published("A", "tile/entries/000.p/*").Data = tile
}

// miscount changes the first digit of the counts in a seal.
func miscount(seal []byte) []byte {
	seal = bytes.Clone(seal)
	seal[bytes.Index(seal, []byte("\ncounts "))+8] ^= 1
	return seal
}

// answers adds a watched answer, given so many seconds after the opening.
func (r *record) answers(at int, o int, what string, body []byte) {
	a := answer{Version: 1, At: r.lines[0].Start.Opens.Add(time.Duration(at) * time.Second), Server: server{o, 1}, What: what, Status: 200, Body: body}
	if what[0] == '/' {
		a.Referendum = -1
	}
	text, err := json.Marshal(a)
	r.must(err)
	r.files[watchFile].Data = slices.Concat(r.files[watchFile].Data, text, []byte("\n"))
}

func auditPath(entries [][]byte, index int) (path []byte) {
	if len(entries) == 1 {
		return nil
	}
	left := 1
	for 2*left < len(entries) {
		left *= 2
	}
	if index < left {
		other := treeRoot(entries[left:])
		return append(auditPath(entries[:left], index), other[:]...)
	}
	other := treeRoot(entries[:left])
	return append(auditPath(entries[left:], index-left), other[:]...)
}

// serveProofs stands in for running offices, which give a wrong index if skewed.
func (r *record) serveProofs(skew int) {
	logs := map[int][][]byte{townA: r.entries(townA), townB: r.entries(townB)}
	r.live = func(o int, _ string, body []byte) ([]byte, error) {
		if body == nil {
			return nil, fs.ErrNotExist
		}
		proofs := bytes.Clone(body[:5])
		for query := range slices.Chunk(body[5:], 64) {
			i := slices.IndexFunc(logs[o], func(entry []byte) bool { return bytes.Contains(entry, query[32:]) })
			path := auditPath(logs[o], i)
			proofs = slices.Concat(proofs, []byte{1}, logs[o][i], be32(i+skew), []byte{byte(len(path) / tlog.HashSize)}, path)
		}
		return proofs, nil
	}
}

func TestATrueRecordPassesAndMeetsEveryRule(t *testing.T) {
	for _, version := range versions {
		r := loadVersion(t, version)
		r.serveProofs(0)
		found := r.check()
		r.wantStatus(found, 0)
		for _, rule := range rules {
			if found.checked[rule] == 0 {
				t.Errorf("the record of version %d has no case of the rule %s", version, rule)
			}
		}
	}
}

func TestMissingDataNeverPasses(t *testing.T) {
	for _, pattern := range []string{"A/roll", "A/transcripts/*", "A/verdicts", "B/referenda/rail/tile/entries/000.p/*", "P/referenda/rail/slots", "TOP/referenda/rail/seal"} {
		r := load(t)
		gone := r.file("archive/offices/" + pattern)
		maps.DeleteFunc(r.files, func(_ string, file *fstest.MapFile) bool { return file == gone })
		r.wantStatus(r.check(), 3)
	}
}

func TestHistoriesOfSeveralMachinesTogetherOrAlone(t *testing.T) {
	r := load(t)
	var dirs [2]fstest.MapFS
	for machine := range dirs {
		first := *r.lines[0].Start
		first.Machine, first.Machines = machine, 2
		lines := []line{{Start: &first}}
		for i := 1 + machine; i < len(r.lines); i += 2 {
			lines = append(lines, r.lines[i])
		}
		// The machine loses power in mid-line, and starts again.
		text := slices.Concat(r.spell(lines...).Data, []byte(`{"fault":{"num`), r.spell(lines[0]).Data)
		dirs[machine] = fstest.MapFS{"history.jsonl": {Data: text}}
		r.wantStatus(r.checkDirs(dirs[machine]), 0)
	}
	r.wantStatus(r.checkDirs(dirs[0], dirs[1]), 0)

	r.rewriteLog(func(entries [][]byte) [][]byte { return slices.Delete(entries, 1, 2) })
	if lost := r.checkDirs(dirs[0]).broken[ruleExact]; lost != 1 {
		t.Errorf("one machine's history found %d changed logs", lost)
	}
}

func TestADamagedHistoryIsRefused(t *testing.T) {
	r := load(t)
	r.files["history.jsonl"].Data = slices.Concat(r.spell(r.lines[:3]...).Data, []byte("{\n"), r.spell(r.lines[3:]...).Data)
	if _, err := check(r.m, []fs.FS{r.files}, &public{m: r.m}, 0); err == nil {
		t.Error("a torn line in the middle was passed over")
	}
}

func TestFieldAgreesWithBigNumbers(t *testing.T) {
	prime := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 127), big.NewInt(1))
	random := rand.NewChaCha8(key{})
	values := [][]byte{make([]byte, 16), bytes.Repeat([]byte{255}, 16), prime.Bytes(), new(big.Int).Sub(prime, big.NewInt(1)).Bytes()}
	for range 60 {
		value := make([]byte, 16)
		_, _ = io.ReadFull(random, value) // it never fails
		values = append(values, value)
	}
	for _, a := range values {
		for _, b := range values {
			x, y := new(big.Int).SetBytes(a), new(big.Int).SetBytes(b)
			want := x.Mod(x.Add(x.Mul(x, y), y), prime).FillBytes(make([]byte, 16))
			if got := number(a).times(number(b)).plus(number(b)); got != number(want) {
				t.Fatalf("%x × %x + %x = %x, want %x", a, b, b, got, want)
			}
		}
	}
}

func TestTilePathsFollowC2SP(t *testing.T) {
	if got := tilePath(4321, 7) + " " + tilePath(7, 300); got != "tile/entries/x004/321.p/7 tile/entries/007" {
		t.Error(got)
	}
}

// FuzzDecoders shows that damaged data is refused, and never crashes a reader.
func FuzzDecoders(f *testing.F) {
	packed, err := zip.OpenReader(recordFile(2))
	if err != nil {
		f.Fatal(err)
	}
	defer packed.Close()
	for _, pattern := range []string{"manifest", "archive/offices/A/transcripts/*", "archive/offices/*/referenda/rail/seal"} {
		names, _ := fs.Glob(packed, pattern)
		for _, name := range names {
			data, _ := fs.ReadFile(packed, name)
			f.Add(data)
			f.Add(data[:len(data)/2])
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		parseSeal(data)
		longer := append(bytes.Clone(data), 0)
		for name, decode := range map[string]func([]byte) error{
			"manifest":   func(b []byte) error { _, err := parseManifest(b); return err },
			"statement":  func(b []byte) error { _, err := parseStatement(b); return err },
			"outcome":    func(b []byte) error { _, err := parseOutcome(b); return err },
			"transcript": func(b []byte) error { _, err := new(manifest).parseTranscript(0, b); return err },
		} {
			if decode(data) == nil && decode(longer) == nil {
				t.Errorf("a %s may have a byte too many", name)
			}
		}
	})
}
