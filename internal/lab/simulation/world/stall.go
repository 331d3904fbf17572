package world

// A stall keeps work back while anything has it stopped.
type stall struct {
	stops int
	held  []func()
}

// stop keeps work back until resume is called, and every other stop has ended too.
func (s *stall) stop() (resume func()) {
	s.stops++
	return func() {
		s.stops--
		held := s.held
		s.held = nil
		for _, fn := range held {
			s.do(fn)
		}
	}
}

// do runs fn now, or when the stall is over.
func (s *stall) do(fn func()) {
	if s.stops > 0 {
		s.held = append(s.held, fn)
	} else {
		fn()
	}
}

// A Device is what a voter's program runs on. The zero value runs, and so does nil.
type Device struct{ pause stall }

// Pause has the device stand still, even in the middle of a dial, until resume is called.
func (d *Device) Pause() (resume func()) { return d.pause.stop() }

// Do runs fn as soon as the device runs.
func (d *Device) Do(fn func()) {
	if d == nil {
		fn()
		return
	}
	d.pause.do(fn)
}
