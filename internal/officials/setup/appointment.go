package setup

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/plaintext"
	"referendum/sig"
)

// An appointment lies beside the key of an official who has replaced another. It is public. Each
// line has a manifest's hash and a board in which that key has a seat, so that no server need be asked before signing.
const (
	appointmentSuffix   = ".appointment"
	appointmentLabel    = "referendum appointment v1"
	maxAppointmentBytes = 1 << 20
)

// AppointmentFile returns where the appointment of a .key or .pub file lies.
func AppointmentFile(keyFile string) string {
	return strings.TrimSuffix(keyFile, filepath.Ext(keyFile)) + appointmentSuffix
}

// Signers are some officials' keys, with the boards that have seated those who are not in the manifest.
type Signers struct {
	Keys   []sig.PrivateKey
	Boards []*federation.Board
}

// ReadSigners reads some keys, and any appointment beside each.
func ReadSigners(m *federation.Manifest, keyFiles []string) (s Signers, _ error) {
	for _, file := range keyFiles {
		key, err := ReadKey(file)
		if err != nil {
			return s, err
		}
		boards, err := ReadAppointment(m, AppointmentFile(file))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return s, err
		}
		s.Keys, s.Boards = append(s.Keys, key), append(s.Boards, boards...)
	}
	return s, nil
}

// ReadAppointment returns the boards that an appointment has for one vote.
func ReadAppointment(m *federation.Manifest, path string) (boards []*federation.Board, _ error) {
	lines, err := readAppointmentLines(path)
	if err != nil {
		return nil, err
	}
	for _, line := range lines {
		text, ofThisVote := strings.CutPrefix(line, fmt.Sprintf("%x ", m.Hash))
		if !ofThisVote {
			continue
		}
		encoded, damage := base64.StdEncoding.DecodeString(text)
		board, err := m.OpenBoard(encoded)
		if err := errors.Join(damage, err); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		boards = append(boards, board)
	}
	return boards, nil
}

func readAppointmentLines(path string) ([]string, error) {
	text, err := ParseFile(path, maxAppointmentBytes, plaintext.ToUTF8)
	if err != nil {
		return nil, err
	}
	lines := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\r' || r == '\n' })
	if len(lines) == 0 || lines[0] != appointmentLabel {
		return nil, fmt.Errorf("%s is not an appointment, as `referendum replace-official` makes it", path)
	}
	return lines[1:], nil
}

// Appoint adds a board to an appointment, which it makes if need be.
func Appoint(m *federation.Manifest, path string, board *federation.Board) error {
	lines, err := readAppointmentLines(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	line := fmt.Sprintf("%x %s", m.Hash, base64.StdEncoding.EncodeToString(board.Encode()))
	if slices.Contains(lines, line) {
		return nil
	}
	return durable.Replace(path, durable.Public, []byte(appointmentLabel+"\n"+strings.Join(append(lines, line), "\n")+"\n"))
}
