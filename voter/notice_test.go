package voter_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
)

func wantNotice(t *testing.T, v *simulation.Voter, want voter.Notice) {
	t.Helper()
	if !v.Done {
		t.Errorf("voter %d has no answer", v.Number)
	} else if got := resultOf(v, rail); got.Notice != want || got.State != voter.NotSaved {
		t.Errorf("voter %d: %+v, want the notice %d", v.Number, got, want)
	}
}

// keepOut adds a voter whose first visit reaches no door, and whose second is at a given time.
func (w *town) keepOut(place int, first, second time.Duration) *simulation.Voter {
	v := w.add(func(p *simulation.Plan) { p.Place, p.Arrives, p.Returns = place, first-w.Now(), second-first })
	others := w.cut
	w.cut = func(who *simulation.Voter, e voter.Effect) bool {
		return who == v && e.Action == voter.Dial && w.Now() < second || others != nil && others(who, e)
	}
	return v
}

func (w *town) wantNotices(want int) {
	w.t.Helper()
	for i, node := range w.Running(home) {
		for _, referendum := range []int{rail, park} {
			if notices, err := node.KeptOut(referendum); len(notices) != want || err != nil {
				w.t.Errorf("running replica %d has %d notices, want %d: %v", i, len(notices), want, err)
			}
		}
	}
	if err := w.Err(); err != nil {
		w.t.Error(err)
	}
}

func TestThoseKeptOutLeaveOneNoticeEach(t *testing.T) {
	const crowd, back = 40, closes + time.Minute
	w := newVillage(t)
	w.FillPool(home, 0, 0)
	var punctual []*simulation.Voter
	for place := range crowd {
		punctual = append(punctual, w.keepOut(place, closes-61*time.Second, back))
	}
	punctual = append(punctual, w.keepOut(0, time.Minute, back+30*time.Second)) // another device
	late := w.keepOut(crowd, closes-59*time.Second, back)
	voted := w.keepOut(w.Fillers[0].Place, time.Minute, back)

	w.Run(back - time.Second - w.Now())
	seal, applied := w.Seal(home, rail), w.Running(home)[0].Replica().Applied
	w.wantNotices(0)
	w.Run(time.Minute)
	for _, v := range punctual {
		wantNotice(t, v, voter.NoticeRecorded)
	}
	wantNotice(t, late, voter.NoNotice)
	wantNotice(t, voted, voter.NoNotice)
	w.wantNotices(crowd)
	if entries := w.Running(home)[0].Replica().Applied - applied; entries > 4 || !w.Seal(home, rail).Equal(seal.Tally) {
		t.Errorf("the notices took %d entries, and the seal has %+v", entries, w.Seal(home, rail).Tally)
	}

	for _, m := range w.Offices[home] {
		m.CutPower()
		m.Start()
	}
	w.Run(30 * time.Second)
	w.wantNotices(crowd)

	for _, m := range w.Offices[home] { // it is rebuilt from its keepers
		m.CutPower()
		m.Disk.Restore(nil)
		m.Start()
	}
	w.Run(30 * time.Second)
	w.wantNotices(crowd)
}

func TestANoticeOutlivesItsLeader(t *testing.T) {
	w, back := newVillage(t), closes
	for place := range 12 {
		back += 40 * time.Second
		v := w.keepOut(place, time.Minute, back)
		w.After(back+time.Duration(400+100*place)*time.Millisecond-w.Now(), func() {
			leader := w.Leader(home)
			leader.CutPower()
			w.After(20*time.Second, func() {
				wantNotice(t, v, voter.NoticeRecorded)
				leader.Start()
			})
		})
	}
	w.Run(back + 40*time.Second)
	w.wantNotices(12)
}

func TestAnOfficeTakesNoticesForADay(t *testing.T) {
	w := newVillage(t)
	const dayOver = 3*closes + 4*time.Minute
	const away = closes + record.NoticeTime - dayOver
	inTime, tooLate := w.keepOut(0, time.Minute, dayOver-time.Minute), w.keepOut(1, time.Minute, dayOver+time.Minute)
	w.Run(3*closes + time.Minute)
	for _, v := range w.Voters {
		wallet := must.Get(voter.ParseWallet(v.Wallet))
		for i := range wallet.Attempts {
			wallet.Attempts[i].Tried[0] -= away.Milliseconds()
		}
		v.Wallet = wallet.Encode()
	}
	for _, m := range slices.Concat(w.Offices...) { // all are switched off for most of a day
		m.Stop()
		m.Skew = away
		w.After(time.Second, m.Start)
	}
	w.Run(5 * time.Minute)
	wantNotice(t, inTime, voter.NoticeRecorded)
	wantNotice(t, tooLate, voter.NoticeDeclined)
	w.wantNotices(1)
}

func TestOnlyAMajorityRecordsANotice(t *testing.T) {
	for name, c := range map[string]struct {
		signer func(dialled int) int
		want   voter.Notice
	}{
		"each answers":        {func(dialled int) int { return dialled }, voter.NoticeRecorded},
		"one answers for all": {func(int) int { return 0 }, voter.NoticeUnconfirmed},
	} {
		d := newDesk()
		d.refuse(protocol.Unheard)
		d.refuse(protocol.Unheard)
		for seen := 0; !d.Done() && d.now < 2*timing.NoticePatience; d.now += time.Second {
			for d.note(d.Timer(d.now)); seen < len(d.effects); seen++ {
				if e := d.effects[seen]; e.Action == voter.Dial && e.Data[0] == byte(protocol.KindNotice) {
					noted := protocol.Noted{Credential: d.config.Key.Public(), Recorded: must.Get(protocol.ParseNotice(e.Data[1:])).Lanes, Closes: make([]time.Time, 3)}
					d.note(d.Frame(d.now, e.Link, noted.Frame(lanvale.Signer(home, c.signer(e.To.Replica)))))
				}
			}
		}
		if got := d.Results()[rail]; !d.Done() || got.Notice != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAVoterWhoCameBeforeTheOpeningWasNotKeptOut(t *testing.T) {
	w := newVillage(t)
	early := w.add(func(p *simulation.Plan) { p.Choices, p.Returns = voter.Choices{later: yes}, 3*closes+time.Minute })
	w.Run(3*closes + 2*time.Minute)
	if notices := must.Get(w.Running(home)[0].KeptOut(later)); len(notices) > 0 || resultOf(early, later).Notice != voter.NoNotice {
		t.Errorf("%d notices, and the voter has %+v", len(notices), early.Results)
	}
}

func TestAVisitBeforeTheOpeningCostsNoNotice(t *testing.T) {
	const opens, lastCall, back = 2 * closes, 3*closes - time.Minute, 3*closes + time.Minute
	w := newVillage(t)
	w.cut = func(_ *simulation.Voter, e voter.Effect) bool { return e.Action == voter.Dial && w.Now() < back }
	visitsEvery := func(pause time.Duration) *simulation.Voter {
		return w.add(func(p *simulation.Plan) { p.Choices, p.Returns = voter.Choices{later: yes}, pause })
	}
	once, often, late := visitsEvery(opens+time.Minute), visitsEvery(7*time.Second), visitsEvery(lastCall+time.Second)
	w.Run(2*lastCall + time.Minute)
	for v, want := range map[*simulation.Voter]voter.Notice{once: voter.NoticeRecorded, often: voter.NoticeRecorded, late: voter.NoNotice} {
		if got := resultOf(v, later); got.Notice != want {
			t.Errorf("a voter who tried every %v has %+v, want the notice %d", v.Returns, got, want)
		}
	}
}

func TestAVisitThatGoesOnPastTheOpeningLeavesANotice(t *testing.T) {
	const opens = 2 * closes
	w := newVillage(t)
	w.Run(opens - time.Minute)
	for _, m := range w.Offices[home] {
		m.Stop()
		w.After(3*time.Minute, m.Start)
	}
	v := w.add(func(p *simulation.Plan) { p.Choices, p.Returns = voter.Choices{later: yes}, closes+time.Minute })
	w.After(2*time.Minute, v.Vanish)
	w.Run(closes + 5*time.Minute)
	if got := resultOf(v, later); got.Notice != voter.NoticeRecorded {
		t.Errorf("the voter has %+v", got)
	}
}

func TestOneReplicasClockDecidesNoNotice(t *testing.T) {
	m := lanvale.Manifest
	closing := m.Referenda[rail].Closes
	lastCall, back := m.Mixing.LastCallBefore(closing), closing.Add(time.Minute)
	for name, c := range map[string]struct {
		tried time.Time
		lie   time.Duration // of the replica that is asked first
		want  voter.Notice
	}{
		"a punctual voter": {lastCall.Add(-10 * time.Second), time.Minute, voter.NoticeRecorded},
		"a latecomer":      {lastCall.Add(10 * time.Second), -time.Minute, voter.NoNotice},
	} {
		d := newDesk()
		for _, d.config.Began = range []time.Time{c.tried, back} {
			d.visit()
		}
		d.refuse(protocol.Closed)
		d.refuse(protocol.Closed)
		for seen, liar := 0, -1; !d.Done() && d.now < 2*timing.NoticePatience; d.now += time.Second {
			for d.note(d.Timer(d.now)); seen < len(d.effects); seen++ {
				e := d.effects[seen]
				if e.Action != voter.Dial || e.Data[0] != byte(protocol.KindNotice) {
					continue
				}
				noted := protocol.Noted{
					Credential: d.config.Key.Public(), Recorded: must.Get(protocol.ParseNotice(e.Data[1:])).Lanes,
					Clock: back.Add(d.now), Closes: slices.Repeat([]time.Time{closing}, 3),
				}
				if liar < 0 || liar == e.To.Replica {
					liar, noted.Clock = e.To.Replica, noted.Clock.Add(c.lie)
				}
				d.note(d.Frame(d.now, e.Link, noted.Frame(lanvale.Signer(home, e.To.Replica))))
			}
		}
		if got := d.Results()[rail]; !d.Done() || got.Notice != c.want {
			t.Errorf("%s has the notice %d, want %d", name, got.Notice, c.want)
		}
	}
}

func TestANoticeThatNoMajorityHasDatedIsNotGivenUp(t *testing.T) {
	d, closing := newDesk(), lanvale.Manifest.Referenda[rail].Closes
	for _, d.config.Began = range []time.Time{lanvale.Manifest.Mixing.LastCallBefore(closing).Add(-10 * time.Second), closing.Add(time.Hour)} {
		d.visit()
	}
	d.refuse(protocol.Closed)
	d.refuse(protocol.Closed)
	for ; !d.Done() && d.now < 2*timing.NoticePatience; d.now += time.Second {
		d.note(d.Timer(d.now))
	}
	if got := d.Results()[rail]; !d.Done() || got.Notice != voter.NoticeUnconfirmed {
		t.Errorf("got %+v", got)
	}
}
