package api

import (
	"errors"
	"fmt"

	"referendum/federation"
)

// Failures gathers why the replicas of one office did not give what was asked, and says what follows for
// the office. Every client decides that here, whether it asks the replicas in turn or side by side.
type Failures struct {
	manifest *federation.Manifest
	office   int

	worst error
	no    error // the most telling plain no
	noes  int   // replicas that lack or refuse it
	wrong int   // replicas whose answer failed its checks
}

// NewFailures returns those of an office that has not been asked yet.
func NewFailures(m *federation.Manifest, office int) *Failures {
	return &Failures{manifest: m, office: office}
}

// Add notes a replica's error. Each replica is added at most once.
func (f *Failures) Add(replica int, err error) {
	name := f.manifest.ReplicaName(federation.ReplicaID{Office: f.office, Replica: replica})
	err = fmt.Errorf("replica %s: %w", name, err)
	f.worst = graver(f.worst, err)
	switch {
	case PlainNo(err):
		f.no = graver(f.no, err)
		f.noes++
	case !Absent(err):
		f.wrong++
	}
}

// No returns a plain no once a majority has given one, and nil until then.
// That is the office's answer, whatever its other replicas have sent or may yet send.
func (f *Failures) No() error {
	if f.noes < f.majority() {
		return nil
	}
	return f.no
}

// Lasting reports whether a majority gave answers that they would give again if they were asked soon.
func (f *Failures) Lasting() bool { return f.noes+f.wrong >= f.majority() }

func (f *Failures) majority() int { return f.manifest.Offices[f.office].Majority() }

// Err returns the most telling error, or nil if there was none. It is [ErrNotFound] or [ErrNotSealed] only if a
// majority answered. A replica that is cut off goes on serving what it had, so its no says nothing of the office.
func (f *Failures) Err() error {
	lacking := errors.Is(f.worst, ErrNotFound) || errors.Is(f.worst, ErrNotSealed)
	if lacking && !f.Lasting() {
		return fmt.Errorf("%w: no majority of the office answered; %s", ErrUnreachable, f.worst.Error())
	}
	return f.worst
}

// PlainNo reports whether a replica has answered that it lacks or refuses what was
// asked, so that asking it again soon would not help.
func PlainNo(err error) bool { return err != nil && Absent(err) && !Passing(err) }

// graver returns the more telling of two errors. The first may be nil.
func graver(earlier, later error) error {
	if earlier == nil || gravity(later) > gravity(earlier) {
		return later
	}
	return earlier
}

// gravity ranks errors. Wrong data says more than a plain no, a plain no more than "not ready", and that more than silence.
// Among plain noes "not sealed" says most, since it comes from a replica that runs this vote and knows the referendum.
func gravity(err error) int {
	switch {
	case errors.Is(err, ErrNotReady):
		return 1
	case Passing(err):
		return 0
	case errors.Is(err, ErrNotSealed):
		return 3
	case Absent(err):
		return 2
	}
	return 4
}
