package shuffle_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A stored file is a transcript or evidence in the archive of a released version.
type stored struct {
	path     string
	data     []byte
	manifest *federation.Manifest
	office   int
}

// storedFiles returns those of one kind, "transcripts" or "blame", oldest release first.
func storedFiles(t testing.TB, kind string) (files []stored) {
	t.Helper()
	for _, path := range must.Get(filepath.Glob("../internal/lab/compat/testdata/0.[1-5].0/archive/offices/*/" + kind + "/*")) {
		s := stored{path: path, data: must.Get(os.ReadFile(path))}
		s.manifest = must.Get(federation.ParseManifest(s.beside("../../manifest")))
		s.office, _ = s.manifest.OfficeIndex(filepath.Base(filepath.Join(path, "../..")))
		files = append(files, s)
	}
	if len(files) < 5 {
		t.Fatalf("only %d files of %s", len(files), kind)
	}
	return files
}

// beside reads a file in the folder of the office.
func (s stored) beside(name string) []byte {
	return must.Get(os.ReadFile(filepath.Join(s.path, "../..", name)))
}

func TestTranscriptsOfVersion1StillCheck(t *testing.T) {
	t.Parallel()
	files := storedFiles(t, "transcripts")
	for i, s := range files {
		roll := must.Get(federation.ParseRoll(s.beside("roll")))
		result, err := shuffle.CheckTranscript(s.manifest, s.office, roll, s.data)
		check(t, err)
		if result.Run.String() != filepath.Base(s.path) || len(result.Voters[0]) != result.Polynomials[0].Degree() {
			t.Errorf("%s gives run %v", s.path, result.Run)
		}
		tile := must.Get(filepath.Glob(filepath.Join(s.path, "../../referenda/*/tile/entries/000.p/*")))[0]
		if !bytes.Contains(must.Get(os.ReadFile(tile)), result.Polynomials[0].Append(nil)) {
			t.Errorf("%s gives a polynomial that its sealed log lacks", s.path)
		}

		// It has no requests, so a later vote would issue its tokens and spend no entitlement.
		newer := *s.manifest
		newer.Version = federation.MixVersion
		_, err = shuffle.CheckTranscript(&newer, s.office, roll, s.data)
		want(t, err, shuffle.ErrInvalid)

		if i == len(files)-1 {
			noByteCanChange(t, s.data, 700, func(b []byte) error {
				_, err := shuffle.CheckTranscript(s.manifest, s.office, roll, b)
				return err
			})
		}
	}
}

func TestEvidenceOfVersion1StillGivesItsVerdict(t *testing.T) {
	t.Parallel()
	files := storedFiles(t, "blame")
	for _, s := range files {
		v, err := shuffle.Blame(s.manifest, s.data)
		check(t, err)
		outcome := record.Outcome{Run: v.Run, Kind: record.Verdict, Evidence: sha256.Sum256(s.data), Cheats: v.Cheats}
		if v.Office != s.office || len(v.Cheats) == 0 || !bytes.Contains(s.beside("verdicts"), outcome.Encode()) {
			t.Errorf("%s gives a verdict that its office did not sign: %v", s.path, v.Cheats)
		}
	}
	last := files[len(files)-1]
	noByteCanChange(t, last.data, 300, func(b []byte) error {
		_, err := shuffle.Blame(last.manifest, b)
		return err
	})
}

// Release 0.5.0 made the files in testdata/v1, from runs of 22 in which position 1 never
// committed. Each cheat is the voter at index 1 of the roll.
func TestRunsOfVersion1KeepTheirResults(t *testing.T) {
	read := func(name string) []byte { return must.Get(os.ReadFile(filepath.Join("testdata", "v1", name))) }
	m, roll := must.Get(federation.ParseManifest(read("manifest"))), must.Get(federation.ParseRoll(read("roll")))
	result, err := shuffle.CheckTranscript(m, 0, roll, read("dropouts.transcript"))
	if check(t, err); !bytes.Equal(result.Polynomials[0].Append(nil), read("dropouts.polynomial")) || len(result.Voters[0]) != 20 {
		t.Error("the transcript with an absent and a missing position has another result")
	}
	for name, offence := range map[string]shuffle.Offence{
		"wrong-seed":      shuffle.WrongSeed,
		"unhashed-shares": shuffle.WrongShare,
		"spoilt-key":      shuffle.WrongShare,  // three opened their keys, so only the spoilt item shows it
		"one-wrong-share": shuffle.WrongShare,  // its holder stayed silent
		"silent-cheat":    shuffle.WrongVector, // twelve neighbours opened their keys
		"too-few-opened":  0,                   // eleven did
	} {
		var cheats []shuffle.Cheat
		if offence != 0 {
			cheats = append(cheats, shuffle.Cheat{Credential: roll.Key(1), Offence: offence})
		}
		if verdict, err := shuffle.Blame(m, read(name+".evidence")); err != nil || !slices.Equal(verdict.Cheats, cheats) {
			t.Errorf("%s gives %v, %v", name, verdict.Cheats, err)
		}
	}

	// The openings and the spoilt item come last.
	spoilt := read("spoilt-key.evidence")
	head := slices.Clip(spoilt[:len(spoilt)-540])
	noByteCanChange(t, spoilt[len(head):], 540, func(tail []byte) error {
		_, err := shuffle.Blame(m, append(head, tail...))
		return err
	})
}

// Release 0.6.0 made the files in testdata/v2, from runs of 22 in which position 1 never
// committed. Each cheat is the voter at index 0 of the roll.
func TestRunsOfVersion2KeepTheirResults(t *testing.T) {
	t.Parallel()
	read := func(name string) []byte { return must.Get(os.ReadFile(filepath.Join("testdata", "v2", name))) }
	m, roll, transcript := must.Get(federation.ParseManifest(read("manifest"))), must.Get(federation.ParseRoll(read("roll"))), read("dropouts.transcript")
	result, err := shuffle.CheckTranscript(m, 0, roll, transcript)
	if check(t, err); !bytes.Equal(result.Polynomials[0].Append(nil), read("dropouts.polynomial")) || len(result.Voters[0]) != 20 {
		t.Error("the transcript with an absent and a missing position has another result")
	}
	noByteCanChange(t, transcript, 1400, func(b []byte) error {
		_, err := shuffle.CheckTranscript(m, 0, roll, b)
		return err
	})
	noByteCanChange(t, read("dropouts.spare"), 700, func(b []byte) error {
		spare, err := shuffle.ParseSpare(b)
		if err != nil {
			return err
		}
		_, err = spare.Open(sig.Cipher(read("dropouts.key")))
		return cmp.Or(err, spare.Check(m, 0, &result))
	})
	// Its ballots would be plain, and name no keys.
	newer := *m
	newer.Version = town().Manifest.Version
	_, err = shuffle.CheckTranscript(&newer, 0, roll, transcript)
	want(t, err, shuffle.ErrInvalid)

	for name, offence := range map[string]shuffle.Offence{
		"wrong-seed": shuffle.WrongSeed, "wrong-vector": shuffle.WrongVector, "wrong-escrow": shuffle.WrongEscrow,
	} {
		verdict, err := shuffle.Blame(m, read(name+".evidence"))
		if err != nil || !slices.Equal(verdict.Cheats, []shuffle.Cheat{{Credential: roll.Key(0), Offence: offence}}) {
			t.Errorf("%s gives %v, %v", name, verdict.Cheats, err)
		}
	}
	noByteCanChange(t, read("wrong-vector.evidence"), 1200, func(b []byte) error {
		_, err := shuffle.Blame(m, b)
		return err
	})
}
