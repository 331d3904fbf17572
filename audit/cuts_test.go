package audit_test

import (
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/lodging"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
)

// The log has the voters 0 to 42. A holder shows a batch of 20 from some voter on, and a replica a docket for some position.
func TestWhatAnOfficeSignedBesideItsPool(t *testing.T) {
	const invalid = "invalid: office TOWN, referendum local: "
	const givenUp = "a cut that the log lacks after an accepted loss"
	for name, c := range map[string]struct {
		cutFrom, position, signers int
		findings                   []string
	}{
		"true words beside the log":        {0, 42, 2, nil},
		"a cut that the log lacks":         {1, 42, 2, []string{invalid + "signed the batch of lodgements *its sealed log lacks"}},
		givenUp:                            {1, 42, 2, nil},
		"a cut that one replica signed":    {1, 42, 1, nil},
		"a docket beyond the log":          {0, 43, 2, []string{invalid + "gave receipts for 44 lodgements, and its sealed log has 43"}},
		"a docket that one replica signed": {0, 43, 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			n, pool := voteOf(t, poolFederation()), recordtest.NewPool(poolFederation(), town, local)
			box := record.NewBox(n.Manifest, town, local)
			if name == givenUp {
				box.AcceptLoss()
			}
			publishPoolIn(n, box, pool, pool.Lodgements(0, 20), pool.Lodgements(20, 23))
			signed := func(purpose sig.Purpose, body []byte) federation.Statement {
				statement := n.Majority(town, purpose, body)
				statement.Signatures = statement.Signatures[:c.signers]
				return statement
			}
			batch, _ := lodging.NewBatch(0, pool.Lodgements(c.cutFrom, 20))
			cut := record.NewCut(pool.Lane, batch, n.Rolls[town], nil, signed(record.PurposeCut, record.CutBody(pool.Lane, batch)).Signatures)
			shown := record.ShowCut(recordtest.KeySet(n.Federation, town), cut)
			docket := signed(record.PurposeDocket, pool.Receipt(c.position, c.position).Statement.Body)
			office, holder := n.Offices[town], n.Offices[n.Manifest.Holders(town)[0]]
			office.Change(func() { office.Referenda[local].Signed = []federation.Statement{docket} })
			holder.Change(func() {
				holder.Records = []*record.Closing{office.Referenda[local].Opening.Closing}
				holder.Pool.ShownCuts = map[sig.Digest][]byte{pool.BatchID(batch): shown}
			})

			dir := archiveDir(t, name)
			wantFindings(t, must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{})))
			wantFindings(t, recount(t, n.Client()), c.findings...)
			wantFindings(t, recount(t, must.Get(audit.OpenArchive(dir))), c.findings...)
		})
	}
}
