package audit

import (
	"bytes"

	"referendum/api"
	"referendum/elgamal"
	"referendum/record"
)

// This file leads from a log's encrypted ballots to its seal's counts: each ballot
// holds one choice, they add up to the closing's sum, and that decrypts to the counts.
// Reading the opening has verified the last step, with the keys and the holders' records.

// checkProofs verifies the encrypted ballots of the stretch's batches in one go, and
// adds them up. It drops the batches from the first fault on.
func (c *checkedStretch) checkProofs(keys *record.KeySet, referendum int) error {
	var ballots []elgamal.Ballot
	var batches, entries []int // of each
	for n, batch := range c.batches {
		for i := range batch.Ballots {
			if encrypted := batch.Ballots[i].Encrypted; encrypted != "" {
				ballots, batches, entries = append(ballots, elgamal.Ballot(encrypted)), append(batches, n), append(entries, batch.Entry+1+i)
			}
		}
	}
	fault := func(i int, what string) error {
		c.batches = c.batches[:batches[i]]
		return api.EntryError{Index: entries[i], Err: invalid("%s", what)}
	}
	if ballots == nil {
		return nil
	}
	if keys == nil {
		return fault(0, "the log has a ballot, and the seal names no closing")
	}
	for n, batch := range c.batches {
		if batch.keySet != keys.Hash() {
			c.batches = c.batches[:n]
			return api.EntryError{Index: batch.Entry, Err: invalid("the run's roster names other keys than the closing")}
		}
	}
	sum, bad := keys.Key(referendum).Verify(ballots)
	if bad != nil {
		return fault(bad[0], "the ballot's proof is false")
	}
	c.sum = sum
	return nil
}

// addEncrypted counts an encrypted ballot. It names no run, so its token could stand
// in two batches.
func (c *recount) addEncrypted(ballot *record.Ballot) error {
	identity := ballot.Identity(c.manifest)
	if c.tokens.Has(identity) {
		return invalidError{errTwice}
	}
	c.tokens.Add(identity, len(c.runs)-1)
	return nil
}

func (c *recount) addSum(sum elgamal.Sum) (err error) {
	if sum != nil {
		c.sum, err = elgamal.Add(c.sum, sum)
	}
	return err
}

// checkSum makes sure that a closing's sum is that of the whole log.
func (c *recount) checkSum(closing *record.Closing) error {
	if !bytes.Equal(c.sum, closing.Sum) || closing.Saved != uint64(len(c.tokens)) {
		return invalid("the closing's sum is false: it is not that of the log's %d ballots", len(c.tokens))
	}
	return nil
}

// decrypt takes the opening's counts, if its sum is that of the whole log.
func (c *recount) decrypt() error {
	if c.opening == nil {
		return nil
	}
	if err := c.checkSum(c.opening.Closing); err != nil {
		return err
	}
	counted := c.opening.Count(c.seal)
	c.tally.Counts, c.tally.NoAnswer = counted.Counts, counted.NoAnswer
	return nil
}
