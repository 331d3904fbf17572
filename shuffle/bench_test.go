package shuffle_test

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

const benchSize = 100

// city has the roll of an average office, and one referendum.
var city = sync.OnceValue(func() *federationtest.Federation { return federationtest.New(federationtest.Flat(12_200)) })

func benchVoters() (voters []int) {
	for i := range benchSize {
		voters = append(voters, i*i*7919%12_197) // spread over the roll, as real ones are
	}
	return voters
}

// A meter adds up the time that each party spends.
type meter map[string]time.Duration

func (m meter) time(party string, work func()) {
	start := time.Now()
	work()
	m[party] += time.Since(start)
}

// BenchmarkRun plays a batch of 100 that loses two voters at each step, and
// reports each party's time and the bytes on the named leg, per voter.
func BenchmarkRun(b *testing.B) {
	for name, memo := range map[string]*sig.Memo{"lone": nil, "memo": sig.NewMemo(1 << 14)} {
		b.Run(name, func(b *testing.B) {
			spent, traffic := meter{}, map[string]int{}
			city()
			for b.Loop() {
				playTimed(spent, traffic, memo)
			}
			for party, d := range spent {
				b.ReportMetric(float64(d.Microseconds())/float64(b.N*benchSize), party+"-µs")
			}
			for what, bytes := range traffic {
				b.ReportMetric(float64(bytes)/float64(b.N*benchSize), what+"-B")
			}
		})
	}
}

func playTimed(spent meter, traffic map[string]int, memo *sig.Memo) {
	f := city()
	m, roll, signer := f.Manifest, f.Rolls[0], f.Signer(0, 0)
	members, joins := map[sig.PublicKey]*shuffle.Member{}, []shuffle.Join{}
	for _, voter := range benchVoters() {
		credential := f.Credentials[0][voter].Key()
		spent.time("voter", func() {
			member := shuffle.NewMember(shuffle.MemberConfig{Manifest: m, Credential: credential, Rand: rand.Reader, Memo: memo})
			members[credential.Public()] = member
			joins = append(joins, must.Get(shuffle.ParseJoin(must.Get(member.Join(1, [8]byte{})))))
		})
	}
	var roster *shuffle.Roster
	var run *shuffle.Run
	messages := make([][]byte, benchSize)
	spent.time("leader", func() {
		var batch sig.Batch
		for i := range joins {
			joins[i].AddTo(&batch, m, 0)
		}
		batch.Verify()
		roster = must.Get(shuffle.NewRoster(signer, 1, []int{0}, 0, joins))
		run = shuffle.NewRun(signer, roster)
		invitations := must.Get(roster.Invitations(roll))
		for place := range messages {
			messages[place] = invitations.For(place)
		}
	})
	// exchange has each member but the first few answer its message.
	exchange := func(gone int, answer func(*shuffle.Member, []byte) ([]byte, error), add func(int, []byte) error) {
		for i := gone; i < benchSize; i++ {
			place, reply := i*37%benchSize, []byte(nil)
			spent.time("voter", func() { reply = must.Get(answer(members[roster.Joins[place].Credential], messages[place])) })
			spent.time("leader", func() { must.Do(add(place, reply)) })
			traffic["down"] += len(messages[place])
			traffic["up"] += len(reply)
		}
	}
	exchange(2, func(member *shuffle.Member, invitation []byte) ([]byte, error) {
		return member.Commit(invitation, func(int) sig.PublicKey { token := sig.NewKey(sig.Random(rand.Reader)); return token.Public() })
	}, run.AddCommit)
	spent.time("leader", func() { messages = must.Get(run.CloseCommits()) })
	exchange(4, (*shuffle.Member).Vector, run.AddVector)

	var status, transcript []byte
	var recovery *shuffle.Recovery
	var result shuffle.Result
	spent.time("leader", func() { status = must.Get(run.CloseVectors()) })
	spent.time("relay", func() { recovery = must.Get(shuffle.NewRecovery(m, 0, status)) })
	for place := range run.Members().All() {
		var shares []byte
		spent.time("voter", func() { shares = must.Get(members[roster.Joins[place].Credential].Shares(status)) })
		if shares != nil {
			spent.time("relay", func() { must.Get(recovery.AddShares(shares)) })
		}
	}
	spent.time("leader", func() {
		for _, key := range recovery.Keys() {
			must.Do(run.AddKey(key))
		}
		transcript, result, _ = run.Decode(roll)
	})
	spent.time("follower", func() { must.Get(must.Get(shuffle.ParseTranscript(transcript)).Check(m, 0, roll)) })
	for place := range result.Members.All() {
		spent.time("voter", func() { must.Do(members[roster.Joins[place].Credential].Issued(result.Members, result.Polynomials)) })
	}
	traffic["transcript"] += len(transcript)
}

func BenchmarkBlame(b *testing.B) {
	batch := must.Get(shuffletest.NewBatch(shuffletest.Config{Federation: city(), Voters: benchVoters()}))
	batch.Seats[0].Cheat(shuffle.WrongVector)
	_, _, err := batch.Play([]int{10, 20}, []int{30, 40})
	want(b, err, shuffle.ErrJammed)
	var silent []int
	for place := 1; place < benchSize; place += 6 { // the leader judges once four in five have opened
		silent = append(silent, place)
	}
	evidence := must.Get(batch.Open(silent...))
	for b.Loop() {
		must.Get(shuffle.Blame(city().Manifest, evidence))
	}
	b.ReportMetric(float64(len(evidence)), "evidence-B")
}
