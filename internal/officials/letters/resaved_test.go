package letters

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/officials/residents"
)

func TestFilesThatWereSavedAgainMeanTheSameOrAreRefused(t *testing.T) {
	for _, c := range []struct {
		file    string
		changes []string
		want    string
	}{
		{residents.LettersName, []string{",", ";", "\r\n", "\r"}, "<nil>"},
		{residents.PollbookName, []string{",", "\t", "\ufeff", ""}, "<nil>"},
		{residents.LettersName, []string{",0815", ",815"}, "line 2: this is not the line"},
		{residents.LettersName, []string{"1 Quay", "2 Quay", "2 Quay", "1 Quay"}, "line 2: this is not the line"},
		{residents.PollbookName, []string{"007,<b>Anna</b>", "008,Li Wei", "008,Li Wei", "007,<b>Anna</b>"}, "line 2: the id \"008\", its name and its key"},
		{residents.PollbookName, []string{"\n008,", "\n8,"}, "line 3: the id \"8\", its name and its key"},
	} {
		dir, roll := draw(t)
		path := filepath.Join(dir, c.file)
		must.Do(os.WriteFile(path, []byte(strings.NewReplacer(c.changes...).Replace(string(must.Get(os.ReadFile(path))))), 0o600))
		if _, err := read(Codes{dir, roll, address}); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s with %q: got %v, want %q", c.file, c.changes, err, c.want)
		}
	}
}

func TestWhatImportWroteIsAlwaysRead(t *testing.T) {
	const list = "id,name,office,street\n2000, \ufeffLuca Neri,M0,\"Via Roma, 12\nScala B, int. 3, 86170, Isernia\"\n"
	dir := filepath.Join(t.TempDir(), "voters")
	must.Get(residents.Import(t.Context(), residents.List{Reader: strings.NewReader(list), Office: "M0"}, 1, dir))
	roll := must.Get(federation.ParseRoll(must.Get(os.ReadFile(filepath.Join(dir, residents.RollName)))))
	if _, err := read(Codes{dir, roll, []string{"street"}}); err != nil {
		t.Error(err)
	}
}
