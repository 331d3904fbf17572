package world

// Twin starts a second machine with the same secrets and another disk, as when a
// machine that was replaced boots again. Nobody can call it, since the address is
// the first one's, but whoever it calls answers on that link until the first calls.
func (m *Machine) Twin(image Image) *Machine {
	twin := m.double(image)
	twin.Start()
	return twin
}

func (m *Machine) double(image Image) *Machine {
	m.Note("gets a twin")
	m.outdatable = true
	twin := &Machine{ID: m.ID, world: m.world, boot: m.boot}
	twin.Disk = &Disk{machine: twin, twinOf: m.Disk}
	twin.Disk.Restore(image)
	return twin
}

// Replace starts new machines on empty disks in place of some others, and gives them
// their addresses. The old ones run on, and keep the links that they have.
func (w *World) Replace(old []*Machine) (fresh []*Machine) {
	for _, m := range old {
		fresh = append(fresh, m.double(nil))
		w.machines[m.ID] = fresh[len(fresh)-1]
	}
	for _, m := range fresh {
		m.Start()
	}
	return fresh
}

// MayBeOutdated reports whether a process here may have to end with [replica.ErrOutdated]: the machine has had a twin,
// or a storm has moved its clock, so that a dead process may have a higher number than its successor.
func (m *Machine) MayBeOutdated() bool { return m.outdatable }

// noteCaller makes a process's link to a replica lead to the machine that has just
// sent something. If that takes the link from its twin, both ends hear that it broke.
func (p *process) noteCaller(caller *process) {
	id := caller.machine.ID
	if other := p.callers[id]; other != nil && other.alive() && other != caller && caller.alive() {
		p.machine.world.reportDown(p.machine, other)
		p.turn(func() { p.program.LinkDown(id) })
	}
	if caller.alive() {
		p.callers[id] = caller
	}
}
