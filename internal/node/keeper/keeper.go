// Package keeper stores encrypted copies of other offices' logs, and gets an office's own log to its keepers.
//
// A [Keeper] is the part of a replica that keeps copies. It has no key, so it learns only sizes and times.
// A [Feeder] is the part of a leader that sends the entries. When those count is for the package keeping to say.
//
// Both run in the turns of a [host.Host]. README.md gives the formats.
package keeper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/keeping"
	"referendum/internal/timing"
	"referendum/sig"
)

// maxWaitingBytes bounds the pieces that wait for one copy's disk. Those beyond it count as lost on the way.
const maxWaitingBytes = 32 << 20

// tellOverhead is what a tell takes of that besides its piece.
const tellOverhead = 1 << 10

// Config says whose copies to open.
type Config struct {
	Host   host.Host
	Signer *federation.Signer // names the manifest and the replica
	Disk   disklog.Disk
	Memo   *sig.Memo
	// Incarnation is the random number of this process.
	Incarnation uint64
	// Unused says that the replica's own log is as init left it, and Whole that it is not known to have lost anything.
	Unused, Whole bool
	// Quota returns how many bytes the copy of an office may take.
	Quota func(office int) int64
	// OwnLog returns how many bytes the replica's own log has. Any goroutine may call it.
	OwnLog func() int64
}

// A Keeper has one replica's copies. It answers from its own files, whether or not its own office
// has recovered, or offices that lost power together would wait for each other.
//
// Each copy has its own write under way, and nothing else waits for that. One that is full or fails only raises an alarm.
type Keeper struct {
	host     host.Host
	signer   *federation.Signer
	manifest *federation.Manifest
	id       federation.ReplicaID
	copies   []*officeCopy // in the order of [federation.Manifest.Kept]
	queued   bool

	mu     sync.Mutex // a copy that has failed is opened again outside the turns
	files  map[int]*disklog.RecordFile
	closed bool
}

// An officeCopy is what the turns know of one copy.
type officeCopy struct {
	office int
	state
	shelf   *shelf // which only the work touches
	next    batch
	working *batch // or nil
	refill  refill

	// No doubt is stored, so each process begins with one, as it must after a restore.
	doubt   uint64
	assured bool

	retryAt  time.Duration // it could not be loaded, and is not tried again before
	ledUntil time.Duration // the office counts as having a leader
}

// Open reads and checks all the copies that a replica keeps.
func Open(c Config) (*Keeper, error) {
	k := &Keeper{host: c.Host, signer: c.Signer, manifest: c.Signer.Manifest(), id: c.Signer.ID(), files: map[int]*disklog.RecordFile{}}
	offices := k.manifest.KeptBy(k.id)
	first, err := firstMemories(c, offices)
	if err != nil {
		return nil, err
	}
	room := &room{disk: c.Disk, ownNeed: func() int64 { return k.manifest.OwnRoom(k.id.Office, c.OwnLog()) }}
	for _, office := range offices {
		room.plots = append(room.plots, &plot{room: room, expected: k.manifest.LogSize(office)})
	}
	for i, office := range offices {
		s := &shelf{
			open:    func() (*file, error) { return k.openFile(c, office, room.plots[i], first[i]) },
			checker: keeping.Checker{Manifest: k.manifest, Office: office, Memo: c.Memo},
		}
		s.load()
		k.copies = append(k.copies, &officeCopy{office: office, state: s.state(), shelf: s, doubt: c.Incarnation | 1})
		k.watchRefill(k.copies[i])
		k.announceIfLost(k.copies[i])
	}
	return k, nil
}

// announceIfLost answers an office unasked. An idle one would not notice for long that it has a copy less.
func (k *Keeper) announceIfLost(c *officeCopy) {
	if c.memory.Known || !c.durable {
		return
	}
	for replica := range k.manifest.Offices[c.office].Replicas {
		c.next.ask(federation.ReplicaID{Office: c.office, Replica: replica}, Ask{}, false)
	}
}

func (k *Keeper) openFile(c Config, office int, plot *plot, first keeping.Memory) (*file, error) {
	records, err := k.openRecords(c.Disk, office)
	if err != nil {
		return nil, err
	}
	f, err := loadFile(records, c.Quota(office), plot, k.manifest.Version >= federation.SteadyVersion, first)
	if err != nil {
		return nil, errors.Join(err, records.Close())
	}
	return f, nil
}

func (k *Keeper) openRecords(disk disklog.Disk, office int) (*disklog.RecordFile, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.closed {
		return nil, errors.New("the replica is closed")
	}
	records, err := disklog.OpenRecords(disk, FileName(office), k.manifest, k.id)
	if err == nil {
		k.files[office] = records
	}
	return records, err
}

// Close closes the files. All that anybody was told of is synced, so nothing depends on how that goes.
func (k *Keeper) Close() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closed = true
	for _, records := range k.files {
		_ = records.Close()
	}
}

func (k *Keeper) copyOf(office int) *officeCopy {
	if i := slices.IndexFunc(k.copies, func(c *officeCopy) bool { return c.office == office }); i >= 0 {
		return k.copies[i]
	}
	return nil
}

// Receive takes a decoded message from an office that this replica keeps, or from a peer about such an office.
func (k *Keeper) Receive(from federation.ReplicaID, message any) error {
	c := k.copyOf(k.subjectOf(from, message))
	if c == nil {
		return errors.New("this replica keeps no such copy for the sender")
	}
	switch m := message.(type) {
	case Ask:
		c.next.ask(from, m, false)
		if m.Leads {
			c.ledUntil = k.host.Now() + timing.LeaderSilence
		}
	case Tell:
		k.passOn(PassedOn{from, m})
		c.next.tell(PassedOn{from, m})
	case PassedOn:
		c.next.tell(m)
	case Assure:
		c.assured = c.assured || m.Doubt == c.doubt
	case Enquiry:
		k.testify(c, from, m)
	case Fetch:
		others := slices.DeleteFunc(c.next.fetchers, func(f fetcher) bool { return f.id == from })
		limit := fetchBytes
		if from.Office == k.id.Office {
			limit = min(cmp.Or(m.Limit, refillBytes), refillBytes)
		}
		c.next.fetchers = slices.Concat(others, []fetcher{{id: from, landmarks: m.Landmarks, limit: limit}})
	case Poll:
		k.answerPoll(c, from, m)
	case Polled:
		k.takePolled(c, from, m)
	case Fetched:
		if c.lacksEntries() && c.next.admits(m.Piece) {
			c.next.refills = append(c.next.refills, m.Piece)
			c.refill.peerIsQueued = m.Queued
		}
	}
	return nil
}

// subjectOf returns the office that a message is about, or -1 if its sender has no say in that.
func (k *Keeper) subjectOf(from federation.ReplicaID, message any) int {
	isPeer := from.Office == k.id.Office
	switch m := message.(type) {
	case Ask, Tell, Assure, Enquiry:
		return from.Office
	case PassedOn:
		if isPeer && k.manifest.HasReplica(m.From) {
			return m.From.Office
		}
	case Fetch:
		if isPeer || from.Office == m.Office {
			return m.Office
		}
	case Fetched:
		if isPeer {
			return m.Office
		}
	case Poll:
		if isPeer {
			return m.Office
		}
	case Polled:
		if isPeer {
			return m.Office
		}
	}
	return -1
}

// ask lets all of a sender's messages share one answer.
func (b *batch) ask(from federation.ReplicaID, ask Ask, wantsReport bool) {
	a := b.asker(from)
	a.Ask, a.wantsReport = ask, a.wantsReport || wantsReport
}

func (b *batch) asker(id federation.ReplicaID) *asker {
	i := slices.IndexFunc(b.askers, func(a asker) bool { return a.id == id })
	if i < 0 {
		i, b.askers = len(b.askers), append(b.askers, asker{id: id})
	}
	return &b.askers[i]
}

func (b *batch) tell(t PassedOn) {
	if b.admits(t.Piece) {
		b.tells = append(b.tells, t)
		b.ask(t.From, t.Ask, true)
	}
}

// admits reports whether the batch has room for a piece, and counts it.
func (b *batch) admits(piece Piece) bool {
	hasRoom := b.bytes < maxWaitingBytes
	b.bytes += piece.size() + tellOverhead
	return hasRoom
}

// passOn does not wait for this replica's own sync, so that all of its office sync at once.
func (k *Keeper) passOn(t PassedOn) {
	if t.PassOn == 0 {
		return
	}
	body := t.Encode()
	for peer := range k.manifest.Offices[k.id.Office].Replicas {
		if t.PassOn.Has(peer) && peer != k.id.Replica {
			k.host.Send(federation.ReplicaID{Office: k.id.Office, Replica: peer}, host.KindCopy, body)
		}
	}
}

// Memories returns what this replica remembers of each office that it keeps.
func (k *Keeper) Memories() []keeping.Memory {
	memories := make([]keeping.Memory, len(k.copies))
	for i, c := range k.copies {
		memories[i] = c.memory
	}
	return memories
}

// Merge takes over a peer's [Keeper.Memories]. Otherwise the disks of this office could be put back
// one after another, each once the last was repaired, until none had a note. The entries follow later.
func (k *Keeper) Merge(theirs []keeping.Memory) {
	for i, memory := range theirs {
		if c := k.copies[i]; memory != c.memory {
			c.next.memories = append(c.next.memories, memory)
		}
	}
}

// IsMerging reports whether a peer's memories have yet to be written.
func (k *Keeper) IsMerging() bool {
	return slices.ContainsFunc(k.copies, func(c *officeCopy) bool {
		return len(c.next.memories) > 0 || c.working != nil && len(c.working.memories) > 0
	})
}

// Flush ends a turn. Each copy that is not at work syncs what has come for it, and then answers.
func (k *Keeper) Flush() {
	for _, c := range k.copies {
		if c.working == nil && (len(c.next.askers) > 0 || c.next.needsDisk()) {
			k.begin(c)
		}
	}
}

func (k *Keeper) begin(c *officeCopy) {
	b := new(c.next)
	c.next = batch{}
	if !b.needsDisk() && c.durable {
		k.answer(c, b)
		return
	}
	began := k.host.Now()
	if began < c.retryAt {
		return
	}
	c.working = b
	var after state
	var refused error
	k.host.Work(func() {
		refused = c.shelf.serve(b)
		after = c.shelf.state()
	}, func() {
		before := c.state
		c.state, c.working = after, nil
		if after.kept.Compare(before.kept.Position) < 0 { // it was damaged
			c.doubt, c.assured = c.doubt+2, false
		}
		if len(b.tells) > 0 && after.kept != before.kept {
			c.ledUntil = k.host.Now() + timing.LeaderSilence
		}
		if !after.durable { // or a long file that cannot be read to its end would keep the disk busy
			c.retryAt = k.host.Now() + min(9*(k.host.Now()-began), timing.KeeperLag)
		}
		if refused != nil {
			k.host.Log().Warn("refused a note", "office", c.office, "error", refused)
		}
		if before.trouble == nil && after.trouble != nil {
			k.host.Log().Error(k.describeTrouble(c))
		}
		k.answer(c, b)
		k.goOnRefilling(c, b, after.has != before.has)
	})
}

// SetQueued says whether packets wait on this machine's link. Every answer passes that on.
func (k *Keeper) SetQueued(queued bool) {
	k.queued = queued
	for _, c := range k.copies {
		k.updateBudget(&c.refill)
	}
}

func (k *Keeper) answer(c *officeCopy, b *batch) {
	if !c.durable {
		return
	}
	for _, asked := range b.askers {
		a := Answer{
			Ask: asked.Ask, Memory: c.memory, Kept: c.kept, Has: cmp.Or(asked.outcome.end, c.has),
			Stuck: c.trouble != nil, Queued: k.queued, Led: k.host.Now() < c.ledUntil, Missed: asked.missed, Wall: k.host.Wall(),
			HasSource: c.lacksEntries() && k.host.Now() < c.refill.fedUntil,
		}
		if !c.assured {
			a.Doubt = c.doubt
		}
		if asked.wantsReport {
			a.Report = new(keeping.SignReport(k.signer, c.office, keeping.Report{Term: c.memory.Claim.Term, Head: c.kept, Sample: asked.sample}))
		}
		if a.Missed {
			a.Landmarks = c.landmarks
		}
		k.host.Send(asked.id, host.KindKeeper, a.Encode())
	}
	for _, f := range b.fetchers {
		k.host.Send(f.id, kindFor(f.piece.size() > smallBytes), Fetched{c.office, f.piece, k.queued}.Encode())
	}
}

// testify waits for no write that is under way, since nothing can have counted by that one yet.
func (k *Keeper) testify(c *officeCopy, to federation.ReplicaID, e Enquiry) {
	if c.durable {
		t := keeping.Testimony{Keeper: slices.Index(k.manifest.KeeperReplicas(c.office), k.id), Incarnation: e.Incarnation, Memory: c.memory}
		k.host.Send(to, host.KindKeeper, Testified{e.Replica, keeping.SignTestimony(k.signer, c.office, t)}.Encode())
	}
}

// Alarm says in words which copy takes no entries, if any.
func (k *Keeper) Alarm() string {
	if i := slices.IndexFunc(k.copies, func(c *officeCopy) bool { return c.trouble != nil }); i >= 0 {
		return k.describeTrouble(k.copies[i])
	}
	return ""
}

func (k *Keeper) describeTrouble(c *officeCopy) string {
	advice := "Check the disk"
	switch {
	case errors.Is(c.trouble, errFull):
		advice = "Tell that office's officials, since its log is longer than its roll explains"
	case errors.Is(c.trouble, errNoRoom):
		advice = "Free some of the disk, or enlarge it"
	}
	return fmt.Sprintf("the copy that this replica keeps for the office %s, in data/%s, takes no more: %v. %s",
		k.manifest.Offices[c.office].ID, FileName(c.office), c.trouble, advice)
}
