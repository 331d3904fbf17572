package timing

import "time"

// A voter who has lost its office looks for it in rounds at first. A round dials the replicas in turn,
// and the next dial follows as soon as one fails, or after a [Gap]. A search that lasts longer goes on
// with single dials, which are spread over the [WayBack], so that a crowd which cannot get in
// does not keep its office down.
const (
	// Stagger is the least Gap. A browser's first answer takes three round trips.
	Stagger = 750 * time.Millisecond
	// DialWait is the most Gap. A dial that takes longer is out of the ordinary.
	DialWait = 3 * time.Second
	// LeastDial is the least time that a dial has for each frame: three round trips of a slow
	// line. One dial of a round may have longer, up to DialLimit.
	LeastDial = 5 * time.Second
	DialLimit = 15 * time.Second
	// QuickRounds is for how long a search begins new rounds. It outlasts a change of leader.
	QuickRounds = LeastDial
	// LeastPause and MostBackOff are the bounds of [Office.Pause]. MostPause is the bound between
	// two rounds whose failures show that the office is down, and not overloaded.
	LeastPause  = 100 * time.Millisecond
	MostPause   = 2 * time.Second
	MostBackOff = 30 * time.Second
	// SlowLine is the longest round trip on which a voter is promised service.
	SlowLine = 1500 * time.Millisecond
	// Reach is the time from an ordinary voter's dial until the leader has its join. It
	// allows for a browser that asks by fetch before it dials again.
	Reach = 1200 * time.Millisecond
)

// Gap returns how long a dial may go unanswered before the next replica is dialled beside
// it, in a round that began when the search had lasted so long.
func Gap(search time.Duration) time.Duration { return min(max(search/6, Stagger), DialWait) }

// Pause returns the longest time from the start of such a round to that of the next.
func (o Office) Pause(search time.Duration) time.Duration {
	most := MostBackOff
	if !o.Large {
		most /= 2 // its crowd is too small to need more, and its close must wait as long
	}
	return min(max(2*search, LeastPause), most)
}

// A large office that cannot take everyone drops dials, and each dial that stays open sends it a
// packet every second. So when more of its doors have let a dial run out than can be dead, the
// pause is at least Quiet. Only trouble of QuietAfter or more can cause that.
const (
	Quiet      = 16 * time.Second
	QuietAfter = Stagger + DialWait - time.Second
	// DoorsTried is the most added doors that a round dials, before the replicas.
	DoorsTried = 2
)

// An Office is what the length of a search depends on.
type Office struct {
	Replicas, Doors int // the latter are added ones
	Large           bool
}

// MayBeDead returns how many of the doors in a round may be silent at an office that is serving.
func (o Office) MayBeDead() int { return o.Replicas/2 + min(o.Doors, DoorsTried) }

// WayBack returns how long after the end of some trouble every voter who is still trying
// has joined, even if a minority of the office's replicas stays silent, and all its added doors.
// The office makes up that much time before it closes.
func WayBack(trouble time.Duration, office Office) time.Duration {
	pause := office.Pause(trouble)
	if office.Large && trouble >= QuietAfter {
		pause = max(pause, Quiet)
	}
	return pause + time.Duration(office.MayBeDead())*Gap(trouble+pause) + Reach
}

// Detour returns how much longer than that the way back is on a slow line. Such a voter is later to
// give up a silent door, and its dial takes longer. No line counts for more than MostPause.
func Detour(roundTrip time.Duration) time.Duration {
	return 4 * max(min(roundTrip, MostPause)-Reach/4, 0)
}

// Housemate returns how long after one vote of a page has joined the next has. A browser opens one
// connection to an address at a time, and a dial that has run out in that queue must be made again.
func Housemate(roundTrip time.Duration, office Office) time.Duration {
	return WayBack(Unnoticed, office) + Detour(roundTrip)
}

// Reload returns how long after a page has hung up for a reload it has joined again. It asks
// for its files in several rounds, starts its client, dials and enquires.
func Reload(roundTrip time.Duration) time.Duration {
	return 3*time.Second + 10*min(roundTrip, MostPause)
}
