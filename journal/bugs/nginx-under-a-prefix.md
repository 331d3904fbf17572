# Under a prefix, the settings for nginx broke the page or cached it for ten years

**Found by** a model that had not written the code, on separate processes.

**How it showed.** Under `/vote/2027/` browsers kept a withdrawn vote's page. Under `alias` the client could not be loaded. A cache in front got everything uncompressed.

**Cause.** The pattern for unchanging files took hexadecimal digits of any length. nginx refuses `alias` after `rewrite … break`. It serves no `.gz` to a proxy by default.

**Fix.** The pattern wants the sixteen digits of a hash, the rewrite ends with `last`, and proxies get compressed files.

**Cost.** None that is known.

**Tests.** `checkHeadersUnderAPrefix`, in the page's test behind nginx.
