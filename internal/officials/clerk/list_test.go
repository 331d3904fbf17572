package clerk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/merkle"
	"referendum/record"
)

func TestAListNamesOnlyThoseWhoAreMeant(t *testing.T) {
	write := func(text string) string {
		path := filepath.Join(t.TempDir(), "table.csv")
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	book := write(strings.ReplaceAll("id,name,key\n007,Ann,K\n7,Bo,K\nabc,Cy,K\n", "K", strings.Repeat("07", 32)))
	for text, want := range map[string]string{
		"On paper\nid\n007\nabc\n":          `[007, "Ann" abc, "Cy"] [Passed over: line 1 of`,
		"abc\nid\n007\n":                    "line 1: resident abc",
		"id\n7\n":                           `what a spreadsheet leaves of "007"`,
		"id,name\n7,Ann\n":                  `is that of "Bo"`,
		"id,name\nabc,\"Holm, CY\"\n":       `is that of "Cy"`,
		"id,name\nabc,CY\n":                 `[abc, "Cy"] [] <nil>`,
		"id,name\nabc,Di\n007,Ed\n":         `line 3: the id "007"`,
		"id,name\n7,Bo\n":                   `[7, "Bo"] [] <nil>`,
		"id\nabc\nabc\n":                    "also on line 2",
		"id,note\nabc,\"x\n007, y\"\n":      `joins the line of resident "007"`,
		"id,note\nabc,\"x\n12, High St\"\n": `[abc, "Cy"] [] <nil>`,
	} {
		list := must.Get(ReadList(write(text)))
		rows, notes, err := list.Rows(must.Get(ReadPollBook(book, list.IDs()...)))
		if got := fmt.Sprint(rows, notes, err); !strings.Contains(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}

func FuzzOpenSent(f *testing.F) {
	f.Add(fmt.Sprintf(sentHeader+sentLine+"tel", Sending, "00", 3, "secret"))
	f.Add("referendum sent ord")
	f.Add("id,name,key\n")
	f.Fuzz(func(t *testing.T, text string) {
		path := filepath.Join(t.TempDir(), "sent")
		must.Do(os.WriteFile(path, []byte(text), 0o600))
		if sent, err := OpenSent(t.Context(), path, func() {}); err == nil {
			must.Do(sent.Close())
		}
		if kept := text[:strings.LastIndexByte(text, '\n')+1]; !strings.HasPrefix(string(must.Get(os.ReadFile(path))), kept) {
			t.Errorf("whole lines of %q are gone", text)
		}
	})
}

func TestAMachinesCloneIsAnotherSender(t *testing.T) {
	f, path := federationtest.New(federationtest.Flat(30, 30)), filepath.Join(t.TempDir(), "sent")
	senders := map[merkle.Hash]bool{}
	for range 2 { // each finds the same record, at the same place
		sent := must.Get(OpenSent(t.Context(), path, func() {}))
		standing := Standing{Credential: f.Rolls[0].Key(0)}
		senders[must.Get(standing.Cancellation(f.Manifest, 0, Ground{Cause: record.Paper, Paper: 1}, sent)).Dispatch.Sender] = true
		must.Do(sent.Close())
	}
	if len(senders) != 2 {
		t.Error("the office would confirm the order to both")
	}
}
