// Package manual has the checks of the documentation: that its links lead somewhere, and that its generated pages are current.
package manual

import (
	"flag"
	"os"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "write the manual's generated pages anew")

// Generated fails the test unless a page of the manual has a text. With the flag -update it writes the page instead.
func Generated(t *testing.T, path, text string) {
	t.Helper()
	text = "<!-- " + t.Name() + " writes this page from the code. Do not edit it. -->\n" + text
	if *update {
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if have, err := os.ReadFile(path); err != nil || string(have) != text {
		t.Errorf("%s is out of date (%v). In this package, run: go test -run %s -update", path, err, t.Name())
	}
}

var cell = strings.NewReplacer("|", `\|`, "\n", " ")

// Row returns one line of a Markdown table.
func Row(cells ...string) string {
	var row strings.Builder
	for _, text := range cells {
		row.WriteString("| " + cell.Replace(text) + " ")
	}
	return row.String() + "|\n"
}
