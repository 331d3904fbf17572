package figures

// A Path is the way by which a voter came to their last receipt. Each voter who has a service time took one.
type Path string

// The paths.
const (
	OneRun   Path = "one_run"
	Rerun    Path = "rerun"         // shuffled, after an earlier run
	AtOnce   Path = "lodged"        // was asked to lodge on joining
	InVain   Path = "lodged_late"   // waited for a batch that did not come
	AfterRun Path = "lodged_anyway" // was invited to a run first
	HeldBack Path = "held"          // lodged, and waited for the floor
)

// Paths lists the paths.
var Paths = []Path{OneRun, Rerun, AtOnce, InVain, AfterRun, HeldBack}

// The legs into which every path divides a service time. A call is an invitation, or a request to lodge.
const (
	FirstCall Measure = "first_call" // until the first
	LastCall  Measure = "last_call"  // from then until the last
	Saving    Measure = "saving"     // from then until the last receipt
)

// Legs lists the legs in order.
var Legs = []Measure{FirstCall, LastCall, Saving}

// On returns the measure for the voters of a service time who took a path.
func (m Measure) On(path Path) Measure { return m + "/" + Measure(path) }

// Leg returns the measure for one leg of such a path.
func (m Measure) Leg(leg Measure) Measure { return m + "/" + leg }

// promptly is within how many seconds of a join a request to lodge comes, if the voter is not kept in line.
const promptly = 0.25

func (story *Story) path() Path {
	switch {
	case !story.lodged() && story.invited == story.firstInvited:
		return OneRun
	case !story.lodged():
		return Rerun
	case story.firstInvited != 0:
		return AfterRun
	case story.held:
		return HeldBack
	case story.firstCalled-story.firstJoined > promptly:
		return InVain
	}
	return AtOnce
}

func (story *Story) call(at float64) {
	if story.called = at; story.firstCalled == 0 {
		story.firstCalled = at
	}
}

// addPath adds a service time that began at some time to its path. A held voter's calls may have come before that.
func (t *Tally) addPath(stay Stay, from Millis) {
	measure := stay.Measure.On(stay.Path)
	t.Of(measure).Add((stay.Arrived + stay.Receipt - from).seconds())
	for i, until := range []Millis{stay.FirstCalled, stay.Called, stay.Receipt} {
		until = max(stay.Arrived+until, from)
		t.Of(measure.Leg(Legs[i])).Add((until - from).seconds())
		from = until
	}
}
