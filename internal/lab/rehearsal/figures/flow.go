package figures

import (
	"math"
	"slices"
)

// overdue is the wait, in seconds, from which a voter counts toward a backlog.
const overdue = 5

// A Flow is how one office's honest voters came and went. Its maps are by the second.
type Flow struct {
	// Stayed has those who came in time and did not choose to leave, by their arrival.
	// Counted has those of them whose receipts are all in a total.
	Stayed, Counted map[int]int64
	// Served has each voter once, at the time from which they could leave.
	Served map[int]int64
	// Overdue has the change in the number of those who never vanished, and have waited too long.
	Overdue map[int]int64
	Dials   int64
}

func (t *Tally) flowOf(office int) *Flow {
	if t.Flows[office] == nil {
		t.Flows[office] = &Flow{Stayed: map[int]int64{}, Counted: map[int]int64{}, Served: map[int]int64{}, Overdue: map[int]int64{}}
	}
	return t.Flows[office]
}

func (f *Flow) merge(other *Flow) {
	addAll(f.Stayed, other.Stayed)
	addAll(f.Counted, other.Counted)
	addAll(f.Served, other.Served)
	addAll(f.Overdue, other.Overdue)
	f.Dials += other.Dials
}

// addFlow adds an honest voter who came in time, at any office. The other figures leave out offices that have failed.
func (t *Tally) addFlow(story *Story, c Circumstances) {
	f := t.flowOf(story.office)
	f.Dials += story.dials
	inNoTotal := slices.ContainsFunc(story.receipts, func(r receipt) bool { return slices.Contains(c.InNoTotal, r.referendum) })
	t.countIf(InNoTotal, inNoTotal)
	if story.voted() || !ChoseToLeave(story.failure()) {
		f.Stayed[int(story.arrival)]++
	}
	if story.voted() && !inNoTotal {
		f.Counted[int(story.arrival)]++
	}
	until := story.ended
	if at, served := story.mayLeave(); served {
		until = at
		f.Served[int(at)]++
	}
	if from, to := int(math.Ceil(story.arrival+overdue)), int(until); from < to && !story.vanished {
		f.Overdue[from]++
		f.Overdue[to]--
	}
}

// Backlog returns the seconds before end throughout which at least so many voters were overdue.
func (f *Flow) Backlog(voters, end int) (seconds []int) {
	var waiting int64
	for second := range end {
		if waiting += f.Overdue[second]; waiting >= int64(voters) {
			seconds = append(seconds, second)
		}
	}
	return seconds
}
