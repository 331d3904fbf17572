package queue

import (
	"slices"
	"testing"
	"time"
)

const plenty = 100_000 // voters still absent

func filled(voters int, since float64, windows ...[2]float64) *Queue[int] {
	q := New[int](oneOffice(windows...), 0)
	q.Advance(at(since), 0)
	for i := range voters {
		q.Arrived(at(since))
		q.Add(&Ticket[int]{Voter: i, Since: at(since)})
	}
	return q
}

// sizes drains the batches that are due at one moment.
func sizes(q *Queue[int], now float64, absent int) (all []int) {
	q.Advance(at(now), 0)
	for {
		batch, _ := q.Next(at(now), absent)
		if batch.Tickets == nil {
			return all
		}
		all = append(all, len(batch.Tickets))
	}
}

func TestWhenBatchesStart(t *testing.T) {
	// The vote closes at 1000, so last call is at 992.
	for name, c := range map[string]struct {
		voters     int
		since, now float64
		absent     int
		want       []int
	}{
		"full batches go at once":          {230, 1, 1, plenty, []int{100, 100}},
		"a short one waits for patience":   {50, 1, 10.9, plenty, nil},
		"and then goes":                    {50, 1, 11, plenty, []int{50}},
		"but not without slack":            {31, 1, 500, plenty, nil},
		"last call needs no slack":         {31, 1, 994, plenty, []int{31}},
		"nothing goes below the floor":     {29, 1, 994, plenty, nil},
		"a reserve stays for the last":     {110, 992, 992, plenty, []int{75}},
		"the last are split evenly":        {110, 992, 994, plenty, []int{55, 55}},
		"few absentees need a reserve too": {60, 1, 500, 20, nil},
		"the whole roll does not wait":     {60, 1, 11, 0, []int{60}},
	} {
		if got := sizes(filled(c.voters, c.since, [2]float64{0, 1000}), c.now, c.absent); !slices.Equal(got, c.want) {
			t.Errorf("%s: batches of %v, want %v", name, got, c.want)
		}
	}
}

func TestLastBatchMayExceedAFullOne(t *testing.T) {
	q := filled(45, 1, [2]float64{0, 10})
	q.mixing.Batch = 40
	if got := sizes(q, 4, plenty); !slices.Equal(got, []int{45}) {
		t.Errorf("batches of %v, want one of 45", got)
	}
}

func TestAHeldLineIsNotSplitJustBeforeLastCall(t *testing.T) {
	q := filled(40, 970, [2]float64{0, 1000})
	if got := sizes(q, 985, 20); got != nil {
		t.Fatalf("batches of %v with no reserve left", got)
	}
	for range 40 {
		q.Add(&Ticket[int]{Since: at(990)})
	}
	if early, last := sizes(q, 990, 20), sizes(q, 994, 20); early != nil || !slices.Equal(last, []int{80}) {
		t.Errorf("batches of %v and then %v, want one of 80 at last call", early, last)
	}
}

func TestReturningVoterGoesFirst(t *testing.T) {
	q := filled(150, 5, [2]float64{0, 1000})
	q.Add(&Ticket[int]{Voter: -1, Since: at(2)})
	if batch, _ := q.Next(at(5), plenty); batch.Tickets[0].Voter != -1 {
		t.Errorf("voter %d went first", batch.Tickets[0].Voter)
	}
}

func TestSlowVotersShareOneBatch(t *testing.T) {
	q := filled(0, 1, [2]float64{0, 1000})
	slowIn := map[int]int{}
	for i := range 1500 {
		now := at(1 + float64(i)/100)
		q.Arrived(now)
		ticket := &Ticket[int]{Since: now}
		if i%150 == 0 {
			ticket.Takes = 9 * time.Second
		}
		q.Add(ticket)
		batch, _ := q.Next(now, plenty)
		for _, ticket := range batch.Tickets {
			if ticket.Slow() {
				slowIn[i]++
			}
		}
	}
	if len(slowIn) != 1 {
		t.Errorf("slow voters by batch: %v, want all in one", slowIn)
	}
}

func TestAFullBatchOfSlowVotersGoesAtOnce(t *testing.T) {
	q := filled(64, 1, [2]float64{0, 1000})
	for range 1050 {
		q.Add(&Ticket[int]{Since: at(1), Takes: 9 * time.Second})
	}
	if got := sizes(q, 1, plenty); len(got) != 10 || q.Len() != 64+50 {
		t.Errorf("batches of %v leave %d waiting, want ten full ones of the slow", got, q.Len())
	}
}

// The vote closes at 1000, so a voter whose run takes 9 s must start by 991.
func TestSlowVoterNearLastCall(t *testing.T) {
	for name, c := range map[string]struct {
		others     int
		since, now float64
		want       []int
	}{
		"no batch starts before the policy allows": {90, 985, 990.9, nil},
		"one that is due takes them along":         {90, 975, 985, []int{56}},
		"a held line stays while there is time":    {40, 900, 990, nil},
		"and then goes whole":                      {40, 900, 990.9, []int{41}},
		"but not below the floor":                  {28, 900, 990.9, nil},
		"one who is too late is left out":          {40, 991.5, 994, []int{40}},
	} {
		q := filled(c.others, c.since, [2]float64{0, 1000})
		q.Add(&Ticket[int]{Since: at(c.since), Takes: 9 * time.Second})
		if got := sizes(q, c.now, 2); !slices.Equal(got, c.want) {
			t.Errorf("%s: batches of %v, want %v", name, got, c.want)
		}
	}
}

func TestASlowVoterDoesNotStrandThoseStillComing(t *testing.T) {
	q := filled(0, 1, [2]float64{0, 1000})
	q.Add(&Ticket[int]{Since: at(970), Takes: 9 * time.Second})
	for i := range 50 {
		since := at(980.9 + float64(i)/5)
		q.Arrived(since)
		q.Add(&Ticket[int]{Since: since})
	}
	if early, last := sizes(q, 990.9, plenty), sizes(q, 994, plenty); early != nil || !slices.Equal(last, []int{50}) {
		t.Errorf("batches of %v and then %v, want one of 50 at last call", early, last)
	}
}

func TestTheQuickestWaitForThoseStillConnecting(t *testing.T) {
	q := filled(0, 990, [2]float64{0, 1000})
	for i := range 80 {
		q.Add(&Ticket[int]{Voter: i, Since: at(990), Takes: time.Second + time.Duration(i)*time.Millisecond})
	}
	if early, _ := q.Next(at(991.9), plenty); early.Tickets != nil {
		t.Fatal("a short batch started before last call")
	}
	batch, _ := q.Next(at(992), plenty)
	if quick := func(t *Ticket[int]) bool { return t.Voter < 35 }; len(batch.Tickets) != 45 || slices.ContainsFunc(batch.Tickets, quick) {
		t.Errorf("%d started at last call, want the 45 slowest", len(batch.Tickets))
	}
}

func TestARerunStartsWhileItCanFinish(t *testing.T) {
	q := filled(0, 1, [2]float64{0, 1000})
	for range 40 {
		q.Add(&Ticket[int]{Since: at(980), Takes: 1500 * time.Millisecond})
	}
	q.Gather(at(999))
	if early, last := sizes(q, 998, plenty), sizes(q, 998.4, plenty); early != nil || !slices.Equal(last, []int{40}) {
		t.Errorf("batches of %v and then %v, want one of 40 at the last start", early, last)
	}
}

func TestVotersWhoComeBackTogetherAreNoRush(t *testing.T) {
	q := filled(0, 1, [2]float64{0, 1000})
	for i := range 40 { // one in two seconds, and in no order
		asked := at(880 + float64(i*7%40)*2)
		q.Arrived(asked)
		q.Add(&Ticket[int]{Since: asked})
	}
	if got := sizes(q, 960, plenty); got != nil {
		t.Errorf("batches of %v, though only 16 more are to be expected", got)
	}
}

func TestEndingLaneStrandsOnlyItsOwnBallots(t *testing.T) {
	q := filled(5, 1, [2]float64{0, 20}, [2]float64{0, 100})
	late := &Ticket[int]{Since: at(15), Spent: 0b10}
	q.Add(late)
	misses := q.Advance(at(19), 0)
	if len(misses) != 6 || q.Len() != 5 {
		t.Fatalf("%d misses and %d waiting, want 6 and 5", len(misses), q.Len())
	}
	for _, miss := range misses {
		if isLate := miss.Ticket == late; miss.Lanes != 0b01 || miss.Left != isLate || q.InTime(miss.Ticket.Since).Has(0) == isLate {
			t.Errorf("miss %+v", miss)
		}
	}
}

func TestSlackFollowsDropouts(t *testing.T) {
	q := filled(0, 1, [2]float64{0, 1000})
	calm := q.Needed()
	for range 20 {
		q.Ended(100, 16)
	}
	if calm != 35 || q.Needed() < 42 {
		t.Errorf("needed %d at first and %d after heavy losses", calm, q.Needed())
	}
}

func TestAClockThatStepsBackStrandsNobody(t *testing.T) {
	q := filled(5, 1, [2]float64{0, 1000})
	if misses := q.Advance(at(-50), 0); misses != nil || q.Len() != 5 {
		t.Errorf("%d misses, %d waiting", len(misses), q.Len())
	}
}

func TestTheFinalBatchWaitsForThoseStillConnecting(t *testing.T) {
	q := filled(50, 990, [2]float64{0, 1000})
	if got := sizes(q, 992.4, plenty); got != nil {
		t.Fatalf("batches of %v within the grace", got)
	}
	q.Settle(q.NextLastCall(at(0)))
	if got := sizes(q, 992.4, plenty); !slices.Equal(got, []int{50}) {
		t.Errorf("batches of %v once everyone is in", got)
	}
}

func TestAFullBatchWaitsForARerunsLastMembersUnlessAnotherIsNear(t *testing.T) {
	for name, c := range map[string]struct {
		voters int
		then   func(*Queue[int])
		now    float64
		want   []int
	}{
		"it waits":                 {110, func(*Queue[int]) {}, 20.5, nil},
		"until they are overdue":   {110, func(*Queue[int]) {}, 21, []int{100}},
		"or have all come":         {110, func(q *Queue[int]) { q.Expect(time.Time{}) }, 20.5, []int{100}},
		"and for no other cause":   {110, func(q *Queue[int]) { q.Gather(at(25)) }, 21, []int{100}},
		"only the last batch does": {210, func(*Queue[int]) {}, 20.5, []int{100}},
	} {
		q := filled(c.voters, 15, [2]float64{0, 1000})
		q.Reunite(at(21))
		if c.then(q); !slices.Equal(sizes(q, c.now, plenty), c.want) {
			t.Errorf("%s: want batches of %v", name, c.want)
		}
	}
}
