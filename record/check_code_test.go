package record_test

import (
	"errors"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/record"
)

func TestACheckCodeForgivesItsSpellingAndNoWrongSymbol(t *testing.T) {
	code := record.CheckCode{0, 0x42, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 255}
	text := code.Text()
	if !strings.HasPrefix(text, "0110-") || len(text) != 7*5-1 {
		t.Fatalf("it is written %s", text)
	}
	for _, typed := range []string{text, strings.ToLower(text), strings.NewReplacer("-", " ", "0", "o", "1", "l").Replace(text)} {
		if got, err := record.ParseCheckCode(typed); got != code || err != nil {
			t.Errorf("%q gives %x, %v", typed, got, err)
		}
	}
	wrong := []string{"", text[:len(text)-1], text + "0"}
	for i := range text {
		for _, symbol := range federation.CodeAlphabet + "U=" {
			if symbol != rune(text[i]) {
				wrong = append(wrong, text[:i]+string(symbol)+text[i+1:])
			}
		}
	}
	for _, typed := range wrong {
		if _, err := record.ParseCheckCode(typed); !errors.Is(err, record.ErrMistypedCheckCode) {
			t.Errorf("%q gives %v", typed, err)
		}
	}
}

func FuzzParseCheckCode(f *testing.F) {
	f.Add(record.CheckCode{7}.Text())
	f.Fuzz(func(t *testing.T, typed string) {
		if code, err := record.ParseCheckCode(typed); err == nil && federation.ReadSymbols(code.Text()) != federation.ReadSymbols(typed) {
			t.Errorf("%q is read as %s", typed, code.Text())
		}
	})
}
