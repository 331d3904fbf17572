package voter_test

import (
	"testing"
	"time"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/voter"
)

// A timed session adds up the time spent at the start and on frames, which is
// where a voter's work is.
type timed struct {
	simulation.Session
	spent *time.Duration
}

func (s timed) Start(now time.Duration) []voter.Effect {
	defer s.count(time.Now())
	return s.Session.Start(now)
}

func (s timed) count(start time.Time) { *s.spent += time.Since(start) }

func (s timed) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	defer s.count(time.Now())
	return s.Session.Frame(now, link, frame)
}

// BenchmarkLoneVoter reports what one device computes for one ballot in a batch
// of 100, with no memo to share. It leaves out the TLS handshake.
func BenchmarkLoneVoter(b *testing.B) {
	const voters = 100
	f := federationtest.New(federationtest.Flat(10*voters, 1))
	var spent time.Duration
	for b.Loop() {
		var s *simulation.Simulation
		s = simulation.New(simulation.Config{Federation: f, WrapSession: func(v *simulation.Voter, _ simulation.Session) simulation.Session {
			return timed{must.Get(voter.NewSession(voter.Config{Manifest: f.Manifest, Key: v.Credential, Keys: s.Keys(0), Choices: v.Choices}, nil)), &spent}
		}})
		for place := range voters {
			s.AddVoter(simulation.Plan{Place: place, Choices: voter.Choices{0: yes}, Arrives: time.Second, RoundTrip: roundTrip})
		}
		if s.Run(5 * time.Second); !s.Voters[0].Done {
			b.Fatal("the batch did not finish")
		}
	}
	b.ReportMetric(float64(spent.Nanoseconds())/float64(b.N*voters), "ns/op")
}
