package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/record"
)

// The organiser's record has too little of a vote to ask its offices, so a copy of each manifest lies beside it.
func copyPath(organiserKeyFile, manifest string) string {
	return fmt.Sprintf("%s.%.16s%s", strings.TrimSuffix(servedPath(organiserKeyFile), servedSuffix), manifest, servedSuffix)
}

func (a *Assembly) keepCopy(organiserKeyFile string) error {
	return durable.Replace(copyPath(organiserKeyFile, fmt.Sprintf("%x", a.Hash)), durable.Public, a.Encode())
}

// Unreplaced returns the organiser's other votes that can still be open, and that neither this manifest nor an earlier one corrects.
func (a *Assembly) Unreplaced(organiserKeyFile string, now time.Time) (votes []*federation.Manifest, _ error) {
	l, err := readRecord(servedPath(organiserKeyFile))
	if err != nil {
		return nil, err
	}
	done := map[string]bool{fmt.Sprintf("%x", a.Hash): true, fmt.Sprintf("%x", a.Replaces): true}
	for _, manifest := range l.replaced {
		done[manifest] = true
	}
	for _, q := range l.questions {
		if done[q.manifest] || time.Unix(q.closes, 0).Add(record.MaxExtension).Before(now) {
			continue
		}
		done[q.manifest] = true
		if m, err := ReadManifest(copyPath(organiserKeyFile, q.manifest)); err == nil {
			votes = append(votes, m)
		} else if !errors.Is(err, fs.ErrNotExist) { // release 0.9.0 kept none
			return nil, err
		}
	}
	return votes, nil
}
