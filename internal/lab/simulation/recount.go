package simulation

import (
	"errors"
	"reflect"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"referendum/internal/node/disklog"
	"referendum/internal/server/public"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

// recount holds every seal against what lies beneath it, and against what the
// voters did and were told. It leaves out an office that is down for good.
func (s *Simulation) recount() {
	transcripts := map[shuffle.RunID]shuffle.Result{}
	for o := range s.Manifest.Offices {
		office := &s.Manifest.Offices[o]
		for _, referendum := range office.Referenda {
			switch at := (place{o, referendum}); {
			case len(s.Running(o)) == 0:
			case office.Municipal():
				s.checkVerdicts(o)
				s.recountLog(at, transcripts)
			default:
				s.recountSlots(at)
			}
		}
	}
}

func (s *Simulation) recountSlots(at place) {
	sum := record.NewTally(s.Manifest, at.referendum)
	for _, child := range s.Manifest.Offices[at.office].Children {
		switch slot, own := s.Slot(child, at.referendum), s.Seal(child, at.referendum); {
		case slot.Declaration != nil:
		case slot.Seal == nil || own != nil && own.Hash != slot.Seal.Hash:
			s.violate(ErrWrongTotal, "%+v does not hold the seal of office %d", at, child)
		default:
			if err := sum.Add(slot.Seal.Tally); err != nil {
				s.violate(ErrWrongTotal, "%+v: %v", at, err)
			}
		}
	}
	s.checkTally(at, sum)
}

func (s *Simulation) checkTally(at place, want record.Tally) {
	if got := s.promises.seals[at].Tally; !got.Equal(want) {
		s.violate(ErrWrongTotal, "%+v says %+v, not %+v", at, got, want)
	}
}

func (s *Simulation) recountLog(at place, transcripts map[shuffle.RunID]shuffle.Result) {
	log, entries, err := s.readLogs(at)
	if err != nil {
		s.violate(ErrWrongTotal, "%+v: %v", at, err)
		return
	}
	tally := record.NewTally(s.Manifest, at.referendum)
	counted := map[sig.PublicKey]record.Ballot{}
	var lodgements uint64
	for _, entry := range entries {
		if entry.Batch != nil && isMixed(entry.Batch.Run) {
			lodgements += uint64(s.recountMixed(at, entry.Batch.Run))
			continue
		}
		if entry.Batch != nil {
			tally.Tokens += uint64(s.recountBatch(at, entry.Batch.Run, transcripts))
			continue
		}
		if entry.Request != nil {
			tally.NotServed++
			s.checkNotServed(at, entry.Request.Credential)
			continue
		}
		if entry.Order != nil {
			continue
		}
		ballot := entry.Ballot
		if _, twice := counted[ballot.Token]; twice {
			s.violate(ErrCountedTwice, "in the log of %+v", at)
		}
		choice, cast := s.promises.cast[asCast(ballot)]
		if !cast {
			s.violate(ErrWrongTotal, "%+v holds a ballot that nobody cast", at)
		}
		counted[ballot.Token] = ballot
		if tally.Count(choice); isMixed(ballot.Run) {
			tally.Lodged++
		}
	}
	tally.Tokens, tally.Spoilt = tally.Tokens+lodgements, lodgements-tally.Lodged
	s.checkResidents() // before what would only follow from it
	s.recountOrders(at, entries, &tally)
	s.checkPool(at, tally, entries)
	said := s.promises.seals[at] // no log shows a mark
	tally.Uncounted, tally.CutShort, tally.Weighed, tally.NonVoters = said.Uncounted, said.CutShort, said.Weighed, said.NonVoters
	dropped, voided := s.droppedAndVoided(at, entries)
	tally.CountDropped(s.Manifest, dropped, voided)
	s.checkTally(at, tally)
	s.checkMembers(at, counted)
	for _, v := range s.everyone() {
		for _, result := range v.Results {
			if at == (place{v.Office, result.Referendum}) {
				s.checkResult(v, result, log, counted)
			}
		}
	}
}

// readLogs returns the sealed log of the first replica whose disk has no flipped bit in it. Each
// reads its ballots from its own disk, and all that serve the log must give the same, whatever they have been through.
func (s *Simulation) readLogs(at place) (log *record.SealedLog, entries []record.Entry, err error) {
	for _, node := range s.Running(at.office) {
		if log == nil {
			if log, entries, err = readLog(node, at.referendum); err != nil && !errors.Is(err, disklog.ErrDamaged) {
				break
			}
			continue
		}
		if _, unsealed := node.Log(at.referendum); unsealed != nil {
			continue
		}
		if _, others, err := readLog(node, at.referendum); !errors.Is(err, disklog.ErrDamaged) && !reflect.DeepEqual(others, entries) {
			return nil, nil, errors.Join(errors.New("two replicas serve different logs"), err)
		}
	}
	return log, entries, err
}

func readLog(source public.Source, referendum int) (*record.SealedLog, []record.Entry, error) {
	log, err := source.Log(referendum)
	if err != nil {
		return nil, nil, err
	}
	var entries []record.Entry
	for size := int(log.Seal().Size); len(entries) < size; {
		width := min(record.TileWidth, size-len(entries))
		tile, err := log.Tile(tlog.Tile{H: record.TileHeight, L: record.EntryLevel, N: int64(len(entries) / record.TileWidth), W: width})
		if err != nil {
			return nil, nil, err
		}
		encoded, err := record.SplitEntries(tile, width)
		if err != nil {
			return nil, nil, err
		}
		for _, b := range encoded {
			entry, err := record.ParseEntry(b)
			if err != nil {
				return nil, nil, err
			}
			entries = append(entries, entry)
		}
	}
	return log, entries, nil
}

// recountBatch checks a batch by its transcript, and returns its size.
func (s *Simulation) recountBatch(at place, run shuffle.RunID, checked map[shuffle.RunID]shuffle.Result) int {
	s.checkOutcome(run, record.Issued)
	result, known := checked[run]
	var err error
	// A replica's copy may have a flipped bit that nothing has read yet.
	for _, node := range s.Running(at.office) {
		if !known {
			result, err = s.checkTranscript(node, at.office, run)
			known = err == nil
		}
	}
	if err != nil {
		s.violate(ErrWrongTotal, "a transcript of %+v: %v", at, err)
	}
	checked[run] = result
	lane := slices.Index(result.Lanes, at.referendum)
	if lane < 0 {
		s.violate(ErrWrongTotal, "a batch of %+v is not in its transcript", at)
		return 0
	}
	for _, member := range result.Voters[lane] {
		s.checkToken(entitlement{at, member}, run)
	}
	return len(result.Voters[lane])
}

// checkMembers makes sure that no honest voter has spent an entitlement on a ballot
// that does not count, whether or not it stayed for its receipt.
func (s *Simulation) checkMembers(at place, counted map[sig.PublicKey]record.Ballot) {
	voted := map[int]bool{}
	for _, credential := range s.Colluders {
		if place, onRoll := s.Federation.Rolls[at.office].Index(credential); onRoll {
			voted[place] = true
		}
	}
	for _, v := range s.everyone() {
		if v.Office == at.office && (v.Offence != 0 || slices.ContainsFunc(v.Cast, func(b record.Ballot) bool { return counts(b, counted) })) {
			voted[v.Place] = true
		}
	}
	for e := range s.promises.tokens {
		if e.place == at && !voted[e.voter] {
			s.violate(ErrBallotLost, "%+v is spent", e)
		}
	}
}

// counts reports whether a ballot is in the log, under any run. Of a lodged one only the token is known.
func counts(b record.Ballot, counted map[sig.PublicKey]record.Ballot) bool {
	logged, found := counted[b.Token]
	return found && (b.Encrypted == "" || b.Encrypted == logged.Encrypted)
}

// checkNotServed relies on a log's requests coming after its batches.
func (s *Simulation) checkNotServed(at place, credential sig.PublicKey) {
	voter, _ := s.Federation.Rolls[at.office].Index(credential)
	if _, issued := s.promises.tokens[entitlement{at, voter}]; issued {
		s.violate(ErrWrongTotal, "%+v counts voter %d, who has a token, as not served", at, voter)
	}
}

func (s *Simulation) checkVerdicts(office int) {
	verdicts, _ := s.Running(office)[0].Verdicts() // none, if it is not ready
	for _, verdict := range verdicts {
		for _, cheat := range verdict.Cheats {
			if !slices.ContainsFunc(s.Voters, func(v *Voter) bool { return v.Offence != 0 && v.Credential.Public() == cheat.Credential }) {
				s.violate(ErrFalseBlame, "for offence %v", cheat.Offence)
			}
		}
	}
}

func readTranscript(source public.Source, run shuffle.RunID) ([]byte, error) {
	read, err := source.Transcript(run)
	if err != nil {
		return nil, err
	}
	return read()
}

func (s *Simulation) checkTranscript(source public.Source, office int, run shuffle.RunID) (shuffle.Result, error) {
	encoded, err := readTranscript(source, run)
	if err != nil {
		return shuffle.Result{}, err
	}
	return shuffle.CheckTranscript(s.Manifest, office, s.Federation.Rolls[office], encoded)
}

// checkResult holds a voter's final answer against the sealed log.
func (s *Simulation) checkResult(v *Voter, result voter.Result, log *record.SealedLog, counted map[sig.PublicKey]record.Ballot) {
	at := place{v.Office, result.Referendum}
	if result.State == voter.Held {
		return // checkPool has seen to it
	}
	if result.State == voter.Saved {
		ballot := result.Receipt.Cast.Ballot
		if lodged := result.Receipt.Lodged; lodged != nil {
			ballot = counted[lodged.Secret.Token()]
		}
		proof, found := log.Prove(ballot.Run, ballot.Token)
		if !found || proof.Ballot != ballot || proof.Check(s.promises.seals[at].Seal) != nil {
			s.violate(ErrBallotLost, "that of voter %d", v.Number)
		}
		if choice := s.Choice(ballot); choice != result.Choice && (result.Choice != voter.NoAnswer || choice != record.NoAnswer(s.Manifest, at.referendum)) {
			s.violate(ErrFalseAnswer, "voter %d is told of another choice than the one that counts", v.Number)
		}
		return
	}
	if result.State == voter.NotKnown {
		s.violate(ErrFalseAnswer, "voter %d's last answer is that its ballot may count: %v", v.Number, result.Err)
	}
	for _, ballot := range v.Cast {
		if counts(ballot, counted) {
			s.violate(ErrFalseAnswer, "voter %d's ballot counts, and is %v: %v", v.Number, result.State, result.Err)
		}
	}
	refusal, _ := errors.AsType[protocol.Refusal](result.Err)
	if errors.Is(result.Err, voter.ErrHeldElsewhere) {
		return // which promises no token
	}
	if _, issued := s.promises.tokens[entitlement{at, v.Place}]; refusal.Code == protocol.Served && !issued &&
		slices.Contains(refusal.Referenda, result.Referendum) {
		s.violate(ErrFalseAnswer, "voter %d has no token, and was refused as served", v.Number)
	}
}
