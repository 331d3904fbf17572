package compat

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
	"referendum/merkle"
	"referendum/record"
	"referendum/wire"
)

// Today's code makes no plain ballot, so the lies that an office could tell with them are
// made from each stored archive, and signed with its stored keys.
func TestALieAboutPlainBallotsIsCaught(t *testing.T) {
	for _, manifest := range must.Get(filepath.Glob("testdata/*/manifest")) {
		const choiceAt = 70
		for want, lie := range map[string]func(entries [][]byte, seal *record.Seal){
			"": func([][]byte, *record.Seal) {},
			"entry 5: the ballot's signature is false": func(e [][]byte, _ *record.Seal) { e[5][choiceAt] = (e[5][choiceAt] + 1) % 2 },
			"has no option number 9":                   func(e [][]byte, _ *record.Seal) { e[5][choiceAt] = 9 },
			"entry 6: the token is counted twice":      func(e [][]byte, _ *record.Seal) { e[6] = e[5] },
			"entry 6: the ballot is out of order":      func(e [][]byte, _ *record.Seal) { slices.Reverse(e[5:7]) },
			"the seal says":                            func(_ [][]byte, s *record.Seal) { s.Counts[yes]--; s.Counts[no]++ },
		} {
			dir := t.TempDir()
			must.Do(os.CopyFS(dir, os.DirFS(filepath.Dir(manifest))))
			v := openVote(t, dir)
			if record.Encrypted(v.m) {
				break
			}
			findings := v.auditForged(lie)
			if (want == "") != (findings == nil) || !strings.Contains(fmt.Sprint(findings), want) {
				t.Errorf("%s: found %q, want %q", manifest, findings, want)
			}
		}
	}
}

// auditForged has NORTH sign its log of rail anew, after a lie, and audits that alone.
func (v *vote) auditForged(lie func(entries [][]byte, seal *record.Seal)) []audit.Finding {
	const dir = "archive/offices/NORTH/referenda/rail/"
	signed := federation.ReadStatement(wire.NewReader(v.read(dir + "seal")))
	seal := must.Get(record.ParseSeal(v.m, signed.Body))
	last := fmt.Sprint("/000.p/", seal.Size)
	entries := must.Get(record.SplitEntries(v.read(dir+"tile/entries"+last), int(seal.Size)))
	lie(entries, seal)

	var leaves []merkle.Hash
	var bundle, tile []byte
	for _, entry := range entries {
		leaf := merkle.LeafHash(entry)
		leaves, tile, bundle = append(leaves, leaf), append(tile, leaf[:]...), append(wire.AppendU16(bundle, len(entry)), entry...)
	}
	seal.Root = merkle.New(leaves).Root()
	signed.Body, signed.Signatures = seal.Text(v.m), nil
	var checkpoint []federation.ReplicaSignature
	for i := range 2 {
		key := must.Get(setup.ReadSecrets(v.secretsFile("NORTH", i))).Key
		signed.Signatures = append(signed.Signatures, federation.ReplicaSignature{Replica: i, Signature: key.Sign(v.m.StatementDigest(record.PurposeSeal, seal.Office, signed.Body))})
		checkpoint = append(checkpoint, federation.ReplicaSignature{Replica: i, Signature: record.SignCheckpoint(&key, seal.CheckpointText(v.m))})
	}
	v.write(dir+"seal", signed.Append(nil))
	v.write(dir+"checkpoint", must.Get(seal.Checkpoint(v.m, checkpoint)))
	v.write(dir+"tile/0"+last, tile)
	v.write(dir+"tile/entries"+last, bundle)
	must.Do(os.Remove(v.path("archive/offices/LV/referenda/rail/seal"))) // which holds the true one
	options := audit.Options{Referenda: []int{rail}, Offices: func(office int) bool { return office == seal.Office }}
	return must.Get(audit.Run(v.ctx, must.Get(audit.OpenArchive(v.path("archive"))), options)).Findings
}
