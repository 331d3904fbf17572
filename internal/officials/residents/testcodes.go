package residents

import (
	"crypto/rand"
	"fmt"
	"path/filepath"

	"referendum/federation"
	"referendum/internal/base/spreadsheet"
)

const (
	// TestName is the secret file with the id and the credential of each test code.
	TestName = "test.csv"
	// UsualTestCodes is enough for a test under a floor of up to 38.
	UsualTestCodes = 100
	// TestLetters is how many test codes, from the first on, are printed as letters for people.
	TestLetters = 5
)

// drawTestCodes keeps them out of the poll book, since they are nobody's.
func (im *importer) drawTestCodes(codes *spreadsheet.Writer) error {
	for i := range im.scan.list.TestCodes {
		credential, err := federation.NewTestCredential(im.office, rand.Reader)
		if err != nil {
			return err
		}
		key := credential.Key()
		im.testKeys = append(im.testKeys, key.Public())
		if err := codes.Write(fmt.Sprint("test-", i+1), credential.Code()); err != nil {
			return err
		}
	}
	return nil
}

// ReadTestCodes returns those that [Import] wrote into a directory. It refuses a resident's code among them.
func ReadTestCodes(dir string) (codes []federation.Credential, _ error) {
	path := filepath.Join(dir, TestName)
	for line, err := range Lines(path, CredentialColumn) {
		if err != nil {
			return nil, err
		}
		code, err := federation.ParseCredential(line.Cells[0])
		switch {
		case err != nil || !code.IsTest():
			return nil, fmt.Errorf("%s: line %d: the code is damaged, or no test code", path, line.Number)
		case len(codes) == federation.MaxTestCodes:
			return nil, fmt.Errorf("%s has more than %d codes", path, federation.MaxTestCodes)
		}
		codes = append(codes, code)
	}
	if len(codes) == 0 {
		return nil, fmt.Errorf("%s has no code", path)
	}
	return codes, nil
}
