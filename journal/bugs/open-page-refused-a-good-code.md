# After an upgrade, an open page called a good code foreign

**Found by** a model that had not written the code, in a real browser.

**How it showed.** `page` of 0.9.0 was restarted on this release. A tab that was open then said "That code is not for this vote". Dropping `--no-whole-manifest` did the same.

**Cause.** The new default served no parts of the manifest, and a page in parts takes a missing part for a foreign code.

**Fix.** The parts are always served. The default page never asks for one, so it still shows no town.

**Test.** `page.TestEveryCodeHasThePartOfItsOffice` fails without the fix.

**Cost.** The server makes and keeps the parts, and `--static` writes them, as in 0.9.0.
