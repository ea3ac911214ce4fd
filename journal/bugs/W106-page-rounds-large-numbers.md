# W106: the page rounded numbers above 2^53

**Found by** a model testing the page.

**How it showed.** A cookie of 1311768467463790321 was shown as 1311768467463790300. With it in a key, the page said that no earlier version was recorded.

**Cause.** Replies were parsed into doubles, and the key was sent back from those.

**Fix.** In a tuple's key and value, at any depth (the first fix missed lists and objects), such a number keeps its text, by `JSON.rawJSON` (`digits.ts`). A browser that is too old to have that still rounds.

**Test.** The page's "a 64-bit number keeps its digits, and finds its earlier version", which failed before.

**Cost.** Replies are parsed with a reviver, which is slower. Not measured.
