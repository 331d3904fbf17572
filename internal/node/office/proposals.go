package office

import "referendum/internal/node/replica"

// proposals keeps what is asked for again and again from outside to one entry at a time. Otherwise each
// repeat would slow the log, and so bring more repeats. It sees the entries on their way to the machine.
type proposals struct {
	replica.Machine
	propose func(entry []byte) error

	term     uint64
	underWay map[string]bool // proposed in that term, in which none is lost, and not yet applied
}

// once proposes an entry unless the same is under way.
func (p *proposals) once(entry []byte) error {
	if p.underWay[string(entry)] {
		return nil
	}
	err := p.propose(entry)
	if err == nil {
		p.underWay[string(entry)] = true
	}
	return err
}

// Apply implements replica.Machine.
func (p *proposals) Apply(e replica.Entry, effect []byte) {
	delete(p.underWay, string(e.Data))
	p.Machine.Apply(e, effect)
}

// Changed implements replica.Machine.
func (p *proposals) Changed(status replica.Status) {
	if status.Term != p.term || !status.Leading {
		p.term = status.Term
		clear(p.underWay)
	}
	p.Machine.Changed(status)
}
