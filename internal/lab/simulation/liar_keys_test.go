package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
)

// A briefer answers enquiries, as the server around a node does.
type briefer struct {
	simulation.Node
	host  host.Host
	frame func() []byte
}

func (b briefer) Frame(conn host.Conn, frame []byte) {
	if kind, _ := protocol.Split(frame); kind == protocol.KindEnquiry {
		b.host.Reply(conn, b.frame())
	} else {
		b.Node.Frame(conn, frame)
	}
}

// cancelling returns a key set whose office's part is its true one less the holders', so
// that the key is the true part alone. Nobody knows that difference's logarithms.
func cancelling(f *federationtest.Federation, set *record.KeySet) []byte {
	const point = 32
	choices, body := record.Choices(f.Manifest, 0), slices.Clone(set.Body())
	holders := body[1+4+4+1+4:]                             // behind the set's version, the deal's signer and length, and its version and office
	own := body[len(body)-point-elgamal.PartSize(choices):] // before its lodging key
	at := func(part []byte, j int) *curve.RistrettoPoint {
		return must.Get(new(curve.RistrettoPoint).SetCompressed((*curve.CompressedRistretto)(part[point*j:])))
	}
	for j := range choices {
		copy(own[point*j:], must.Get(new(curve.RistrettoPoint).Sub(at(own, j), at(holders, j)).MarshalBinary()))
	}
	return body
}

// Every voter's first door serves it false keys. The voter must turn to another, and vote with the true ones.
func TestADeviceTakesNoFalseKeys(t *testing.T) {
	t.Parallel()
	f := heldFederation
	byMajority := func(body []byte) federation.Statement { return f.Majority(leaf, record.PurposeKeySet, body) }
	for name, forge := range map[string]func(set *record.KeySet) federation.Statement{
		"dealt by the office itself": func(*record.KeySet) federation.Statement {
			deal := record.Deal(f.Manifest, leaf, heldHolders[0], f.Secrets[leaf][0])
			signed := f.Majority(leaf, record.PurposeDeal, deal)
			signed.Office = heldHolders[0]
			return byMajority(record.KeySetBody(f.Manifest, leaf, signed, f.Secrets[leaf][0]))
		},
		"a second valid set": func(set *record.KeySet) federation.Statement {
			return f.Signer(leaf, 0).Statement(record.PurposeKeySet, otherSet(f, set).Body())
		},
		"a part that cancels the holders'": func(set *record.KeySet) federation.Statement { return byMajority(cancelling(f, set)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, liar := newHeldVote(t), federation.ReplicaID{Office: leaf}
			s.WrapNode = func(id federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
				return briefer{node, h, func() []byte {
					b := protocol.Briefing{Manifest: f.Manifest.Hash, Keys: s.Keys(leaf).Encode()}
					if id == liar {
						b.Keys = forge(s.Keys(leaf)).Append(nil)
					}
					return b.Frame()
				}}
			}
			s.WrapSession = func(v *simulation.Voter, _ simulation.Session) simulation.Session {
				config := voter.Config{Manifest: f.Manifest, Key: v.Credential, Choices: v.Choices, Rand: s.NewRand(), Memo: s.Memo, Stay: true}
				return must.Get(voter.NewSession(config, v.Wallet))
			}
			enquired := map[int]int{} // by voter, how many replicas it has asked
			s.Tap(func(e world.Event) {
				switch kind, _ := protocol.Split(e.Body); {
				case e.Kind != world.FrameIn:
				case kind == protocol.KindEnquiry && e.Machine != liar:
					enquired[e.Address]++
				case kind == protocol.KindJoin && enquired[e.Address] == 0:
					t.Fatal(lieWorks, "and a voter has joined with those keys")
				}
			})
			expectSaved(t, s, s.Voters)
		})
	}
}

// otherSet returns a valid set of M's, from another dealer.
func otherSet(f *federationtest.Federation, set *record.KeySet) *record.KeySet {
	return recordtest.KeySetFrom(f, leaf, heldHolders[(slices.Index(heldHolders, set.Dealer())+1)%len(heldHolders)])
}

// Ballots under two sets add up to nothing that can be decrypted, or with the holders'
// help to a shifted count. So the log takes one set, for good.
func TestASecondKeySetChangesNothing(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	f, follower := newForger(s), s.Offices[leaf][1]
	s.Pass(time.Second / 2)
	second := adoptionOf(s.Federation, otherSet(s.Federation, s.Keys(leaf)).Body())
	follower.Turn(func() { f.hosts[follower.ID].Send(s.Leader(leaf).ID, host.KindOffer, second) })
	s.Pass(5 * time.Second)
	follower.Kill()
	follower.Start()
	if s.Pass(2 * time.Second); saved(s) != len(s.Voters) || s.Err() != nil {
		t.Fatal(lieWorks, "and the office has changed its keys:", s.Err())
	}
	expectSaved(t, s, s.Voters)
}

// A follower offers a set with a true deal and a part of its own, before the leader has
// one. It then dies, with the only copy of that part's secret.
func TestOneReplicaCannotKeepTheOfficesPartToItself(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	f, follower, dealer := newForger(s), s.Offices[leaf][1], heldHolders[0]
	deal := s.Federation.Majority(dealer, record.PurposeDeal, record.Deal(s.Manifest, leaf, dealer, s.Federation.Secrets[dealer][0]))
	private := adoptionOf(s.Federation, record.KeySetBody(s.Manifest, leaf, deal, federation.Secrets{Shared: [32]byte{1}}))
	s.RunUntil(time.Second, func() bool { return simulation.NodeOn(follower) != nil })
	follower.Turn(func() { f.hosts[follower.ID].Send(s.Offices[leaf][0].ID, host.KindOffer, private) })
	s.Pass(5 * time.Second)
	if !s.Keys(leaf).IsOwn(s.Federation.Secrets[leaf][0]) {
		t.Fatal(lieWorks, "and the other replicas cannot decrypt")
	}
	follower.Kill()
	expectSaved(t, s, s.Voters)
}

// An office can have any sum decrypted once for each question, such as one ballot of
// another question or of the vote before. The same secrets must give it other keys there.
func TestNoKeyServesTwice(t *testing.T) {
	t.Parallel()
	twoQuestions := func(closes time.Duration) *federationtest.Federation {
		return newFederation(1, 3, 24, []int{0, 0}, 1, hours{0, closes}, hours{0, closes})
	}
	f, next := twoQuestions(time.Hour), twoQuestions(2*time.Hour)
	if f.Secrets[leaf][0] != next.Secrets[leaf][0] || f.Manifest.Hash == next.Manifest.Hash {
		t.Fatal("the two votes should differ, and have the same secrets")
	}
	ballot := recordtest.KeySet(f, leaf).Key(0).Encrypt(elgamal.Secret{1}, 1).Sum()
	opens := func(f *federationtest.Federation, referendum int) bool {
		w := recordtest.Warrant(f, recordtest.KeySet(f, leaf), record.Closing{Referendum: referendum, Saved: 1, Sum: ballot})
		_, err := w.Open(must.Get(w.Share(w.Keys.Dealer(), f.Secrets[w.Keys.Dealer()][0])), f.Secrets[leaf][0])
		return err == nil
	}
	if !opens(f, 0) {
		t.Fatal("the ballot's own key does not open it")
	}
	if opens(f, 1) || opens(next, 0) {
		t.Fatal(lieWorks, "and another key opens the ballot")
	}
}
