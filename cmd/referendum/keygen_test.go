package main

import "testing"

func TestAPassphraseIsSetChangedAndRemoved(t *testing.T) {
	t.Parallel()
	v := &vote{shell: newShell(t)}
	v.expectFailure(`printf 'one long phrase\none wrong phrase\n' | referendum keygen chair --passphrase`, "differ")
	v.run(`printf 'one long phrase\none long phrase\n' | referendum keygen chair --passphrase`)
	v.expectFailure("referendum passphrase chair.key --remove", "chair.key: a passphrase is needed")
	v.run(`printf 'one long phrase\r\nanother long one\nanother long one' | referendum passphrase chair.key`)
	v.expectFailure("echo one long phrase | referendum passphrase chair.key --remove", "chair.key: the passphrase is wrong")
	v.expect(v.run("echo another long one | referendum passphrase chair.key --remove\ncat chair.key"), "referendum secret key v1")
}
