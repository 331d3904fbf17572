package ballotbox

import (
	"os"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/node/replica"
	"referendum/shuffle"
	"referendum/wire"
)

// A replica that has lost its disk judges the entries of release 0.6.0 anew. That release
// made these files, from a run of term 7 with 20 members in the first referendum.
func TestEntriesOfVersion2AreJudgedAsTheyWere(t *testing.T) {
	read := func(name string) []byte { return must.Get(os.ReadFile("../../../../shuffle/testdata/v2/" + name)) }
	m, roll := must.Get(federation.ParseManifest(read("manifest"))), must.Get(federation.ParseRoll(read("roll")))
	id := must.Get(shuffle.ParseSpare(read("dropouts.spare"))).Run
	hold := append(wire.AppendBytes(head(kindHoldV2, id, 0), read("dropouts.spare")), read("dropouts.transcript")...)
	issue := wire.AppendU32(append(head(kindIssueV2, id, 0), read("dropouts.key")...), 0)
	falseKey := wire.AppendU32(append(head(kindIssueV2, id, 0), make([]byte, 32)...), 0)
	for name, c := range map[string]struct {
		entries          [][]byte
		saved, notServed uint64
	}{
		"held and issued":      {[][]byte{hold, falseKey, issue, issue}, 20, 0},
		"held until the close": {[][]byte{hold, falseKey}, 0, 20},
		"never held":           {[][]byte{issue, hold[:len(hold)-1], hold, issue}, 0, 0},
	} {
		b := New(m, 0, roll, town().Secrets[0][0].Gateway)
		var event Event
		for i, data := range append(c.entries, CloseEntry(0, b.Closes(0), nil)) {
			e := replica.Entry{Index: uint64(1 + i), Term: 7, Data: data}
			event = b.Apply(e, b.Judge(e))
		}
		seal := event.Closed.Seal().Seal()
		if _, public := b.Entry(id, Issued); seal.Saved() != c.saved || seal.NotServed != c.notServed || public != (c.saved > 0) {
			t.Errorf("%s: sealed %+v", name, seal)
		}
	}
}
