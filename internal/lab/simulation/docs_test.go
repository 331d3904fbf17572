package simulation_test

import (
	"cmp"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"referendum/internal/base/must"
)

func TestPromisesNameOnlyTestsThatExist(t *testing.T) {
	t.Parallel()
	module, exists := os.DirFS("../../.."), map[string]bool{}
	declared := regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	must.Do(fs.WalkDir(module, ".", func(name string, _ fs.DirEntry, err error) error {
		if name == "dist" || name == ".git" { // whose files come and go
			return fs.SkipDir
		}
		if strings.HasSuffix(name, "_test.go") {
			for _, test := range declared.FindAllSubmatch(must.Get(fs.ReadFile(module, name)), -1) {
				exists[path.Base(path.Dir(name))+"."+string(test[1])] = true
			}
		}
		return err
	}))
	named := regexp.MustCompile("`(\\w+\\.)?(Test\\w+)`").FindAllStringSubmatch(string(must.Get(fs.ReadFile(module, "docs/evidence.md"))), -1)
	for _, name := range named {
		if !exists[cmp.Or(name[1], "simulation.")+name[2]] {
			t.Errorf("docs/evidence.md names %s, which does not exist", name[0])
		}
	}
	if len(named) == 0 {
		t.Error("docs/evidence.md names no test")
	}
}
