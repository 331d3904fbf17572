package native

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"referendum/internal/base/durable"
	"referendum/voter"
)

// ErrLocked means that another program is voting with the same wallet.
var ErrLocked = errors.New("another program is using the wallet")

// A File is a [voter.Store] that only its owner can read.
type File struct {
	path string
	lock *flock.Flock
}

// OpenFile takes the lock on the wallet at path, which need not exist yet. The
// lock is a file of its own, because each save replaces the wallet's.
func OpenFile(path string) (*File, error) {
	if err := os.MkdirAll(filepath.Dir(path), durable.SecretDir); err != nil {
		return nil, err
	}
	path, err := Resolve(path)
	if err != nil {
		return nil, err
	}
	lock := flock.New(path+".lock", flock.SetPermissions(durable.Secret))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !locked {
		return nil, fmt.Errorf("%w %s", ErrLocked, path)
	}
	dir, name := filepath.Split(path)
	_ = durable.RemoveDrafts(dir, name, choicesFile(name), ReceiptsFile(name)) // they show choices, but must keep nobody from voting
	return &File{path, lock}, nil
}

// Resolve returns the absolute name, with no symbolic link in it, of a file that need
// not exist yet. Its directory must.
func Resolve(path string) (string, error) {
	dir, name := filepath.Split(path)
	if _, err := os.Lstat(path); err == nil {
		dir, name = path, ""
	}
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return "", fmt.Errorf("%s leads nowhere: %w", path, err)
	}
	return filepath.Abs(filepath.Join(dir, name))
}

// Path returns the wallet's name, as [Resolve] gives it.
func (f *File) Path() string { return f.path }

// Load implements [voter.Store]. No save leaves an empty file, so that is a wallet which has lost its content.
func (f *File) Load() ([]byte, error) {
	wallet, err := ReadRegular(f.path, voter.MaxWalletSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil && len(wallet) == 0 {
		return nil, fmt.Errorf("%w: the file is empty; put back a copy, or delete it if you have not voted with it", voter.ErrWallet)
	}
	return wallet, err
}

// Save implements [voter.Store].
func (f *File) Save(wallet []byte) error { return ReplaceFile(f.path, wallet) }

// Close gives up the lock, as the end of the process also does.
func (f *File) Close() error { return f.lock.Unlock() }

// ReadFile reads a file of at most limit bytes.
func ReadFile(path string, limit int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, int64(limit)+1))
	if len(data) > limit {
		return nil, fmt.Errorf("%s is larger than %d bytes", path, limit)
	}
	return data, err
}

// ReadRegular is ReadFile for a file that may be replaced. It refuses a device or a pipe.
func ReadRegular(path string, limit int) ([]byte, error) {
	if err := checkRegular(path); err != nil {
		return nil, err
	}
	return ReadFile(path, limit)
}

func checkRegular(path string) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not an ordinary file", path)
	}
	return nil
}

// turnLimit is how long an update waits for others.
const turnLimit = time.Minute

// UpdateFile replaces a file of at most limit bytes with what change makes of its content, which is
// empty if there is no file. Updates in one directory take turns, so none writes over what it has not seen.
func UpdateFile(path string, limit int, change func(old []byte) ([]byte, error)) error {
	path, err := Resolve(path)
	if err != nil {
		return err
	}
	turn := flock.New(filepath.Dir(path), flock.SetFlag(os.O_RDONLY))
	defer turn.Close()
	ctx, cancel := context.WithTimeout(context.Background(), turnLimit)
	defer cancel()
	// After any other error it goes on: a network file system may lock no directory.
	if _, err := turn.TryLockContext(ctx, 10*time.Millisecond); errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("another program keeps %s locked", filepath.Dir(path))
	}
	old, err := ReadRegular(path, limit)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	data, err := change(old)
	if err != nil || bytes.Equal(data, old) {
		return err
	}
	return ReplaceFile(path, data)
}

// ReplaceFile writes a secret file so that a crash leaves either all the old
// content or all the new, and only the new once it has returned. It follows
// a link, whose target would otherwise stay behind as a stale copy.
func ReplaceFile(path string, data []byte) error {
	path, err := Resolve(path)
	if err != nil {
		return err
	}
	if err := checkRegular(path); err != nil {
		return err
	}
	return durable.Replace(path, durable.Secret, data)
}
