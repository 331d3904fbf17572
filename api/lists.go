package api

import (
	"errors"
	"slices"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// version is the first byte of every list.
const version = 1

// purposeList labels a replica's signature of a list that no seal covers.
const purposeList sig.Purpose = "published list"

// maxListItems bounds what a list's count can make a reader allocate.
const maxListItems = 1 << 19

func parseList[T any](body []byte, limit int, each func(*wire.Reader) T) ([]T, error) {
	r := wire.NewReader(body)
	r.Version(version)
	items := wire.ReadList(r, limit, each)
	return items, r.Done()
}

// signList has one replica vouch for a list, so that nobody who passes it on
// can drop an item. The name keeps it from standing in for another list.
func signList[T any](signer *federation.Signer, name string, items []T, each func([]byte, T) []byte) []byte {
	body := wire.AppendList(append(wire.AppendBytes(nil, []byte(name)), version), items, each)
	return signer.Statement(purposeList, body).Append(nil)
}

// readList reads what signList wrote.
func readList[T any](r Reader, name string, each func(*wire.Reader) T) ([]T, error) {
	items, _, err := readSignedList(r, name, each)
	return items, err
}

// readSignedList also returns the list as it was signed.
func readSignedList[T any](r Reader, name string, each func(*wire.Reader) T) (items []T, signed federation.Statement, err error) {
	items, err = read(r, name, federation.MaxStatementBytes, func(body []byte) (_ []T, err error) {
		if signed, err = parseStatement(body); err != nil {
			return nil, err
		}
		if err := r.Manifest.CheckSigned(purposeList, signed, r.Memo); err != nil {
			return nil, err
		}
		list := wire.NewReader(signed.Body)
		if signed.Office != r.Office || string(list.Bytes(len(name))) != name {
			return nil, errors.New("this is another list")
		}
		return parseList(list.Rest(), maxListItems, each)
	})
	return items, signed, err
}

func parseStatement(body []byte) (federation.Statement, error) {
	r := wire.NewReader(body)
	return federation.ReadStatement(r), r.Done()
}

// SignConflicts encodes what [Reader.Conflicts] reads.
func SignConflicts(signer *federation.Signer, referendum int, seals []federation.Statement) []byte {
	name := ReferendumName(signer.Manifest(), referendum, ConflictsName)
	return signList(signer, name, seals, func(b []byte, s federation.Statement) []byte { return s.Append(b) })
}

// SignSigned encodes what [Reader.Signed] reads.
func SignSigned(signer *federation.Signer, referendum int, statements []federation.Statement) []byte {
	name := ReferendumName(signer.Manifest(), referendum, SignedName)
	return signList(signer, name, statements, func(b []byte, s federation.Statement) []byte { return s.Append(b) })
}

// Signed returns what one replica holds with a majority's signatures: its seal and closing of the
// referendum, and the bodies of receipts. It checks none of them.
func (r Reader) Signed(referendum int) ([]federation.Statement, error) {
	return readList(r, ReferendumName(r.Manifest, referendum, SignedName), federation.ReadStatement)
}

// SignVerdicts encodes what [Reader.Verdicts] reads.
func SignVerdicts(signer *federation.Signer, verdicts []record.Outcome) []byte {
	return signList(signer, VerdictsName, verdicts, func(b []byte, o record.Outcome) []byte { return wire.AppendBytes(b, o.Encode()) })
}

func readVerdict(r *wire.Reader) record.Outcome {
	verdict, err := record.ParseOutcome(r.Bytes(r.Len()))
	if err != nil || verdict.Kind != record.Verdict {
		r.Fail("an item is not a verdict")
	}
	return verdict
}

// EncodeFillings encodes what [Reader.Fillings] reads.
func EncodeFillings(fillings []record.Filling) []byte {
	return wire.AppendList([]byte{version}, fillings, func(b []byte, f record.Filling) []byte { return f.Append(b) })
}

// openFillings checks that each filling is signed, and is in its own slot.
func (r Reader) openFillings(referendum int, body []byte) ([]record.Filling, error) {
	children := r.Manifest.Offices[r.Office].Children
	fillings, err := parseList(body, len(children), func(from *wire.Reader) record.Filling {
		f, err := record.OpenFilling(r.Manifest, from, r.Memo)
		if err != nil {
			from.Fail("%v", err)
		}
		return f
	})
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(fillings, children, func(f record.Filling, child int) bool {
		if f.Seal != nil {
			return f.Seal.Office == child && f.Seal.Referendum == referendum
		}
		return f.Empty() || f.Declaration.Office == child && f.Declaration.Referendum == referendum
	}) {
		return nil, errors.New("the slots are not the manifest's children, each once and in order")
	}
	return fillings, nil
}
