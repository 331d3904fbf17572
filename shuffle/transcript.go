package shuffle

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A transcript proves that a run's polynomials are those of its members, each of
// whom signed. It takes one signature a member and no key agreement to check. It
// holds no vector and no deposit.

// purposeMixed labels a relay's word on whose deposits it opened, for which sums.
// An office that calls a voter missing can work out that voter's tag. Without this
// word it could then make the voter a member after all, and so know whose a token is.
const purposeMixed sig.Purpose = "mixed"

func mixedBody(run RunID, members Positions, sums sig.Digest) []byte {
	return append(members.Append(run[:]), sums[:]...)
}

func (t *table) hashSums(sums []byte) sig.Digest { return sig.Hash(t.run, "sums", sums) }

// opened is the sum of the slips in each issued lane, and the relay's signature of its hash.
type opened struct {
	sums      []byte
	signature sig.Signature
}

func (t *table) readOpened(r *wire.Reader) opened {
	o := opened{sums: r.Take(VectorSize(t.manifest, t.issued()))}
	r.Fill(o.signature[:])
	return o
}

// A Result is what a run issues.
type Result struct {
	Run     RunID
	Members Positions
	// KeySet is the hash of the keys that the roster named. The caller must compare it
	// with the office's. It is zero under a manifest of version 3 or earlier.
	KeySet sig.Digest
	// Lanes are the referenda that have a floor of members, ascending. The next two
	// fields are in that order.
	Lanes       []int
	Polynomials []Polynomial
	Voters      [][]int // the indexes on the roll of those who get a token

	// Requests are what the members signed, by ascending position.
	Requests []federation.Request

	checksums   []wholes // of each lane
	relay       int
	checksumsV2 sig.Digest
}

// ReadEnvelopes reads one envelope for each token, lane by lane.
func (r *Result) ReadEnvelopes(m *federation.Manifest, in *wire.Reader) [][]Envelope {
	envelopes := make([][]Envelope, len(r.Lanes))
	for i, referendum := range r.Lanes {
		size := EnvelopeSize(m, referendum)
		envelopes[i] = slices.Collect(slices.Chunk(in.Take(size*len(r.Voters[i])), size))
	}
	return envelopes
}

// Holds reports whether the envelopes that ReadEnvelopes read are just those that the
// members committed to. A relay that swapped all but one could else single out a ballot.
func (r *Result) Holds(m *federation.Manifest, envelopes [][]Envelope) bool {
	return slices.EqualFunc(r.checksums, envelopes, func(checksum wholes, lane []Envelope) bool {
		return slices.Equal(checksum, sumChecksums(m, lane))
	})
}

func (t *table) transcript(o opened) []byte {
	b := make([]byte, 0, 512+len(o.sums)+t.Size*(136+32*t.Lanes.Len()))
	b = t.appendParts(t.append(wire.AppendU8(b, version)), func(b []byte, p *part) []byte { return append(b, p.said[:]...) })
	return append(append(b, o.sums...), o.signature[:]...)
}

// CheckTranscript recomputes a run's result, and checks that enough distinct
// voters on the office's roll signed it. Whether they still had their entitlements
// is the caller's to know.
func CheckTranscript(m *federation.Manifest, office int, roll *federation.Roll, encoded []byte) (Result, error) {
	var batch sig.Batch
	result, err := CheckTranscriptWith(&batch, m, office, roll, encoded)
	if err != nil {
		return Result{}, err
	}
	if bad := batch.Verify(); bad != nil {
		return Result{}, invalid("%d of the transcript's signatures are false", len(bad))
	}
	return result, nil
}

// CheckTranscriptWith is CheckTranscript, but leaves one claim for each member in
// a batch. The result stands only if they are all true. After an error it has left none.
func CheckTranscriptWith(batch *sig.Batch, m *federation.Manifest, office int, roll *federation.Roll, encoded []byte) (Result, error) {
	r := wire.NewReader(encoded)
	switch v, err := readVersion(m, r); {
	case err != nil:
		return Result{}, fmt.Errorf("reading a transcript: %w", err)
	case v == 1:
		return checkTranscriptV1(batch, m, office, roll, r)
	case v == 2:
		return checkTranscriptV2(batch, m, office, roll, r)
	}
	t := &table{Header: readHeader(r), manifest: m, office: office}
	if err := r.Err(); err != nil {
		return Result{}, fmt.Errorf("reading a transcript: %w", err)
	}
	if err := t.check(m, office); err != nil {
		return Result{}, err
	}
	t.run = runID(m, office, t.Term, t.append(nil))
	t.readParts(r, func(_ int, p *part) { r.Fill(p.said[:]) })
	opened := t.readOpened(r)
	if err := r.Done(); err != nil {
		return Result{}, fmt.Errorf("reading a transcript: %w", err)
	}
	if err := t.checkCrowd(); err != nil {
		return Result{}, err
	}
	if err := t.checkSigned(opened); err != nil {
		return Result{}, err
	}
	result, err := t.result(roll, opened.sums)
	if err == nil {
		addRequests(batch, m, office, result.Requests)
	}
	return result, err
}

// checkSigned returns an error unless the run's relay has signed for these members and sums.
func (t *table) checkSigned(o opened) error {
	body := mixedBody(t.run, t.members, t.hashSums(o.sums))
	return RelaySignature{t.Key.By.Relay, o.signature}.Check(t.manifest, t.office, purposeMixed, body, nil)
}

// result solves the sums of the issued lanes, and finds the members on the roll.
func (t *table) result(roll *federation.Roll, encoded []byte) (Result, error) {
	m, issued := t.manifest, t.issued()
	result := Result{Run: t.run, Members: t.members, KeySet: t.KeySet, Requests: t.requests()}
	sums := slices.Collect(slices.Chunk(readWholes(encoded), slipLength(m)))
	for i, lane := range slices.Collect(issued.All()) {
		p, err := t.solve(lane, slip(sums[i]))
		if err != nil {
			return Result{}, err
		}
		result.Polynomials, result.checksums = append(result.Polynomials, p), append(result.checksums, slip(sums[i]).checksum())
	}
	if err := result.enrol(m, t.office, roll, issued); err != nil {
		return Result{}, err
	}
	return result, nil
}

// enrol fills in the issued lanes and their voters, from the requests.
func (r *Result) enrol(m *federation.Manifest, office int, roll *federation.Roll, issued federation.Lanes) error {
	credentials := make([]sig.PublicKey, len(r.Requests))
	for i := range r.Requests {
		credentials[i] = r.Requests[i].Credential
	}
	indexes, err := enrolled(roll, credentials)
	if err != nil {
		return err
	}
	r.Lanes = m.Offices[office].ReferendaOf(issued)
	for lane := range issued.All() {
		var voters []int
		for i := range r.Requests {
			if r.Requests[i].Lanes.Has(lane) {
				voters = append(voters, indexes[i])
			}
		}
		r.Voters = append(r.Voters, voters)
	}
	return nil
}

// enrolled returns the indexes on the roll of a run's members.
func enrolled(roll *federation.Roll, credentials []sig.PublicKey) ([]int, error) {
	indexes := make([]int, 0, len(credentials))
	for i, credential := range credentials {
		index, ok := roll.Index(credential)
		if !ok || slices.Contains(indexes, index) {
			return nil, invalid("member %d is not on the roll, or is a member twice", i)
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}
