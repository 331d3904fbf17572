package record

import (
	"bytes"
	"slices"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// What a holder says of a closing. The body of both statements is the closing's hash.
const (
	// PurposeRecord says that it is the one closing in the holder's log, for that office and referendum.
	PurposeRecord sig.Purpose = "recorded closing"
	// PurposeRecovery says that the holder's officials made the share from a backup.
	PurposeRecovery sig.Purpose = "recovered share"
)

const (
	// MaxOpeningSize bounds an encoded opening or warrant.
	MaxOpeningSize = MaxKeySetSize + 16<<10
	// MaxRecoverySize bounds what [Recover] makes.
	MaxRecoverySize = 8 << 10
)

// A Warrant is what allows a holder to help decrypt a sum. Each recorder records one
// closing and a warrant needs a majority of them, so only one closing ever gets one.
type Warrant struct {
	Keys    *KeySet
	Closing *Closing
	// Records are those of a majority of [federation.Manifest.Recorders]. If Recovered is set, there is
	// instead one holder's word, signed with the key of a replica from its backup.
	Records   []federation.Statement
	Recovered bool
}

// Append appends the warrant's encoding.
func (w *Warrant) Append(b []byte) []byte {
	return w.AppendTail(w.AppendHead(b))
}

// AppendHead appends the start of the encoding, which all of an office's warrants share. It holds the key set.
func (w *Warrant) AppendHead(b []byte) []byte { return append(append(b, version), w.Keys.Encode()...) }

// AppendTail appends the rest.
func (w *Warrant) AppendTail(b []byte) []byte {
	return wire.AppendList(wire.AppendBool(append(b, w.Closing.Encode()...), w.Recovered), w.Records, func(b []byte, s federation.Statement) []byte { return s.Append(b) })
}

// OpenWarrant verifies what [Warrant.Append] wrote. The memo may be nil.
func OpenWarrant(m *federation.Manifest, encoded []byte, memo *sig.Memo) (*Warrant, error) {
	r := wire.NewReader(encoded)
	w, err := readWarrant(m, r, memo)
	if err != nil {
		return nil, err
	}
	return w, r.Done()
}

func readWarrant(m *federation.Manifest, r *wire.Reader, memo *sig.Memo) (w *Warrant, err error) {
	r.Version(version)
	keys, closing := federation.ReadStatement(r), federation.ReadStatement(r)
	w = &Warrant{Recovered: r.Bool(), Records: wire.ReadList(r, federation.MaxKeepers, federation.ReadStatement)}
	if err := r.Err(); err != nil {
		return nil, err
	}
	if w.Closing, err = openClosing(m, closing, memo); err != nil {
		return nil, err
	}
	if w.Keys, err = openKeySet(m, closing.Office, keys, memo); err != nil {
		return nil, err
	}
	if w.Keys.Hash() != w.Closing.Keys {
		return nil, inconsistent("the closing names another key set")
	}
	return w, w.checkRecords(m, memo)
}

func (w *Warrant) checkRecords(m *federation.Manifest, memo *sig.Memo) error {
	purpose, check := PurposeRecord, m.CheckMajority
	if w.Recovered {
		purpose, check = PurposeRecovery, m.CheckSigned
	}
	office := w.Closing.Office
	holders, err := recorders(m, office, w.Closing.Hash(m), w.Records, func(s federation.Statement) error { return check(purpose, s, memo) })
	if err != nil {
		return err
	}
	if w.Recovered && (len(holders) != 1 || !m.HoldsFor(holders[0], office)) || !w.Recovered && !m.MostRecorders(office, holders) {
		return inconsistent("no majority of the holders has recorded the closing")
	}
	return nil
}

// recorders returns those of an office's recorders that have signed some records of one hash.
func recorders(m *federation.Manifest, office int, hash sig.Digest, records []federation.Statement, check func(federation.Statement) error) (holders []int, _ error) {
	for _, s := range records {
		if !m.RecordsFor(s.Office, office) || slices.Contains(holders, s.Office) || !bytes.Equal(s.Body, hash[:]) {
			return nil, inconsistent("a record is of something else, or no holder's, or there twice")
		}
		if err := check(s); err != nil {
			return nil, err
		}
		holders = append(holders, s.Office)
	}
	return holders, nil
}

// Share returns the holders' share of the closing's sum, made with one holder's secrets.
func (w *Warrant) Share(holder int, secrets federation.Secrets) (elgamal.Share, error) {
	m := w.Keys.manifest
	part, err := w.Keys.deal.secretPart(m, w.Keys.lane(w.Closing.Referendum), w.Keys.deal.seed(m, holder, secrets))
	if err != nil {
		return nil, err
	}
	return part.Share(w.Closing.Hash(m), w.Closing.Sum)
}

// Open adds the office's own share to the holders', and decrypts the sum.
func (w *Warrant) Open(holders elgamal.Share, office federation.Secrets) (*Opening, error) {
	m, c := w.Keys.manifest, w.Closing
	own, err := derive(m, c.Office, c.Referendum, elgamal.Office, office.Shared).Share(c.Hash(m), c.Sum)
	if err != nil {
		return nil, err
	}
	counts, err := w.Keys.Key(c.Referendum).Decrypt(c.Hash(m), c.Sum, c.Saved, own, holders)
	if err != nil {
		return nil, err
	}
	return &Opening{Warrant: *w, OfficeShare: own, HoldersShare: holders, Counts: counts}, nil
}

// An Opening proves that a closing's sum decrypts to some counts. It is published beside the seal.
type Opening struct {
	Warrant
	OfficeShare, HoldersShare elgamal.Share
	Counts                    []uint64 // of each option, and last of "no answer"
}

// Encode returns the opening as it is published.
func (o *Opening) Encode() []byte {
	b := append(append(o.Append(nil), o.OfficeShare...), o.HoldersShare...)
	for _, count := range o.Counts {
		b = wire.AppendU64(b, count)
	}
	return b
}

// OpenOpening verifies every signature and proof in what Encode made. It is left
// to check that the closing's sum is that of the log's ballots. The memo may be nil.
func OpenOpening(m *federation.Manifest, encoded []byte, memo *sig.Memo) (*Opening, error) {
	r := wire.NewReader(encoded)
	w, err := readWarrant(m, r, memo)
	if err != nil {
		return nil, err
	}
	c, choices := w.Closing, Choices(m, w.Closing.Referendum)
	o := &Opening{Warrant: *w, OfficeShare: r.Take(elgamal.ShareSize(choices)), HoldersShare: r.Take(elgamal.ShareSize(choices))}
	var total uint64
	for range choices {
		count := r.U64()
		o.Counts, total = append(o.Counts, count), total+min(count, c.Saved+1)
	}
	if err := r.Done(); err != nil {
		return nil, err
	}
	if err := w.Keys.Key(c.Referendum).CheckCounts(c.Hash(m), c.Sum, o.Counts, o.OfficeShare, o.HoldersShare); err != nil {
		return nil, err
	}
	if total != c.Saved {
		return nil, inconsistent("the counts are not those of the closing's %d ballots", c.Saved)
	}
	return o, nil
}

// Count returns the seal of the closing's log, given that seal without counts.
func (o *Opening) Count(uncounted *Seal) *Seal {
	seal, last := *uncounted, len(o.Counts)-1
	seal.Counts, seal.NoAnswer, seal.Closing = o.Counts[:last:last], o.Counts[last], o.Closing.Hash(o.Keys.manifest)
	return &seal
}

// CheckSeal verifies that a seal is of the closing's log, and has the opening's counts.
func (o *Opening) CheckSeal(seal *Seal) error {
	c, counted := o.Closing, o.Count(seal)
	switch {
	case seal.Closing != counted.Closing || seal.Office != c.Office || seal.Referendum != c.Referendum:
		return inconsistent("the seal names another closing")
	case seal.Size != c.Size || seal.Root != c.Root:
		return inconsistent("the closing is of another log than the seal")
	case !seal.Equal(counted.Tally):
		return inconsistent("the seal's counts are not what the sum decrypts to")
	}
	return nil
}

// Recover makes the holders' share from a backup of one replica's secrets, with no
// warrant but its officials' word. It returns that word, signed, and then the share.
func Recover(keys *KeySet, closing *Closing, backup federation.Secrets) ([]byte, error) {
	m := keys.manifest
	signer, err := holderOfBackup(m, closing.Office, backup)
	if err != nil {
		return nil, err
	}
	if keys.Hash() != closing.Keys || keys.Office() != closing.Office {
		return nil, inconsistent("the closing names another key set")
	}
	share, err := (&Warrant{Keys: keys, Closing: closing}).Share(signer.ID().Office, backup)
	if err != nil {
		return nil, err
	}
	hash := closing.Hash(m)
	return append(signer.Statement(PurposeRecovery, hash[:]).Append(nil), share...), nil
}
