package residents

import (
	"strings"
	"testing"
)

func TestAFileWithoutAHeaderIsQuotedWithoutItsSecrets(t *testing.T) {
	for file, want := range map[string]string{
		"referendum secret key v1 qUvLbSMxnNfGfVhbEJdPTzpYwhAkXcRiOaHmWeZtDyo=\n": `"referendum secret key … …"`,
		"17,Ann Lee,7KQ2-M9XD-4TPA\n": `"…,Ann Lee,…"`,
		"Nummer;Vorname;Name\n":       `"Nummer;Vorname;Name"`,
	} {
		table := newTable(List{})
		if err := table.openCSV(strings.NewReader(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
