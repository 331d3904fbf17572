package letters

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/base/self"
	"referendum/internal/officials/residents"
)

var benchResidents = flag.Int("residents", 50_000, "how many letters BenchmarkPrint writes")

// BenchmarkPrint reports the CPU time of a million letters. Deriving each code's key sets the floor, at about 15 s.
func BenchmarkPrint(b *testing.B) {
	var list strings.Builder
	list.WriteString("id,name,street,zip,town\n")
	for i := range *benchResidents {
		fmt.Fprintf(&list, "%07d,Anna Müller %c,Bahnhofstrasse %d,7000,Chur\n", i, 'A'+i%26, i)
	}
	dir := filepath.Join(b.TempDir(), "voters")
	must.Get(residents.Import(b.Context(), residents.List{Reader: strings.NewReader(list.String()), Office: "M0"}, 0, dir))
	roll := must.Get(federation.ParseRoll(must.Get(os.ReadFile(filepath.Join(dir, residents.RollName)))))
	mailing := must.Get(NewMailing(federationtest.New(federationtest.Flat(2)).Manifest, 0, "M0", Pages{Voting: "https://vote.example.org/"}, "", time.Time.UTC))
	out, before := filepath.Join(b.TempDir(), "letters"), self.CPU()
	for b.Loop() {
		must.Get(mailing.Print(b.Context(), Template, Codes{dir, roll, address}, out))
		must.Do(os.RemoveAll(out))
	}
	b.ReportMetric((self.CPU()-before).Seconds()*1e6/float64(b.N**benchResidents), "CPU-s/million")
}
