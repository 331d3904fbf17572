package federation_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"referendum/federation"
)

// The example of docs/manifest.md.
const (
	exampleCode = "M0001-0123-4567-89AB-CDEF-GHJK-NXC5"
	exampleKey  = "f8d1ed78c03acd44a7c9837885da6838dbc5bb494e554030e17301300c23bff1"
)

func TestCredentialMatchesTheDocumentedExample(t *testing.T) {
	c, err := federation.NewCredential("M-0001", bytes.NewReader([]byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19}))
	key := c.Key()
	if public := key.Public(); err != nil || c.Code() != exampleCode || hex.EncodeToString(public[:]) != exampleKey {
		t.Errorf("got %s, %x, %v", c.Code(), public, err)
	}
}

func TestCodesForgiveHowTheyAreTyped(t *testing.T) {
	for _, typed := range []string{
		strings.ToLower(exampleCode),
		" " + strings.ReplaceAll(exampleCode, "-", "  ") + "\r\n",
		strings.ReplaceAll(exampleCode, "-", ""),
		strings.ReplaceAll(exampleCode, "-", "\u2013\u200b"),
		strings.Replace(exampleCode, "-01", "-Ol", 1),
		exampleCode + ". ",
		strings.ReplaceAll(exampleCode, "-", ". "),
		"“" + exampleCode + "”。",
	} {
		if c, err := federation.ParseCredential(typed); err != nil || c.Code() != exampleCode {
			t.Errorf("%q: %v", typed, err)
		}
	}
}

func TestTypingErrorsAreCaught(t *testing.T) {
	code := strings.ReplaceAll(exampleCode, "-", "")
	slips := []string{"", code + code, strings.Repeat("é", 300)}
	for i := range len(code) {
		slips = append(slips, code[:i]+code[i+1:], code[:i]+code[i:i+1]+code[i:])
		if i > 0 {
			slips = append(slips, code[:i-1]+code[i:i+1]+code[i-1:i]+code[i+1:])
		}
		for _, c := range "0123456789ABCDEFGHJKMNPQRSTUVWXYZ?é" {
			slips = append(slips, code[:i]+string(c)+code[i+1:])
		}
	}
	for _, slip := range slips {
		if _, err := federation.ParseCredential(slip); slip != code && !errors.Is(err, federation.ErrMistyped) {
			t.Errorf("%q: %v", slip, err)
		}
	}
}

func TestACodeNamesItsOffice(t *testing.T) {
	f := uneven()
	if office, err := f.Manifest.OfficeOf(f.Credentials[3][0]); office != 3 || err != nil {
		t.Errorf("got %d, %v", office, err)
	}
	for _, id := range []string{"ELSEWHERE", "TOP"} {
		c, _ := federation.NewCredential(id, bytes.NewReader(make([]byte, 32)))
		if _, err := f.Manifest.OfficeOf(c); !errors.Is(err, federation.ErrForeignCredential) {
			t.Errorf("%s: %v", id, err)
		}
	}
}

func FuzzParseCredential(f *testing.F) {
	f.Add(exampleCode)
	f.Add("m1 ööööööööööööö")
	f.Fuzz(func(t *testing.T, typed string) {
		c, err := federation.ParseCredential(typed)
		if err != nil {
			return
		}
		if again, err := federation.ParseCredential(c.Code()); err != nil || again != c {
			t.Errorf("%q does not read back: %v", c.Code(), err)
		}
	})
}

func TestAnOfficesIDIsReadThroughLookalikesAndWideLetters(t *testing.T) {
	widen := func(c rune) rune { return c - '!' + '！' }
	for office, typed := range map[string]string{"M0001": "MOOOl", "NORTH10": "n0rthIO", "ISLE": "1S1E", "O0": "0O"} {
		want, _ := federation.NewCredential(office, strings.NewReader(strings.Repeat("referendum", 2)))
		code := typed + want.Code()[len(office):]
		for _, code := range []string{code, strings.Map(widen, code)} {
			if got, err := federation.ParseCredential(code); err != nil || got != want {
				t.Errorf("%s gave %s, %v", code, got.Code(), err)
			}
		}
	}
}
