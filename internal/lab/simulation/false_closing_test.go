package simulation_test

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/audit"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	holding "referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
)

// In these tests a town's majority signs a false closing, and shows the holders a log for it.

// A forgedLog has the transcripts of its runs with it.
type forgedLog struct {
	*record.SealedLog
	transcripts map[shuffle.RunID][]byte
}

// logOf returns a log with just some voters' runs and ballots. It reports false if one of them lodged, or no replica has its transcript.
func (f *forger) logOf(voters []*simulation.Voter) (_ forgedLog, isWhole bool) {
	ballots := map[shuffle.RunID][]record.Ballot{}
	for _, v := range voters {
		receipt := v.Results[0].Receipt
		if receipt.Lodged != nil {
			return forgedLog{}, false
		}
		ballots[receipt.Cast.Run] = append(ballots[receipt.Cast.Run], receipt.Cast.Ballot)
	}
	return f.logWith(ballots)
}

func (f *forger) logWith(ballots map[shuffle.RunID][]record.Ballot) (_ forgedLog, isWhole bool) {
	m := f.s.Manifest
	box, transcripts := record.NewBox(m, leaf, 0), map[shuffle.RunID][]byte{}
	for _, run := range slices.SortedFunc(maps.Keys(ballots), record.CompareRuns) {
		for _, node := range f.s.Running(leaf) {
			if read, err := node.Transcript(run); err == nil && transcripts[run] == nil {
				transcripts[run], _ = read() // another replica may have it
			}
		}
		result, err := shuffle.CheckTranscript(m, leaf, f.s.Federation.Rolls[leaf], transcripts[run])
		if err != nil {
			return forgedLog{}, false
		}
		batch := record.Batch{Run: run, Transcript: record.HashTranscript(transcripts[run]), Polynomial: result.Polynomials[0]}
		box.Save(batch, recordtest.Intake(f.s.Keys(leaf).Key(0), box, ballots[run]...))
	}
	return forgedLog{box.Seal(), transcripts}, true
}

// show signs a closing, and has the forger serve a log from now on.
func (f *forger) show(log forgedLog, c record.Closing) *record.Closing {
	signed := f.sign(c)
	f.logs[signed.Hash(f.s.Manifest)] = log
	return signed
}

// serve answers a holder that wants pieces for a forged closing.
func (f *forger) serve(e world.Event, q holding.Message) {
	want, roll := must.Get(holding.ParseWant(q.Body, math.MaxInt32)), f.s.Federation.Rolls[leaf]
	if slices.ContainsFunc(f.forged, func(hash []byte) bool { return bytes.Equal(hash, want.Closing[:]) }) {
		f.shares++
	}
	log, canShow := f.logs[want.Closing]
	if !canShow {
		return
	}
	for _, n := range want.Pieces {
		piece := holding.Message{Topic: q.Topic}
		if q.Topic == holding.LogPiece {
			piece.Body = log.piece(n)
		} else {
			piece.Body = holding.EncodeRollPiece(roll, n)
		}
		f.s.After(time.Millisecond, func() {
			f.s.Offices[leaf][e.Peer.Replica].Turn(func() { f.hosts[e.Peer].Send(e.Machine, host.KindToHolder, piece.Encode()) })
		})
	}
}

func (l forgedLog) piece(n int) []byte {
	var transcripts []func() ([]byte, error)
	for _, run := range l.RunsIn(n) {
		transcripts = append(transcripts, func() ([]byte, error) { return l.transcripts[run], nil })
	}
	return must.Get(holding.EncodeLogPiece(l.SealedLog, n, transcripts))
}

// refusalsOf plays on, with a closing for which the forger begs, and returns all that the holders log.
func (f *forger) refusalsOf(c *record.Closing) string {
	var said bytes.Buffer
	f.s.Logs = true
	f.s.Tap(func(e world.Event) {
		if e.Kind == world.Logged && bytes.Contains(e.Body, []byte("gives no share")) {
			said.Write(e.Body)
		}
	})
	f.keepBegging(c)
	f.s.Pass(5 * time.Second)
	return said.String()
}

// The office signs one voter's ballot as the sum of its log.
func TestHoldersOpenNoFalseClosing(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	f := newForger(s)
	f.muted = true
	passUntil(s, heldCloses)
	f.keepBegging(f.closingOf(s.Voters[:1]))
	if s.Pass(5 * time.Second); f.given > 0 {
		t.Error("the holders have given their share of one voter's ballot")
	}
}

func TestHoldersOpenNoSumOfALogThatFailsTheAudit(t *testing.T) {
	t.Parallel()
	for fault, forge := range map[string]func(*forger, []*simulation.Voter) *record.Closing{
		"the log has only 1 ballots": func(f *forger, run []*simulation.Voter) *record.Closing { return f.closingOf(run[:1]) },
		"the closing's sum is false": func(f *forger, run []*simulation.Voter) *record.Closing {
			log, _ := f.logOf(run)
			c := recordtest.Closing(log.SealedLog)
			c.Sum = f.sumOf(slices.Repeat(run[:1], len(run)))
			return f.show(log, c)
		},
		"would not keep them secret": func(f *forger, run []*simulation.Voter) *record.Closing {
			return f.closingOf(run[:audit.LeastBallots(f.s.Manifest)-1])
		},
		"token was never issued": func(f *forger, run []*simulation.Voter) *record.Closing { // the town pads one voter's ballot with its own
			cast := []record.Ballot{run[0].Results[0].Receipt.Cast.Ballot}
			for number := range townMixing.Floor - 1 {
				own := cast[0]
				encrypted := f.s.Keys(leaf).Key(0).Encrypt(recordtest.Secret(number), 0)
				own.Token, own.Encrypted = encrypted.Token(), string(encrypted)
				cast = append(cast, own)
			}
			log, _ := f.logWith(map[shuffle.RunID][]record.Ballot{cast[0].Run: cast})
			return f.show(log, recordtest.Closing(log.SealedLog))
		},
	} {
		f, run := newForgingTown(t)
		if said := f.refusalsOf(forge(f, run)); f.given > 0 {
			t.Error(lieWorks, "although", fault)
		} else if !strings.Contains(said, fault) {
			t.Errorf("the holders said %q, and not that %s", said, fault)
		}
	}
}

// newForgingTown has closed, and keeps its true closing to itself. It returns the voters of one of its runs too.
func newForgingTown(t *testing.T) (*forger, []*simulation.Voter) {
	s := newTown(t, 1, 400, townCloses)
	f := newForger(s)
	f.muted = true
	crowd := addHonest(s, 3*townMixing.Batch, time.Second, time.Second+time.Millisecond)
	passUntil(s, townCloses+2*time.Second)
	runOf := func(v *simulation.Voter) shuffle.RunID { return v.Results[0].Receipt.Cast.Run }
	crowd = slices.DeleteFunc(slices.Clone(crowd), func(v *simulation.Voter) bool { return v.Results[0].Receipt.Lodged != nil })
	first := runOf(crowd[0])
	return f, slices.DeleteFunc(crowd, func(v *simulation.Voter) bool { return runOf(v) != first })
}

// Nothing outside a town knows which of its runs were issued, and which failed.
func TestHoldersOpenNoLogThatLacksARun(t *testing.T) {
	known.Bug(t, "town-counts-one-batch", "the town has the count of one run")
	t.Parallel()
	f, run := newForgingTown(t)
	if f.refusalsOf(f.closingOf(run)); f.given > 0 {
		t.Errorf("the town has the count of one run, with %d of its %d voters", len(run), len(f.s.Voters))
	}
}
