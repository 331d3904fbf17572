package replica

import (
	"errors"

	"referendum/federation"
	"referendum/internal/node/chain"
	"referendum/internal/node/disklog"
)

// HasEntries reports whether the log of a stopped replica has any. It fails while the replica runs.
func HasEntries(disk disklog.Disk, m *federation.Manifest, id federation.ReplicaID, secrets federation.Secrets) (bool, error) {
	log, effects, err := openFiles(disk, m, id, chain.NewKeys(m, id.Office, secrets))
	if err != nil {
		return false, err
	}
	err = log.Load()
	return log.History().Last().Index > 0, errors.Join(err, log.Close(), effects.file.Close())
}
