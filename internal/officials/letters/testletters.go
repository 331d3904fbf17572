package letters

import (
	"bytes"
	_ "embed" // for the template
	"fmt"
	"html/template"
	"path/filepath"
	"slices"

	"referendum/federation"
	"referendum/internal/officials/residents"
)

// TestFile has an office's test letters.
const TestFile = "test-0001.html"

//go:embed testletter.html
var testTemplate string

// PrintTest adds the test letters to a directory, and counts them. There are none unless the vote has a test.
func (m Mailing) PrintTest(codes Codes, out string) (int, error) {
	test, found := m.manifest.Test()
	onRoll := codes.Roll.Label().TestCodes
	if !found || len(onRoll) == 0 || m.manifest.Offices[m.office].TestCodes == 0 {
		return 0, nil
	}
	drawn, err := residents.ReadTestCodes(codes.Dir)
	if err != nil {
		return 0, err
	}
	qr, err := drawQR(m.Page)
	if err != nil {
		return 0, err
	}
	drawn = drawn[:min(len(drawn), residents.TestLetters)]
	for i, key := range federation.PublicKeys(drawn) {
		if !slices.Contains(onRoll, key) {
			return 0, fmt.Errorf("code %d of %s is not on the roll that the manifest holds", i+1, residents.TestName)
		}
		answer := m.manifest.Referenda[test].Options[federation.TestAnswer(key)]
		m.Letters = append(m.Letters, &Letter{Code: drawn[i].Code(), TestAnswer: answer, qr: qr})
	}
	m.Referenda, m.template = m.Referenda[len(m.Referenda)-1:], template.Must(template.New("test").Parse(testTemplate))
	return len(m.Letters), m.write(new(bytes.Buffer), filepath.Join(out, TestFile))
}
