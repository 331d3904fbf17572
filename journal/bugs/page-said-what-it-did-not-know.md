# The page said what it did not know, and kept a choice on the screen

**Found by** a model that used the page of 0.7.0 in Chromium.

**How it showed.** The choice stayed on an untouched screen for 221 s (`choice-shown-after-idle`). A card called a counted vote "not saved". "Nothing was cast" was said of a code that was only typed, and "too late to stop" of a ballot that was withdrawn. With the office silent, the skip of an unopened question was called final. Back left the code and the ticks, an aimed tick was dropped, and the review offered a gathering that had passed.

**Cause.** The focus, which the page moves by itself, counted as use. Each sentence was worked out from what was at hand, not from what had happened.

**Fix.** Only input counts as use. Stop reports what it did. A card without the code says that the vote may be saved. A question that opens after another is kept back on the device's clock. Back to the code empties the booth, ticks are held off for 0.4 s and buttons still for 0.8 s, and the office is asked again once a gathering has passed.

**Tests.** "the screen says only what it knows", "Stop with one ballot saved", "a gathering passes at the review" and "language, Back and double taps" in `page.TestBrowser`, and `page.TestASilentOfficesLaterQuestionIsNotOffered`.
