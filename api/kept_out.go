package api

import (
	"referendum/federation"
	"referendum/record"
)

// KeptOutName lies in the directory of a municipal office's referendum.
const KeptOutName = "kept-out"

// SignKeptOut encodes what [Reader.KeptOut] reads.
func SignKeptOut(signer *federation.Signer, referendum int, notices []record.KeptOut) []byte {
	return signList(signer, ReferendumName(signer.Manifest(), referendum, KeptOutName), notices, record.AppendKeptOut)
}

// KeptOut returns the notices that one replica of a municipal office has so far, in the order of its log. It
// checks none of them. The list can grow for [record.NoticeTime] after the close.
func (r Reader) KeptOut(referendum int) ([]record.KeptOut, error) {
	return readList(r, ReferendumName(r.Manifest, referendum, KeptOutName), record.ReadKeptOut)
}
