package public

import (
	"errors"
	"fmt"

	"referendum/federation"
	"referendum/internal/wire"
	"referendum/record"
	"referendum/sig"
)

// version is the first byte of every list.
const version = 1

// purposeList labels a replica's signature of a list that no seal covers.
const purposeList sig.Purpose = "published list"

// What a slot holds. The values are part of the format.
const (
	slotEmpty  = 0
	slotSealed = 1
	slotFailed = 2
)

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
	return read(r, name, federation.MaxStatementBytes, func(body []byte) ([]T, error) {
		signed, err := parseStatement(body)
		if err != nil {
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
}

func parseStatement(body []byte) (federation.Statement, error) {
	r := wire.NewReader(body)
	return federation.ReadStatement(r), r.Done()
}

func appendStatement(b []byte, s federation.Statement) []byte { return s.Append(b) }

func appendVerdict(b []byte, o record.Outcome) []byte { return wire.AppendBytes(b, o.Encode()) }

func readVerdict(r *wire.Reader) record.Outcome {
	verdict, err := record.ParseOutcome(r.Bytes(r.Len()))
	if err != nil || verdict.Kind != record.Verdict {
		r.Fail("an item is not a verdict")
	}
	return verdict
}

func encodeFillings(fillings []record.Filling) []byte {
	return wire.AppendList([]byte{version}, fillings, func(b []byte, f record.Filling) []byte {
		switch {
		case f.Seal != nil:
			return f.Seal.Statement.Append(append(b, slotSealed))
		case f.Declaration != nil:
			return wire.AppendBytes(append(b, slotFailed), f.Declaration.Encode())
		}
		return append(b, slotEmpty)
	})
}

// openFillings checks that each filling is signed, and is in its own slot.
func (r Reader) openFillings(referendum int, body []byte) ([]record.Filling, error) {
	children := r.Manifest.Offices[r.Office].Children
	next := 0
	fillings, err := parseList(body, len(children), func(from *wire.Reader) record.Filling {
		child := children[next]
		next++
		f, err := r.readFilling(from, child, referendum)
		if err != nil {
			from.Fail("the slot of %s: %v", r.Manifest.Offices[child].ID, err)
		}
		return f
	})
	if err == nil && len(fillings) != len(children) {
		err = fmt.Errorf("%d slots for %d children", len(fillings), len(children))
	}
	return fillings, err
}

func (r Reader) readFilling(from *wire.Reader, child, referendum int) (f record.Filling, err error) {
	switch kind := from.U8(); kind {
	case slotEmpty:
	case slotSealed:
		f.Seal, err = r.openSeal(federation.ReadStatement(from), child, referendum)
	case slotFailed:
		f.Declaration, err = record.OpenDeclaration(r.Manifest, from.Bytes(record.MaxDeclarationSize))
		if err == nil && (f.Declaration.Office != child || f.Declaration.Referendum != referendum) {
			err = errors.New("the declaration is about another office or referendum")
		}
	default:
		err = fmt.Errorf("unknown kind %d", kind)
	}
	return f, err
}
