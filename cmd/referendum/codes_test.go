package main

import (
	"strings"
	"testing"

	"referendum/federation/federationtest"
)

func TestNoErrorRepeatsACodeThatWasTypedInTheWrongPlace(t *testing.T) {
	t.Parallel()
	f, v := federationtest.New(federationtest.Flat(40)), &vote{shell: newShell(t)}
	v.write("manifest", string(f.Frozen))
	code := f.Credentials[0][0].Code()
	for _, slip := range []string{"vote --code " + code + " " + code, "check-choice --code " + code + " " + code, "verify " + code, "verify receipts " + code} {
		if said := v.run("! referendum " + slip + " 2>&1"); strings.Contains(said, code[len(code)-9:]) || !strings.Contains(said, "[a code]") {
			t.Errorf("%s says: %s", slip, said)
		}
	}
}
