package recovery_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"referendum/audit"
	"referendum/elgamal"
	"referendum/internal/base/must"
	"referendum/internal/officials/recovery"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
)

// closeWithRun has office 0 serve a closed log with one true run of its first voters, and with some of their ballots.
func closeWithRun(n *publictest.Network, keys *record.KeySet, voters, ballots int) *record.Closing {
	run := shuffletest.NewBatch(shuffletest.Config{Federation: n.Federation, Voters: shuffletest.First(voters)})
	end, box := must.Get(run.Play()), record.NewBox(n.Manifest, 0, 0)
	var cast []record.Ballot
	for _, seat := range run.Seats[:ballots] {
		cast = append(cast, seat.Ballots[0])
	}
	batch := record.Batch{Run: end.Run, Transcript: record.HashTranscript(end.Transcript), Polynomial: end.Polynomials[0]}
	box.Save(batch, recordtest.Intake(keys.Key(0), box, cast...))
	log, town := box.Seal(), n.Offices[0]
	town.Change(func() { town.KeySet, town.Transcripts[batch.Run], town.Referenda[0].Log = keys, end.Transcript, log })
	return showClosing(n, keys, recordtest.Closing(log))
}

func showClosing(n *publictest.Network, keys *record.KeySet, c record.Closing) *record.Closing {
	w, town := recordtest.Warrant(n.Federation, keys, c), n.Offices[0]
	town.Change(func() { town.Referenda[0].Opening = &record.Opening{Warrant: *w} })
	return w.Closing
}

func TestOfficialsDecryptNoFalseClosing(t *testing.T) {
	for fault, lie := range map[string]func(stuckTown){
		"the closing's sum is false": func(s stuckTown) {
			c := *closeWithRun(s.network, s.keys, 40, 40)
			c.Sum = elgamal.Ballot(recordtest.Ballot(s.Federation, 0, shuffle.RunID{}, 0, 0, 1).Encrypted).Sum()
			showClosing(s.network, s.keys, c)
		},
		"would not keep them secret": func(s stuckTown) { closeWithRun(s.network, s.keys, 40, int(audit.LeastBallots(s.Manifest))-1) },
	} {
		s, folder := newStuckTown(t, -time.Minute), t.TempDir()
		lie(s)
		found := must.Get(recovery.Examine(t.Context(), s.network.Client(), 0, 0))
		found.AllClear, found.Folders = allClear(s.Federation, s.Manifest.Top), []string{folder}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := found.Recover(ctx, s.network.Client(), s.Secrets[s.keys.Dealer()][0])
		if cancel(); !errors.Is(err, recovery.ErrFalseClosing) || !strings.Contains(err.Error(), fault) {
			t.Errorf("got %v, where %s", err, fault)
		}
		if len(must.Get(os.ReadDir(folder))) > 0 {
			t.Errorf("the officials have bound themselves to a closing, where %s", fault)
		}
	}
}
