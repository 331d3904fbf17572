package check

import (
	"sync"

	"referendum/audit"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// Logs holds what has been read of the offices' public data. It is safe for
// concurrent use until the reading ends.
type Logs struct {
	mu     sync.Mutex
	logs   map[Place]*sealedLog
	blamed map[int]*verdicts // by office
}

type sealedLog struct {
	batches   map[shuffle.RunID]*batch
	spent     map[sig.PublicKey]shuffle.RunID // by credential, the run that gave it a token
	mixed     map[sig.PublicKey]shuffle.RunID // by token, the batch that has a lodged ballot
	notServed map[sig.PublicKey]bool          // by credential
	notices   notices                         // which are beside the log
	// partial says that only some batches were read, and so no credentials. A member
	// without a ballot then shows as a token too many in the [Recount].
	partial bool
}

type batch struct {
	members int
	ballots int
	hashes  map[sig.PublicKey]uint64 // of the ballots, by token
}

type verdicts struct {
	runs   []shuffle.RunID
	cheats map[sig.PublicKey]bool
}

// NewLogs returns empty Logs.
func NewLogs() *Logs { return &Logs{logs: map[Place]*sealedLog{}, blamed: map[int]*verdicts{}} }

func (l *Logs) change(at Place, change func(*sealedLog)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.logs[at] == nil {
		l.logs[at] = &sealedLog{
			batches: map[shuffle.RunID]*batch{}, spent: map[sig.PublicKey]shuffle.RunID{},
			mixed: map[sig.PublicKey]shuffle.RunID{}, notServed: map[sig.PublicKey]bool{},
			notices: notices{from: map[sig.PublicKey]bool{}},
		}
	}
	change(l.logs[at])
}

// at returns a log, which is empty if nothing of it has been read.
func (l *Logs) at(at Place) sealedLog {
	if log := l.logs[at]; log != nil {
		return *log
	}
	return sealedLog{}
}

// Add adds an audited batch, or replaces it if the audit has had to read it again.
func (l *Logs) Add(b audit.Batch) {
	kept := newBatch(len(b.Members), b.Ballots)
	l.change(Place{b.Office, b.Referendum}, func(log *sealedLog) {
		log.add(b.Run, kept)
		for _, member := range b.Members {
			log.spent[b.Roll.Key(member)] = b.Run
		}
	})
}

// AddRange adds one batch's part of a log that is not read whole.
func (l *Logs) AddRange(at Place, part *record.Range) error {
	var head *record.Batch
	var ballots []record.Ballot
	for _, encoded := range part.Entries() {
		entry, err := record.ParseEntry(encoded)
		switch {
		case err != nil:
			return err
		case entry.Batch != nil:
			head = entry.Batch
		default:
			ballots = append(ballots, entry.Ballot)
		}
	}
	l.change(at, func(log *sealedLog) {
		if head != nil {
			log.add(head.Run, newBatch(head.Members(), ballots))
		}
	})
	return nil
}

// ReadInPart notes that a log is not read whole.
func (l *Logs) ReadInPart(at Place) {
	l.change(at, func(log *sealedLog) { log.partial = true })
}

func (log sealedLog) add(run shuffle.RunID, b *batch) {
	log.batches[run] = b
	if _, _, mixed := record.PoolOf(run); mixed {
		for token := range b.hashes {
			log.mixed[token] = run
		}
	}
}

func newBatch(members int, ballots []record.Ballot) *batch {
	b := &batch{members: members, ballots: len(ballots), hashes: make(map[sig.PublicKey]uint64, len(ballots))}
	for _, ballot := range ballots {
		b.hashes[ballot.Token] = hashOf(ballot)
	}
	return b
}

// AddNotServed adds a voter whom a sealed log counts as not served.
func (l *Logs) AddNotServed(office, referendum int, credential sig.PublicKey) {
	l.change(Place{office, referendum}, func(log *sealedLog) { log.notServed[credential] = true })
}

// AddVerdicts adds all the verdicts that an office has published.
func (l *Logs) AddVerdicts(office int, published []record.Outcome) {
	v := &verdicts{cheats: map[sig.PublicKey]bool{}}
	for _, verdict := range published {
		v.runs = append(v.runs, verdict.Run)
		for _, cheat := range verdict.Cheats {
			v.cheats[cheat.Credential] = true
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.blamed[office] = v
}

// holds reports whether a log has the very ballot.
func (l *Logs) holds(office int, b Ballot) bool {
	log := l.at(Place{office, b.Referendum})
	if b.Lodged {
		_, found := log.mixed[b.Token]
		return found
	}
	batch := log.batches[b.Run]
	if batch == nil {
		return false
	}
	hash, found := batch.hashes[b.Token]
	return found && hash == b.hash
}

// Crowds returns the number of members in each of a log's batches.
func (l *Logs) Crowds(at Place) (members []int) {
	for _, batch := range l.at(at).batches {
		members = append(members, batch.members)
	}
	return members
}

// Batches checks the batches of one sealed log.
func (c *Checker) Batches(logs *Logs, at Place) []string {
	f, batches := findings{scenario: c.scenario}, logs.at(at).batches
	for run, batch := range batches {
		if batch.members < c.scenario.Mixing.Floor {
			f.add(anonymous, at, "run %v has only %d members", run, batch.members)
		}
		if batch.ballots > len(batch.hashes) || batch.ballots > batch.members {
			f.add(once, at, "run %v has %d ballots from %d tokens of %d members", run, batch.ballots, len(batch.hashes), batch.members)
		}
	}
	if verdicts := logs.blamed[at.Office]; verdicts != nil {
		for _, run := range verdicts.runs {
			if batches[run] != nil {
				f.add(once, at, "run %v both issued tokens and ended in a verdict", run)
			}
		}
	}
	return f.lines
}
