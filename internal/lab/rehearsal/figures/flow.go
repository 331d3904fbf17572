package figures

import (
	"math"
	"slices"
	"strconv"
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
	// Done is when the last of those who never vanished could leave.
	Done float64
	// Service has the office's part of the measure of that name.
	Service Histogram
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
	f.Dials, f.Done = f.Dials+other.Dials, max(f.Done, other.Done)
	f.Service.Merge(other.Service)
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
		if !story.vanished {
			f.Done = max(f.Done, at)
		}
	}
	if from, to := int(math.Ceil(story.arrival+overdue)), int(until); from < to && !story.vanished {
		f.Overdue[from]++
		f.Overdue[to]--
	}
}

// Span is the seconds of arrivals that [ServiceFrom] takes together.
const Span = 10

// ServiceFrom returns the measure for the part of Service whose voters arrived in the same Span as some second.
func ServiceFrom(second int) Measure {
	return Service + Measure("/from/"+strconv.Itoa(second/Span*Span))
}

// addService adds a service time. That of a voter who met no fault is also kept by office and by arrival, to find the slowest.
func (t *Tally) addService(measure Measure, office int, arrival, seconds float64) {
	if t.Of(measure).Add(seconds); measure == Service {
		t.flowOf(office).Service.Add(seconds)
		t.Of(ServiceFrom(int(arrival))).Add(seconds)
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
