# Letters named another voting page than the manifest

**Found by** a model that had not written the code, on real processes.

**How it showed.** `letters print --page https://vote.exampel.org/` wrote that address on every letter, although the plan had another.

**Cause.** Nothing compared the two, and `manifest show` printed neither page.

**Fix.** `letters print` refuses an address that is not the manifest's, and `manifest show` prints both pages. The manifest has the plan's page as the address of the waiting room, so this also guards a vote that 0.11.0 has frozen.

**What is left.** A plan whose `last_call` is too short for a waiting room leaves no page in the manifest, and nothing is compared.

**Test.** `TestNoLetterNamesAnotherPageThanTheManifest`.
