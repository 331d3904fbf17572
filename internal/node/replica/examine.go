package replica

import "time"

// entryOverhead is added to the size of each entry, so that even empty ones use up a budget of bytes.
const entryOverhead = 8

// examineBytes is how far ahead of the applied entries the examinations go.
const examineBytes = 16 << 20

// An Examiner prepares the costly checks of an entry that do not depend on what
// earlier entries change. It is called in a turn once the entry is in the log, so
// that the checks run while the entry is synced, sent and committed. The entry may
// never be committed.
//
// Each check runs by itself outside any turn, and fills in its part of the finding.
// [Machine.Judge] gets the finding once all have ended.
type Examiner func(Entry) (finding any, checks []func())

// An examination is the checking of one entry.
type examination struct {
	finding any
	running int // checks
	size    int // of the entry
	began   time.Duration
}

// examinations are those of the entries that follow the last one applied, in order.
type examinations struct {
	list  []*examination
	bytes int
}

// keep forgets all but the first n. Their checks still end, and nobody looks.
func (x *examinations) keep(n uint64) {
	for uint64(len(x.list)) > n {
		last := len(x.list) - 1
		x.bytes -= x.list[last].size
		x.list[last], x.list = nil, x.list[:last]
	}
}

// ended reports whether the next entry to apply has been examined.
func (x *examinations) ended() bool { return len(x.list) > 0 && x.list[0].running == 0 }

// take returns the examination of the next entry to apply.
func (x *examinations) take() *examination {
	first := x.list[0]
	x.list[0], x.list = nil, x.list[1:]
	x.bytes -= first.size
	return first
}

// examineAhead starts on the entries that have come into the log. It stops after
// budget bytes, so that a backlog blocks nothing, and returns how many it has read.
func (r *Replica) examineAhead(budget int) (size int) {
	for x := &r.examinations; size < budget && r.hasToExamine(); {
		stored, err := r.log.Entry(r.applied + uint64(len(x.list)) + 1)
		must(err)
		next := &examination{size: len(stored.GetData()) + entryOverhead, began: r.host.Now()}
		x.list, x.bytes, size = append(x.list, next), x.bytes+next.size, size+next.size
		if r.examiner == nil {
			continue
		}
		finding, checks := r.examiner(entryOf(stored))
		next.finding, next.running = finding, len(checks)
		for _, check := range checks {
			r.host.Check(check, func() {
				if next.running--; next.running == 0 {
					r.settled = false
					r.took(Examination, next.began)
				}
			})
		}
	}
	return size
}

// hasToExamine looks only a little way ahead at the log's beginning. An examiner may need what the first entries
// bring, such as keys, and the checks that it cannot prepare without them would run one by one in the turns.
func (r *Replica) hasToExamine() bool {
	const leastAhead = 16
	x := &r.examinations
	ahead := uint64(len(x.list))
	return r.node != nil && x.bytes < examineBytes && ahead < max(leastAhead, r.applied) && r.applied+ahead < r.log.History().Last().Index
}
