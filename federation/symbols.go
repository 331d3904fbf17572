package federation

import "strings"

// CodeAlphabet has the symbols of every code that a voter types.
const CodeAlphabet = codeAlphabet

// ReadSymbols returns the symbols that a person meant by what she typed. It drops spaces and punctuation, ignores
// case, and takes O for 0, and I and L for 1. Any other character stays, for the caller to refuse.
func ReadSymbols(typed string) string {
	return strings.Map(readLookalike, FoldID(strings.Map(plainSymbol, typed)))
}
