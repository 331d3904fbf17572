package ballotbox

import (
	"crypto/sha256"
	"errors"
	"sort"

	"referendum/internal/base/dense"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/sig"
)

// recentStandings is how many of the latest standings stay in memory. A voter who asks
// again for a receipt mostly does so at once, and a small office never has more.
const recentStandings = 1 << 13

// A Docket is the log's word on the lodgements of one entry. An old one is worked out anew from that entry.
type Docket struct {
	box   *Box
	entry replica.Stored
	hash  sig.Digest // of its body
	first int        // how many standings the earlier dockets have

	nths  []uint16 // the places in the entry of the lodgements that it took, in the order of their lanes
	saved []int32  // how many each of those lanes had saved before

	whole *record.Docket // or nil. Only turns touch it
	// pinned says that a lane of it was below its floor. It may then tell of other entries' lodgements, and stays whole.
	pinned bool
}

// dockets are all that the log has given.
type dockets struct {
	all       []*Docket // in the order of the log
	hashes    dense.Set[sig.Digest]
	standings int // in all of them
	recent    int // the index of the first that has not been let go
}

func (d *dockets) has(body []byte) bool {
	_, found := d.hashes.Find(sha256.Sum256(body))
	return found
}

// addDocket comes before the lodgers that an entry takes are added to their pools.
func (b *Box) addDocket(e replica.Entry, hash sig.Digest, taken []lodger) *Docket {
	all := &b.dockets
	d := &Docket{box: b, entry: storedOf(e), hash: hash, first: all.standings, nths: make([]uint16, len(taken))}
	for i, g := range taken {
		d.nths[i] = g.nth
	}
	for lane := range byLane(taken) {
		d.saved, d.pinned = append(d.saved, int32(b.pools[lane].saved)), d.pinned || b.pools[lane].isBelowFloor()
	}
	if isReplay := e.Data == nil; d.pinned || !isReplay {
		d.whole = record.NewDocket(b.standingsAfter(taken))
	}
	all.all = append(all.all, d)
	all.hashes.Add(hash)
	for ; all.all[all.recent].first+recentStandings < d.first; all.recent++ {
		if old := all.all[all.recent]; !old.pinned {
			old.whole = nil
		}
	}
	return d
}

// addPinnedDocket adds one that no entry of lodgements has given.
func (b *Box) addPinnedDocket(whole *record.Docket) {
	d := &Docket{box: b, hash: sha256.Sum256(whole.Body()), first: b.dockets.standings, whole: whole, pinned: true}
	b.dockets.all = append(b.dockets.all, d)
	b.dockets.hashes.Add(d.hash)
}

// Docket returns the docket with the log's latest word on a voter's lodgement in a lane, and
// its index there. The docket is nil unless such a lodgement is held or saved.
func (b *Box) Docket(voter, lane int) (docket *Docket, index int) {
	standings, all := b.pools[lane].standings, b.dockets.all
	if standings == nil || standings[voter] == 0 {
		return nil, 0
	}
	number := int(standings[voter]) - 1
	docket = all[sort.Search(len(all), func(i int) bool { return all[i].first > number })-1]
	return docket, number - docket.first
}

// InMemory returns the whole docket, or nil if it must be read.
func (d *Docket) InMemory() *record.Docket { return d.whole }

// Read works out a docket that is not in memory from its entry on the disk. It may run outside any turn.
func (d *Docket) Read() (*record.Docket, error) {
	lodgements, err := d.readEntry()
	if err != nil {
		return nil, err
	}
	var standings []record.Standing
	saved, lane, position := d.saved, -1, 0
	for _, nth := range d.nths {
		g := lodgements[nth]
		if g.Lane != lane {
			lane, position, saved = g.Lane, int(saved[0]), saved[1:]
		}
		standings = append(standings, record.NewStanding(d.box.lodgingLane(lane), g.Member(), position))
		position++
	}
	whole := record.NewDocket(standings)
	if sha256.Sum256(whole.Body()) != d.hash {
		return nil, errors.New("an entry of lodgements does not give the docket that it gave before")
	}
	return whole, nil
}

func (d *Docket) readEntry() ([]Lodgement, error) {
	entry, err := d.entry.Read()
	if err != nil {
		return nil, err
	}
	_, _, r := split(entry)
	return d.box.readLodgements(r), r.Done()
}
