package setup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
)

func TestOfficialNumbersAreReadUnderAnySpellingAndNameOneTown(t *testing.T) {
	read := func(second string) (setup.Tree, error) {
		path := filepath.Join(t.TempDir(), "tree.csv")
		must.Do(os.WriteFile(path, []byte("id,parent,name,Official number\nZH,,Canton,1\nN,ZH,North,\nS,ZH,South,\nA,N,Town A,261\nB,S,Town B,"+second+"\n"), 0o600))
		return setup.ReadTree(path)
	}
	if tree := must.Get(read("1")); tree["A"].Number != "261" {
		t.Errorf("the town's number is %q", tree["A"].Number)
	}
	if _, err := read("0261"); err == nil || !strings.Contains(err.Error(), "so has A on line 5") {
		t.Errorf("two towns with one number: %v", err)
	}
}
