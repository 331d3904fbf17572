package setup

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/merkle"
)

const spent = "A roll serves one vote"

// twoManifests have the same rolls but other secrets, and the second opens later by the given time.
func twoManifests(later time.Duration) (first, second *federationtest.Federation) {
	first = federationtest.New(federationtest.Flat(3, 3))
	ref := first.Manifest.Referenda[0]
	second = federationtest.New(federationtest.Spec{Offices: federationtest.Flat(3, 3).Offices, Referenda: []federation.DraftReferendum{
		{ID: "corrected", Opens: ref.Opens.Add(later), Closes: ref.Closes.Add(later)},
	}})
	for i := range second.Manifest.Offices {
		second.Manifest.Offices[i].Exchange[0]++
	}
	second.Manifest.Earlier = []federation.EarlierVote{{Hash: first.Manifest.Hash}}
	return first, second
}

// bareCopy is a town's roll with no record beside it.
func bareCopy(t *testing.T, f *federationtest.Federation) (_ namedRolls, file string) {
	file = filepath.Join(t.TempDir(), "roll")
	must.Do(os.WriteFile(file, f.Rolls[0].Encode(), 0o600))
	return namedRolls{f.Rolls[0].Root(): file}, file
}

func TestAnyOneRecordRefusesASecondManifest(t *testing.T) {
	for _, later := range []time.Duration{0, time.Minute, 1000 * time.Hour} {
		first, second := twoManifests(later)
		key, townKeys, otherKeys := filepath.Join(t.TempDir(), "key"), t.TempDir(), t.TempDir()
		original, _ := bareCopy(t, first)
		for record, take := range map[string]func(*federation.Manifest) error{
			"the organiser's":  func(m *federation.Manifest) error { return (&Assembly{Manifest: m, rolls: rollsOf(m)}).NoteFrozen(key) },
			"the roll's":       func(m *federation.Manifest) error { return NoteServing(m, original, t.TempDir(), t.TempDir()) },
			"another office's": func(m *federation.Manifest) error { return NoteServing(m, nil, otherKeys, t.TempDir()) },
			"the town's": func(m *federation.Manifest) error {
				rolls, _ := bareCopy(t, first)
				return NoteServing(m, rolls, townKeys, t.TempDir())
			},
		} {
			t.Run(fmt.Sprint(record, later), func(t *testing.T) {
				for range 2 { // a refusal changes nothing
					must.Do(take(first.Manifest))
					wantError(t, take(second.Manifest), spent)
				}
			})
		}
	}
}

func TestSecretsServeOneVoteAndItsCorrections(t *testing.T) {
	first, second := twoManifests(0)
	key, next := filepath.Join(t.TempDir(), "key"), &Assembly{Manifest: second.Manifest}
	must.Do((&Assembly{Manifest: first.Manifest}).NoteFrozen(key))
	must.Do(next.CheckUnserved(key))
	next.Offices[1].Exchange = first.Manifest.Offices[1].Exchange
	wantError(t, next.CheckUnserved(key), "M1: its secrets belong to the vote")
	next.Replaces = first.Manifest.Hash
	must.Do(next.CheckUnserved(key))
}

func TestACorrectionTakesNoSecretsOfAnotherVote(t *testing.T) {
	first, other := twoManifests(0)
	key := filepath.Join(t.TempDir(), "key")
	must.Do((&Assembly{Manifest: first.Manifest}).NoteFrozen(key))
	must.Do((&Assembly{Manifest: other.Manifest}).NoteFrozen(key))
	correction := other.Manifest
	correction.Hash[0]++
	correction.Replaces, correction.Referenda = first.Manifest.Hash, first.Manifest.Referenda
	wantError(t, (&Assembly{Manifest: correction}).CheckUnserved(key), "M1: its secrets belong to the vote")
}

// The earlier vote may be unfinished when the secrets of the new one are destroyed.
func TestSecretsOfAnEarlierReleaseServeNoNewVote(t *testing.T) {
	c := newCeremony(t)
	keys, sent := filepath.Dir(c.files["TOP"].Entry), filepath.Join(c.entries, "TOP.json")
	old := bytes.Replace(must.Get(os.ReadFile(sent)), fmt.Append(nil, `"version": `, entryVersion), []byte(`"version": 2`), 1)
	put(t, sent, old)
	put(t, c.files["TOP"].Entry, old)
	_, err := c.freeze(t, samplePlan)
	wantError(t, err, "secrets renew")
	_, err = AddDoors(keys, []string{"door.example:7100"})
	wantError(t, err, "secrets renew")
	put(t, sent, must.Get(os.ReadFile(must.Get(Renew(keys, filepath.Join(t.TempDir(), "next"))).Entry)))
	must.Get(c.freeze(t, samplePlan))
}

// A backup or a snapshot from any time at which an order could be given has these bytes.
func TestARecordThatIsPutBackStillRefuses(t *testing.T) {
	first, second := twoManifests(0)
	rolls, file := bareCopy(t, first)
	must.Do(NoteServing(first.Manifest, rolls, t.TempDir(), t.TempDir()))
	must.Do(os.Link(file+servedSuffix, file+".snapshot"))
	must.Do(NoteServing(second.Manifest, namedRolls{{1}: file}, t.TempDir(), t.TempDir()))
	must.Do(os.Rename(file+".snapshot", file+servedSuffix))
	wantError(t, NoteServing(second.Manifest, rolls, t.TempDir(), t.TempDir()), spent)
}

func TestARecordKeepsTheRollsOfEarlierVotes(t *testing.T) {
	first, second := twoManifests(0)
	key := filepath.Join(t.TempDir(), "key")
	old := &Assembly{Manifest: second.Manifest, rolls: rollsOf(second.Manifest)}
	must.Do(old.CheckUnserved(key))
	must.Do((&Assembly{Manifest: first.Manifest, rolls: rollsOf(first.Manifest)}).NoteFrozen(key))
	must.Do((&Assembly{Manifest: second.Manifest, rolls: namedRolls{{1}: "new"}}).NoteFrozen(key))
	wantError(t, old.CheckUnserved(key), spent)
}

// The manifest has only the root of their shared box.
func TestABoxsRecordKnowsABareCopyOfAVillagesRoll(t *testing.T) {
	first, second := twoManifests(0)
	for i := range second.Manifest.Offices {
		second.Manifest.Offices[i].RollRoot[0]++
	}
	keys := t.TempDir()
	must.Do(NoteServing(first.Manifest, namedRolls{{1}: filepath.Join(t.TempDir(), "roll")}, keys, t.TempDir()))
	wantError(t, NoteServing(second.Manifest, namedRolls{{1}: filepath.Join(t.TempDir(), "roll")}, keys, t.TempDir()), spent)
	must.Do(NoteServing(second.Manifest, namedRolls{{2}: filepath.Join(t.TempDir(), "roll")}, keys, t.TempDir()))
}

func TestALinkToARollHasItsRecordAndItsRefusalSpendsNoOtherRoll(t *testing.T) {
	first, second := twoManifests(0)
	rolls, file := bareCopy(t, first)
	must.Do(NoteServing(first.Manifest, rolls, t.TempDir(), t.TempDir()))
	keys, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	must.Do(os.Symlink(file, link))
	wantError(t, NoteServing(second.Manifest, namedRolls{first.Rolls[0].Root(): link}, keys, t.TempDir()), spent)
	must.Do(NoteServing(first.Manifest, rolls, keys, t.TempDir()))
}

func TestAnOldReplicasDirectoryRefusesItsRolls(t *testing.T) {
	first, second := twoManifests(0)
	d := Directory{Path: t.TempDir()}
	must.Do(os.WriteFile(d.ManifestFile(), first.Frozen, 0o600))
	must.Do(os.Mkdir(d.DataDir(), 0o700))
	wantError(t, NoteServing(second.Manifest, nil, d.Path, t.TempDir()), spent)
	must.Do(NoteServing(first.Manifest, nil, d.Path, t.TempDir()))
}

// The other rolls are new, and the organiser, who has lost its record, moves the village to another box.
func TestAVillageThatMovesIsKnownWithoutTheOrganiser(t *testing.T) {
	first, second := twoManifests(0)
	for i := range second.Manifest.Offices {
		second.Manifest.Offices[i].RollRoot[0]++
	}
	for box, m := range []*federation.Manifest{first.Manifest, second.Manifest} {
		m.Offices[box].Places = []federation.Place{{ID: "VILLAGE"}}
		m.Offices[box].JoinedRoots = []merkle.Hash{{2, byte(box)}, {1}}
	}
	village := func() namedRolls { return namedRolls{{1}: filepath.Join(t.TempDir(), "roll")} }
	oldBox, newBox := t.TempDir(), t.TempDir()
	must.Do(NoteServing(first.Manifest, village(), oldBox, t.TempDir()))
	must.Do(NoteServing(first.Manifest, nil, newBox, t.TempDir()))
	wantError(t, NoteServing(second.Manifest, nil, oldBox, t.TempDir()), spent)
	wantError(t, NoteServing(second.Manifest, village(), newBox, t.TempDir()), spent)
}

func TestARecordOfRelease7StillRefusesItsRoll(t *testing.T) {
	f, _ := twoManifests(0)
	rolls, file := bareCopy(t, f)
	root := f.Rolls[0].Root()
	must.Do(os.WriteFile(file+servedSuffix, fmt.Appendf(nil, "referendum served rolls v1\n%x 0b 1 2\n", root[:]), 0o600))
	wantError(t, NoteServing(f.Manifest, rolls, t.TempDir(), t.TempDir()), spent)
}

func TestARecordOfRelease7BesideALinkStillRefuses(t *testing.T) {
	first, second := twoManifests(0)
	_, file := bareCopy(t, first)
	link, root := filepath.Join(t.TempDir(), "link"), first.Rolls[0].Root()
	must.Do(os.Symlink(file, link))
	must.Do(os.WriteFile(link+servedSuffix, fmt.Appendf(nil, "referendum served rolls v1\n%x %x 1 2\n", root[:], first.Manifest.Hash), 0o600))
	wantError(t, (&Assembly{Manifest: second.Manifest, rolls: rollsOf(second.Manifest)}).NoteFrozen(link), spent)
	wantError(t, NoteServing(second.Manifest, namedRolls{root: link}, t.TempDir(), t.TempDir()), spent)
	must.Do(NoteServing(first.Manifest, namedRolls{root: link}, t.TempDir(), t.TempDir()))
}

func TestAnOfficeWithReadOnlyKeysRecordsBesideTheManifest(t *testing.T) {
	first, second := twoManifests(0)
	keys, folder := t.TempDir(), t.TempDir()
	note := func(beside string, m *federation.Manifest, rolls namedRolls) error {
		if filepath.Dir(beside) == keys { // a folder's mode would not stop root
			return fs.ErrPermission
		}
		return noteServed(beside, m, rolls)
	}
	wantError(t, noteInFolder(note, first.Manifest, rollsOf(first.Manifest), keys, keys), "cannot be recorded")
	must.Do(noteInFolder(note, first.Manifest, rollsOf(first.Manifest), keys, folder))
	wantError(t, NoteServing(second.Manifest, nil, keys, folder), spent)
}

func FuzzParseServed(f *testing.F) {
	f.Add("referendum served rolls v1\n0a 0b 1 2\n")
	f.Add("referendum served rolls v3\nvote 0b\nsecrets 0e 0b\n")
	f.Add("referendum served rolls v2\n0a 0b 1 2\nquestion 0b RAIL 0c 2\nreplaced 0d\n")
	f.Fuzz(func(t *testing.T, text string) {
		l, err := parseServed([]byte(text))
		if err != nil {
			return
		}
		if again, err := parseServed(l.encode()); err != nil || !reflect.DeepEqual(l, again) {
			t.Errorf("%+v is written as %+v, %v", l, again, err)
		}
	})
}
