# N90: a banner comment was taken for the start of a key

**Found by** a model testing [N76](N76-more-values-below-their-keyword.md), which brought it.

**How it showed.** After `! ---- BEGIN key chains ----`, the rest of the file was masked.

**Cause.** One loose pattern stood for the first lines of PEM, SSH2 and OpenVPN keys. None of the 347 files that were compared had such a banner.

**Fix.** Each of the three is matched by its own words.

**Test.** `SecretsTest.aBannerIsNoKey`.

**Cost.** None.
