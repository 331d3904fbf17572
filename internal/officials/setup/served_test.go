package setup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/merkle"
	"referendum/sig"
)

func copyOf(t *testing.T, roll *federation.Roll) (file string) {
	file = filepath.Join(t.TempDir(), "roll")
	must.Do(os.WriteFile(file, roll.Encode(), 0o600))
	return file
}

func drawn(t *testing.T, roll *federation.Roll) (file string) {
	file = copyOf(t, roll)
	must.Do(NoteDrawn(file))
	return file
}

// serving is an init whose secrets have no record beside them.
func serving(t *testing.T, m *federation.Manifest, file string, now time.Time) error {
	return NoteServing(m, map[merkle.Hash]string{must.Get(ReadRoll(file)).Root(): file}, t.TempDir(), now)
}

func copyRecord(from, to string) {
	if text, err := os.ReadFile(from + servedSuffix); err == nil {
		must.Do(os.WriteFile(to+servedSuffix, text, 0o600))
	}
}

// A correctedVote has a first manifest, and two corrections as the organiser freezes them.
type correctedVote struct {
	roll      *federation.Roll
	voter     []sig.PublicKey
	manifests []*federation.Manifest
	early     time.Time
}

func newCorrectedVote(t *testing.T) (v correctedVote) {
	key := filepath.Join(t.TempDir(), "key")
	for i, id := range []string{"rial", "rail", "railway"} {
		f := federationtest.New(federationtest.Spec{Offices: federationtest.Flat(3).Offices, Referenda: []federation.DraftReferendum{{ID: id}}})
		v.roll, v.voter, v.early = f.Rolls[0], []sig.PublicKey{f.Rolls[0].Key(0)}, f.Manifest.Opens().Add(-time.Hour)
		freeze := func() *federation.Manifest {
			a := &Assembly{f.Manifest, map[merkle.Hash]string{v.roll.Root(): "M0"}, f.Organiser}
			must.Do(a.NoteFrozen(key, v.early))
			return must.Get(federation.ParseManifest(a.Encode()))
		}
		m := freeze()
		if m.Corrects != (i > 0) || freeze().Hash != m.Hash {
			t.Fatalf("manifest %d is a correction: %v; or it differs when it is frozen again", i, m.Corrects)
		}
		v.manifests = append(v.manifests, m)
	}
	return v
}

func TestNoCorrectionFollowsACancellationWhateverIsCopied(t *testing.T) {
	v := newCorrectedVote(t)
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		places := []string{drawn(t, v.roll), copyOf(t, v.roll), copyOf(t, v.roll)}
		served, cancelled := 0, len(v.manifests) // the newest manifest with replicas, and the oldest with a cancellation
		for step := range 12 {
			place, n := places[random.IntN(3)], served+random.IntN(len(v.manifests)-served)
			switch random.IntN(3) {
			case 0:
				copyRecord(place, places[1+random.IntN(2)])
			case 1:
				if serving(t, v.manifests[n], place, v.early) == nil {
					served = n
				}
			case 2:
				n = random.IntN(served + 1)
				if _, err := Pin(place, v.manifests[n], v.voter, v.early); err == nil {
					cancelled = min(cancelled, n)
				}
			}
			if cancelled < served {
				t.Fatalf("seed %d, step %d: manifest %d has replicas, and %d a cancellation", seed, step, served, cancelled)
			}
		}
	}
}

func TestARollsHomeDecides(t *testing.T) {
	v := newCorrectedVote(t)
	first, corrected, opens := v.manifests[0], v.manifests[1], v.manifests[0].Opens()
	home, away := drawn(t, v.roll), copyOf(t, v.roll)
	if pinned, err := Pin(away, first, v.voter, opens); pinned || err != nil {
		t.Errorf("from the opening on a clerk needs no record: %v, %v", pinned, err)
	}
	_, err := Pin(home, first, []sig.PublicKey{{1}}, v.early)
	wantError(t, err, "not on this roll")
	must.Do(serving(t, first, away, v.early))
	wantError(t, serving(t, corrected, away, v.early), "roll confirm")
	must.Do(serving(t, corrected, home, v.early))
	copyRecord(home, away)
	must.Do(serving(t, corrected, away, v.early))
	_, err = Pin(home, first, v.voter, opens)
	wantError(t, err, "serves another manifest")
	if !must.Get(Pin(home, corrected, v.voter, v.early)) {
		t.Error("the roll is not pinned")
	}
	must.Do(serving(t, corrected, home, v.early))
	wantError(t, serving(t, first, home, v.early), "may have been cancelled")
}

// A postponedVote freezes manifests that differ in their opening, and in which of two rolls they have.
type postponedVote struct {
	key   string
	opens time.Time
	rolls []*federation.Roll
}

func newPostponedVote(t *testing.T) *postponedVote {
	return &postponedVote{key: filepath.Join(t.TempDir(), "key"), opens: time.Unix(2e9, 0)}
}

func (v *postponedVote) freeze(putOff time.Duration, rolls ...int) *federation.Manifest {
	question := federation.DraftReferendum{ID: "rail", Opens: v.opens.Add(putOff), Closes: v.opens.Add(9 * time.Hour)}
	f := federationtest.New(federationtest.Spec{Offices: federationtest.Flat(3, 3).Offices, Referenda: []federation.DraftReferendum{question}})
	a := &Assembly{f.Manifest, map[merkle.Hash]string{}, f.Organiser}
	v.rolls = slices.DeleteFunc(slices.Clone(f.Rolls), func(roll *federation.Roll) bool { return roll == nil })
	for _, i := range rolls {
		a.rolls[v.rolls[i].Root()] = "a town"
	}
	must.Do(a.NoteFrozen(v.key, v.opens.Add(-time.Hour)))
	return must.Get(federation.ParseManifest(a.Encode()))
}

func TestAHomeThatNeverSawTheFirstManifestKnowsItsOpening(t *testing.T) {
	v := newPostponedVote(t)
	v.freeze(0, 0)
	for _, putOff := range []time.Duration{time.Hour, 2 * time.Hour} {
		corrected := v.freeze(putOff, 0, 1)
		if v.freeze(putOff, 0, 1).Hash != corrected.Hash {
			t.Error("the correction differs when it is frozen again")
		}
		wantError(t, serving(t, corrected, drawn(t, v.rolls[0]), v.opens), "may have been cancelled since")
		must.Do(serving(t, corrected, drawn(t, v.rolls[1]), v.opens)) // which is new
		home := drawn(t, v.rolls[0])
		must.Do(serving(t, corrected, home, v.opens.Add(-time.Second)))
		must.Do(serving(t, corrected, home, v.opens))
	}
}

func TestNoCorrectionPutsOffTheDeadlineForTheNext(t *testing.T) {
	v := newPostponedVote(t)
	first, withNewRoll := v.freeze(0, 0), v.freeze(time.Minute, 0, 1)
	givenUp, next := v.freeze(time.Hour, 0, 1), v.freeze(2*time.Hour, 0, 1)
	for _, c := range []struct {
		roll   int
		served []*federation.Manifest
	}{{0, []*federation.Manifest{first, givenUp}}, {0, []*federation.Manifest{givenUp}}, {1, []*federation.Manifest{withNewRoll, givenUp}}} {
		home := drawn(t, v.rolls[c.roll])
		for _, m := range c.served {
			must.Do(serving(t, m, home, v.opens.Add(-time.Second)))
		}
		wantError(t, serving(t, next, home, v.opens.Add(time.Minute)), "belongs to the vote that opens at")
		must.Do(serving(t, next, home, v.opens.Add(-time.Second)))
	}
}

// tick outlasts a step of the clock by which files are dated, as any two commands do.
func tick() { time.Sleep(25 * time.Millisecond) }

func TestARecordThatIsPutBackAllowsNoCorrection(t *testing.T) {
	v := newCorrectedVote(t)
	for how, putBack := range map[string]func(path string, backup []byte){
		"into the file": func(path string, backup []byte) { must.Do(os.WriteFile(path, backup, 0o600)) },
		"as a new file": func(path string, backup []byte) {
			must.Do(os.Remove(path))
			must.Do(os.WriteFile(path, backup, 0o600))
		},
	} {
		t.Run(how, func(t *testing.T) {
			home := drawn(t, v.roll)
			file := must.Get(os.Open(home))
			defer file.Close()
			if birthOf(file) == "" {
				t.Skip("this file system does not know when a file was made")
			}
			must.Do(serving(t, v.manifests[0], home, v.early))
			backup := must.Get(os.ReadFile(home + servedSuffix))
			tick()
			must.Do(os.Chmod(home+servedSuffix, 0o400)) // which leaves it the home
			must.Get(Pin(home, v.manifests[0], v.voter, v.early))
			must.Do(os.Chmod(home+servedSuffix, 0o600))
			putBack(home+servedSuffix, backup)
			wantError(t, serving(t, v.manifests[1], home, v.early), "put back from a backup")
			must.Do(serving(t, v.manifests[0], home, v.early))
		})
	}
}

// A second link keeps the old file itself, as a snapshot of the disk does.
func TestADiskThatIsRolledBackAllowsNoCorrection(t *testing.T) {
	known.Bug(t, "snapshot-forgets-cancellations", "a correction follows a cancellation")
	v := newCorrectedVote(t)
	home := drawn(t, v.roll)
	must.Do(os.Link(home+servedSuffix, home+".snapshot"))
	must.Get(Pin(home, v.manifests[0], v.voter, v.early))
	must.Do(os.Rename(home+".snapshot", home+servedSuffix))
	if serving(t, v.manifests[1], home, v.early) == nil {
		t.Error("a correction follows a cancellation")
	}
}

func TestAnOrganiserWhoseRecordIsLostUndoesNoCancellation(t *testing.T) {
	known.Bug(t, "organiser-forgets-manifest", "a correction follows a cancellation")
	v := newPostponedVote(t)
	first, early := v.freeze(0, 0), v.opens.Add(-time.Hour)
	must.Get(Pin(drawn(t, v.rolls[0]), first, []sig.PublicKey{v.rolls[0].Key(0)}, early))
	must.Do(os.Remove(v.key + servedSuffix))
	if serving(t, v.freeze(time.Minute, 0), copyOf(t, v.rolls[0]), early) == nil {
		t.Error("a correction follows a cancellation")
	}
}

// The first manifest goes on running after the home has confirmed the second.
func TestACorrectionThatWasConfirmedInTimeUndoesNoLaterCancellation(t *testing.T) {
	known.Bug(t, "confirmed-correction-starts-late", "a correction follows a cancellation")
	v := newCorrectedVote(t)
	home, opens := drawn(t, v.roll), v.manifests[0].Opens()
	must.Do(serving(t, v.manifests[1], home, v.early))
	must.Get(Pin(copyOf(t, v.roll), v.manifests[0], v.voter, opens))
	if serving(t, v.manifests[1], home, opens) == nil {
		t.Error("a correction follows a cancellation")
	}
}

func TestARecordOfVersion1MayHideACancellation(t *testing.T) {
	v := newCorrectedVote(t)
	file := copyOf(t, v.roll)
	s := serviceIn(v.manifests[0], v.roll.Root())
	must.Do(os.WriteFile(file+servedSuffix, fmt.Appendf([]byte(servedHeaderV1), "%s %s %d %d\n", s.root, s.manifest, s.opens, s.closes), 0o600))
	wantError(t, serving(t, v.manifests[1], file, v.early), "may have been cancelled")
	must.Do(serving(t, v.manifests[0], file, v.early))
	must.Get(Pin(file, v.manifests[0], v.voter, v.early))
}

func TestTheRecordBesideTheKeysKnowsARollThatWasCopiedWithoutItsOwn(t *testing.T) {
	v, keys := newCorrectedVote(t), t.TempDir()
	first := v.manifests[0]
	later := federation.DraftReferendum{ID: "park", Opens: first.Opens().Add(1000 * time.Hour), Closes: first.Opens().Add(1001 * time.Hour)}
	next := federationtest.New(federationtest.Spec{Offices: federationtest.Flat(3).Offices, Referenda: []federation.DraftReferendum{later}}).Manifest
	must.Do(NoteServing(first, map[merkle.Hash]string{v.roll.Root(): drawn(t, v.roll)}, keys, v.early))
	wantError(t, NoteServing(next, map[merkle.Hash]string{v.roll.Root(): copyOf(t, v.roll)}, keys, v.early), "A roll serves one vote")
}

func TestARecordOfVersion1StillRefusesItsRoll(t *testing.T) {
	v := newCorrectedVote(t)
	file := copyOf(t, v.roll)
	must.Do(os.WriteFile(file+servedSuffix, fmt.Appendf([]byte(servedHeaderV1), "%s 0b 1 2\n", hexOf(v.roll.Root())), 0o600))
	wantError(t, serving(t, v.manifests[0], file, time.Unix(3, 0)), "A roll serves one vote")
}

func FuzzParseServed(f *testing.F) {
	f.Add(servedHeaderV1 + "0a 0b 1 2\n")
	f.Add(servedHeader + "0a 0b 1 2 true 0c 1\n")
	f.Fuzz(func(t *testing.T, text string) {
		l, _ := parseServed([]byte(text))
		if again, err := parseServed(l.encode()); err != nil || !maps.Equal(l, again) {
			t.Errorf("%+v is written as %+v, %v", l, again, err)
		}
	})
}
