package compat

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"referendum/audit"
	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// Today's code makes no plain ballot, so the lies that an office could tell with them are
// made from each stored archive, and signed with its stored keys.

// A forgery is an office's log of rail: one batch, and then its ballots.
type forgery struct {
	*vote
	seal    *record.Seal
	batch   *record.Batch // that of the first entry
	entries []record.Entry
}

func logDir(office string) string { return "archive/offices/" + office + "/referenda/rail/" }

func (v *vote) forgery(office string) *forgery {
	signed := federation.ReadStatement(wire.NewReader(v.read(logDir(office) + "seal")))
	f := &forgery{vote: v, seal: must.Get(record.ParseSeal(v.m, signed.Body))}
	for _, entry := range must.Get(record.SplitEntries(v.read(fmt.Sprint(logDir(office), "tile/entries/000.p/", f.seal.Size)), int(f.seal.Size))) {
		f.entries = append(f.entries, must.Get(record.ParseEntry(entry)))
	}
	f.batch = f.entries[0].Batch
	return f
}

func (f *forgery) transcriptFile(office string) string {
	return "archive/offices/" + office + "/transcripts/" + f.batch.Run.String()
}

func (f *forgery) changeChoice(entry int) {
	f.entries[entry].Ballot.Plain.Choice = (f.entries[entry].Ballot.Plain.Choice + 1) % 2
}

var plainLies = []struct {
	name, want string
	lie        func(*forgery)
}{
	{"nothing", "", func(*forgery) {}},
	{"a choice changed", "entry 5: the ballot's signature is false", func(f *forgery) { f.changeChoice(5) }},
	{"and a later ballot at fault too", "entry 5: the ballot's signature is false", func(f *forgery) { f.changeChoice(5); f.entries[9] = f.entries[8] }},
	{"an option that does not exist", "has no option number 9", func(f *forgery) { f.entries[5].Ballot.Plain.Choice = 9 }},
	{"an encrypted ballot", "are not encrypted", func(f *forgery) {
		f.entries[5].Ballot.Encrypted = string(make([]byte, elgamal.BallotSize(record.Choices(f.m, rail))))
	}},
	{"an invented token", "entry 5: the ballot's token was never issued", func(f *forgery) { f.entries[5].Ballot.Token[0]++ }},
	{"a ballot repeated", "entry 6: the token is counted twice", func(f *forgery) { f.entries[6] = f.entries[5] }},
	{"a token with two choices", "entry 6: the token is counted twice", func(f *forgery) { f.entries[6] = f.entries[5]; f.changeChoice(6) }},
	{"a ballot repeated further on", "entry 9: the ballot is out of order", func(f *forgery) { f.entries[9] = f.entries[1] }},
	{"ballots in order of arrival", "entry 6: the ballot is out of order", func(f *forgery) { slices.Reverse(f.entries[5:7]) }},
	// The first two archives have an unused token, and there the order is what gives this away.
	{"more ballots than tokens", "the batch has more ballots|entry 25: the ballot is out of order", func(f *forgery) {
		f.entries = slices.Insert(f.entries, 1+int(f.seal.Saved()), f.entries[1:4]...)
	}},
	{"a ballot of another referendum", "entry 5: ", func(f *forgery) { f.entries[5].Ballot.Referendum++ }},
	{"a ballot of another run", "entry 5: the ballot does not follow", func(f *forgery) { f.entries[5].Ballot.Run[9]++ }},
	{"a ballot before its batch", "entry 0: the ballot does not follow", func(f *forgery) { slices.Reverse(f.entries[:2]) }},
	{"a batch repeated", "entry 9: the batch is repeated", func(f *forgery) { f.entries[9] = f.entries[0] }},
	{"tokens that no shuffle gave", "entry 0: the batch's tokens are not those", func(f *forgery) {
		f.batch.Polynomial = shuffle.NewPolynomial(make([]shuffle.Tag, f.batch.Polynomial.Degree()))
	}},
	{"one run under a second name", "entry 0: the batch's tokens are not those", func(f *forgery) {
		transcript := f.read(f.transcriptFile("NORTH"))
		f.batch.Run[31]++
		f.write(f.transcriptFile("NORTH"), transcript)
		for i := range f.entries {
			f.entries[i].Ballot.Run = f.batch.Run
		}
	}},
	{"the voters of another office", "entry 0: the transcript of run", func(f *forgery) {
		south := f.forgery("SOUTH")
		f.entries, f.batch, f.seal.Tally = south.entries, south.batch, south.seal.Tally
		f.write(f.transcriptFile("NORTH"), f.read(f.transcriptFile("SOUTH")))
	}},
	{"a count moved", "the seal says", func(f *forgery) { f.seal.Counts[yes]--; f.seal.Counts[no]++ }},
	{"a token too many", "the seal says", func(f *forgery) { f.seal.Tokens++ }},
}

// eachPlainVote runs a test on a copy of each stored vote with plain ballots. Nothing above NORTH has sealed in it.
func eachPlainVote(t *testing.T, test func(*testing.T, *vote)) {
	for _, manifest := range must.Get(filepath.Glob("testdata/*/manifest")) {
		stored := filepath.Dir(manifest)
		if record.Encrypted(openVote(t, stored).m) {
			continue
		}
		t.Run(filepath.Base(stored), func(t *testing.T) {
			dir := t.TempDir()
			must.Do(os.CopyFS(dir, os.DirFS(stored)))
			v := openVote(t, dir)
			must.Do(os.Remove(v.path(logDir("LV") + "seal")))
			test(t, v)
		})
	}
}

func TestALieAboutPlainBallotsIsCaught(t *testing.T) {
	eachPlainVote(t, func(t *testing.T, v *vote) {
		for _, c := range plainLies {
			findings := v.auditForged(c.lie)
			if (c.want == "") != (findings == nil) || !regexp.MustCompile(c.want).MatchString(fmt.Sprint(findings)) {
				t.Errorf("%s: found %q, want %q", c.name, findings, c.want)
			}
		}
	})
}

// The office changes a byte of an old transcript, and signs a log with the new hash.
func TestAForgedTranscriptOfPlainBallotsIsCaught(t *testing.T) {
	eachPlainVote(t, func(t *testing.T, v *vote) {
		file := v.forgery("NORTH").transcriptFile("NORTH")
		honest := v.read(file)
		for i := 0; i < len(honest); i += 1 + i/20 {
			forged := slices.Clone(honest)
			forged[i] ^= 1
			v.write(file, forged)
			findings := v.auditForged(func(f *forgery) { f.batch.Transcript = record.HashTranscript(forged) })
			if !strings.Contains(fmt.Sprint(findings), "entry 0: ") {
				t.Errorf("with byte %d changed, found %q", i, findings)
			}
		}
	})
}

// auditForged has NORTH sign its log anew after a lie, audits that alone, and puts the honest one back.
func (v *vote) auditForged(lie func(*forgery)) []audit.Finding {
	f := v.forgery("NORTH")
	lie(f)
	var leaves []merkle.Hash
	var bundle, tile []byte
	for _, e := range f.entries {
		entry := e.Ballot.Append(nil)
		switch {
		case e.Batch != nil:
			entry = e.Batch.Append(nil)
		case e.Request != nil:
			entry = record.RequestEntry(e.Request, e.Held)
		case e.Order != nil:
			entry = record.OrderEntry(must.Get(record.OpenOrder(v.m, e.Order)))
		}
		leaf := merkle.LeafHash(entry)
		leaves, tile, bundle = append(leaves, leaf), append(tile, leaf[:]...), append(wire.AppendU16(bundle, len(entry)), entry...)
	}
	seal := f.seal
	seal.Size, seal.Root = uint64(len(leaves)), merkle.New(leaves).Root()
	signed := federation.Statement{Office: seal.Office, Body: seal.Text(v.m)}
	var checkpoint []federation.ReplicaSignature
	for i := range 2 {
		key := must.Get(setup.ReadSecrets(v.secretsFile("NORTH", i))).Key
		signed.Signatures = append(signed.Signatures, federation.ReplicaSignature{Replica: i, Signature: key.Sign(v.m.StatementDigest(record.PurposeSeal, seal.Office, signed.Body))})
		checkpoint = append(checkpoint, federation.ReplicaSignature{Replica: i, Signature: record.SignCheckpoint(&key, seal.CheckpointText(v.m))})
	}
	last := fmt.Sprint("/000.p/", seal.Size)
	for name, forged := range map[string][]byte{
		"seal": signed.Append(nil), "checkpoint": must.Get(seal.Checkpoint(v.m, checkpoint)), "tile/0" + last: tile, "tile/entries" + last: bundle,
	} {
		if honest, err := os.ReadFile(v.path(logDir("NORTH") + name)); err == nil {
			defer v.write(logDir("NORTH")+name, honest)
		}
		v.write(logDir("NORTH")+name, forged)
	}
	options := audit.Options{Referenda: []int{rail}, Offices: func(office int) bool { return office == seal.Office }}
	findings := must.Get(audit.Run(v.ctx, must.Get(audit.OpenArchive(v.path("archive"))), options)).Findings
	if findings = slices.DeleteFunc(findings, func(f audit.Finding) bool { return f.Office == "LV" && f.Kind == audit.Unreachable }); len(findings) == 0 {
		return nil // but for the parent's seal, which the test took out
	}
	return findings
}
