package lodging

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/sig"
)

// Logs, wallets and archives hold these bytes, so a change to any of them needs a new version.
func TestTheFormatsHaveNotChanged(t *testing.T) {
	m := &federation.Manifest{Hash: seed("manifest"), Offices: []federation.Office{{Referenda: []int{0}}}}
	office, holders := Derive(seed(), m, 0, elgamal.Office), Derive(seed(), m, 0, elgamal.Holders)
	l := must.Get(NewLane(m, 0, 0, Keys{seed("key set"), ballotKeyOf(m), office.Public(), holders.Public()}))
	var lodgements []Lodgement
	for voter := range 3 {
		lodgements = append(lodgements, l.Lodge(new(sig.NewKey(seed(voter))), l.BallotKey().Encrypt(seed(voter), voter), seed(voter)))
	}
	cheat := sig.NewKey(seed("cheat"))
	batch, deposits := NewBatch(100, append(lodgements, l.Sign(&cheat, l.SpoiltDeposit(cheat.Public(), seed()))))
	reply := must.Get(l.MixDeposits(holders, batch, deposits))
	transcript := must.Get(l.MixEnvelopes(office, batch, reply, []Repeat{{1, 0}}))

	const want = "1426e2395039dc5dc4bfc5a4aa2e7c36c50973856f3b4103678153fd2b3e41fa"
	if got := fmt.Sprintf("%x", sha256.Sum256(transcript.Append(reply.Append(lodgements[0].Append(nil))))); got != want {
		t.Fatalf("a lodgement, a reply and a transcript hash to %s", got)
	}
}
