package audit

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"

	"referendum/api"
	"referendum/federation"
	"referendum/merkle"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// A municipal is the audit of one municipal office.
type municipal struct {
	auditor
	*checker
	width int // jobs at once

	commitments []byte // to the towns of a shared box's keys, once they have been read
}

// A checker makes the checks for which one stretch of a town's log is enough. It is safe for concurrent use.
type checker struct {
	manifest *federation.Manifest
	office   int
	roll     *federation.Roll
	// transcript returns that of a batch, with the hash that the batch names.
	transcript func(*record.Batch) ([]byte, error)

	// runs remembers the transcripts that serve more than one referendum, so
	// that each is read and checked once. It maps their hashes to *checkedRun.
	runs sync.Map
	// logged has a loggedRun for each batch that passed.
	logged sync.Map
}

type loggedRun struct {
	referendum int
	run        shuffle.RunID
}

// A checkedRun is what a transcript proves.
type checkedRun struct {
	id          shuffle.RunID
	keySet      sig.Digest
	members     map[int][]int       // places on the roll, by referendum
	polynomials map[int]merkle.Hash // hashes, by referendum
}

func (a auditor) visitMunicipal(ctx context.Context, office, width int) {
	seals := a.soundSeals(office, a.checkCounted)
	_, running := a.source.(replicated) // in an archive, one missing file says nothing of the next
	if len(seals) == 0 && running {
		return
	}
	sealed := len(seals) > 0
	judge := func(err error) {
		if err != nil && (sealed || !api.Absent(err)) {
			a.fail(place{office, noReferendum}, err)
		}
	}
	roll, err := read(ctx, a.walker, office, api.Reader.Roll)
	if judge(err); err == nil {
		(&municipal{auditor: a, checker: a.newChecker(ctx, office, roll), width: width}).checkLogs(ctx, seals)
	}
	if err == nil || !running {
		judge(a.checkBlame(ctx, office, width))
	}
}

// newChecker returns one that reads its transcripts from the source.
func (w *walker) newChecker(ctx context.Context, office int, roll *federation.Roll) *checker {
	return &checker{manifest: w.manifest, office: office, roll: roll, transcript: func(batch *record.Batch) ([]byte, error) {
		return read(ctx, w, office, func(r api.Reader) ([]byte, error) { return r.Transcript(batch) })
	}}
}

func (o *municipal) checkLogs(ctx context.Context, seals []*record.SignedSeal) {
	for _, seal := range seals {
		err := o.checkLog(ctx, seal)
		if err == nil {
			err = o.checkSigned(ctx, seal, func(run shuffle.RunID) bool {
				_, found := o.logged.Load(loggedRun{seal.Referendum, run})
				return found
			})
		}
		o.settle(seal, err)
	}
}

// A checkedGroup has been checked up to any fault, but for its signatures. Among the claims of a
// sig.Batch, its members' come just before ballotsFrom, and any of its ballots' from there to end.
type checkedGroup struct {
	*group
	run              *checkedRun
	ballotsFrom, end int
	fault            error
}

var (
	errForged = errors.New("the ballot's signature is false")
	errTwice  = errors.New("the token is counted twice")
)

// checkGroups returns the batches before the first fault, and that fault. All
// their signatures are verified in one go, since a longer equation is cheaper.
func (o *checker) checkGroups(referendum int, groups []*group) (batches []Batch, _ error) {
	var signatures sig.Batch
	var checked []checkedGroup
	for _, g := range groups {
		c, err := o.checkGroup(referendum, g, &signatures)
		c.end, c.fault = signatures.Len(), err
		if checked = append(checked, c); err != nil {
			break
		}
	}
	bad := signatures.Verify()
	for _, c := range checked {
		switch {
		case bad != nil && bad[0] < c.ballotsFrom:
			return batches, c.at(0, invalid("the transcript of run %v holds a false signature", c.run.id))
		case bad != nil && bad[0] < c.end:
			return batches, c.at(1+bad[0]-c.ballotsFrom, invalidError{errForged})
		case c.fault != nil:
			return batches, c.fault
		case len(c.run.polynomials) > 1:
			o.runs.Store(c.batch.Transcript, c.run) // only now, with its signatures known to be true
		}
		o.logged.Store(loggedRun{referendum, c.batch.Run}, nil)
		batches = append(batches, Batch{
			Office: o.office, Referendum: referendum, Run: c.batch.Run, Entry: c.entry, Members: c.run.members[referendum], Roll: o.roll, Ballots: c.ballots,
			keySet: c.run.keySet,
		})
	}
	return batches, nil
}

// checkGroup checks all that a batch and its ballots can show by themselves. It
// leaves the signatures to the caller.
func (o *checker) checkGroup(referendum int, g *group, signatures *sig.Batch) (checkedGroup, error) {
	run, err := o.checkTranscript(g.batch, signatures)
	c := checkedGroup{group: g, run: run, ballotsFrom: signatures.Len()}
	switch {
	case err != nil:
		return c, g.at(0, err)
	case run.id != g.batch.Run || run.polynomials[referendum] != hashPolynomial(g.batch.Polynomial):
		return c, g.at(0, invalid("the batch's tokens are not those that its transcript gives"))
	}
	return c, o.checkBallots(referendum, g, signatures)
}

// checkTranscript redoes the run of a batch. That shows its members to be on
// the roll and no fewer than the floor. It leaves their signatures to the caller.
func (o *checker) checkTranscript(batch *record.Batch, signatures *sig.Batch) (*checkedRun, error) {
	if run, known := o.runs.Load(batch.Transcript); known {
		return run.(*checkedRun), nil
	}
	encoded, err := o.transcript(batch)
	if err != nil {
		return nil, err
	}
	issue, err := shuffle.CheckTranscriptWith(signatures, o.manifest, o.office, o.roll, encoded)
	if err != nil {
		return nil, invalid("the transcript of run %v: %w", batch.Run, err)
	}
	run := &checkedRun{id: issue.Run, keySet: issue.KeySet, members: map[int][]int{}, polynomials: map[int]merkle.Hash{}}
	for lane, referendum := range issue.Lanes {
		run.members[referendum], run.polynomials[referendum] = issue.Voters[lane], hashPolynomial(issue.Polynomials[lane])
	}
	return run, nil
}

func hashPolynomial(p shuffle.Polynomial) merkle.Hash { return sha256.Sum256(p.Append(nil)) }

// checkBallots makes sure that each ballot has a token of its batch. They must
// ascend, so no token stands twice in it. It leaves proofs and signatures to the caller.
func (o *checker) checkBallots(referendum int, g *group, signatures *sig.Batch) error {
	for i := range g.ballots {
		ballot := &g.ballots[i]
		err := ballot.CheckForm(o.manifest, o.office)
		switch {
		case err != nil:
		case ballot.Referendum != referendum:
			err = errors.New("the ballot is of another referendum")
		case !g.batch.Polynomial.IsRoot(ballot.Tag(o.manifest, o.office)):
			err = errors.New("the ballot's token was never issued")
		case i > 0 && ballot.Token == g.ballots[i-1].Token:
			err = errTwice
		case i > 0 && record.CompareBallots(&g.ballots[i-1], ballot) > 0:
			err = errors.New("the ballot is out of order")
		case ballot.Encrypted == "" && ballot.CheckSignature(o.manifest, signatures) != nil:
			err = errForged
		}
		if err != nil {
			return g.at(1+i, invalidError{err})
		}
	}
	return nil
}
