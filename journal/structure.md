# The structure

A model's review of 0.8.0 found small files and little copied code, but dense safety logic and a private vocabulary. It asked for ten changes. This is what became of each.

| Change | Result |
| --- | --- |
| Split `replica` | `disklog` and the pure rule in `witness` are [apart](witness-rule.md). With keepers, `replica` still grew from 4,992 lines to about 5,600 |
| Unfold safety conditions | Done in the keepers' rule and in the line. Elsewhere it was done only where code changed |
| One name for each thing | Done in the keepers' rule and in the line. Several packages still have a `ledger` or a `standing` of their own |
| Read from replicas in one place | `api.Failures` decides what the replicas' errors say of their office. The voter's own copy had taken one replica's "not sealed" for the office's. Two rules for slots remain, since a voter believes a failure only from a majority, and the results may show what one replica has first |
| Gather admission control | `server/admission` has it, and `transport` has left the server's folder. `setup.Directory` stays, since the folders no longer import each other |
| No rule of the election in `cmd` | The rules have moved. New commands still took it from 3,643 lines to about 5,500 |
| Separate the clients' jobs | The page's modules are renamed, and their import cycle is gone. `casting.js` is not yet a state machine that Node can test. Verification stays in `voter`, since moving it would break programs and gain users nothing |
| Confine old formats | Not done. We expected to drop the files of 0.1.0 to 0.4.0, but among the releases' sets only they have manifest 1 and wallets 1 to 3, which must still open. The shuffle's old versions stay in files named for them |
| Fence off curve arithmetic | A lint rule keeps it in six packages and the lab, where the review wanted two, and allows `bulk.ExposeSecrets` only in the lab. No library was dropped |
| One copy of plumbing | A lint rule has every file replaced through `durable.Replace`. One new caller had again left out the sync of its directory. The status still gives its reasons as English, and the small histogram stays |

**The line was to end smaller than it began, and did not.** It had 3,819 lines without tests. Deleting gatherings, the reserve and roll calls made room for lodging, and left 3,776. Fixing the close's last wrong answers and bounding the lodgements at a deadline took it to about 4,100.

## `record` is still one package

A review of 0.10.0 asked to split it by subject. We listed which of its 78 files use which names of the others. The cleanest cut takes out paper counts and decisions, which are 19 files.
But those use the private parser of text formats, the private parts of a signed document, and a dozen private helpers of seals. Three files of the rest use them in turn. So the cut would export about thirty names, and rename the types that `audit` and `voter` return to other programs, whose users would gain nothing.
It was not made. The package's comment now says where each subject starts.
