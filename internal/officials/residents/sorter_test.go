package residents

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func sortAll(t *testing.T, records []string) (sorted []string, err error) {
	var s sorter
	defer s.close()
	for _, record := range records {
		s.add(record)
	}
	err = s.each(t.Context(), func(record []byte) error {
		sorted = append(sorted, string(record))
		return nil
	})
	return sorted, err
}

func randomRecords(count int) []string {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	records := make([]string, count)
	for i := range records {
		record := make([]byte, random.IntN(1<<random.IntN(13))) // the short ones repeat
		_, _ = source.Read(record)
		records[i] = string(record)
	}
	return records
}

func TestSorterAgreesWithSortingInMemory(t *testing.T) {
	scratch := t.TempDir()
	t.Setenv("TMPDIR", scratch)
	for _, count := range []int{0, 1, 1000, 80_000} { // the last fills six chunks
		records := randomRecords(count)
		sorted, err := sortAll(t, records)
		if slices.Sort(records); err != nil || !slices.Equal(sorted, records) {
			t.Errorf("%d records came back as %d: %v", count, len(sorted), err)
		}
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

func TestSorterReportsThatItLostRecords(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	if sorted, err := sortAll(t, randomRecords(20_000)); err == nil || !strings.Contains(err.Error(), "TMPDIR") || len(sorted) > 0 {
		t.Errorf("got %d records and %v", len(sorted), err)
	}
}
