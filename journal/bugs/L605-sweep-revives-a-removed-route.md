# L605: a sweep brought a removed route back to life

**Found by** a model testing the sweeps and the store.

**How it showed.** A route was written as `10.0.2.1/24`, and then changed, changed back and removed as `10.0.2.0/24`. After a sweep `tuples` listed it, and `why` said `no_fault` in a total outage.

**Cause.** `Roots` kept three versions of each spelling. Questions replay all spellings as one key, and the version that had overruled the first spelling was not among those.

**Fix.** `SpellingsInForce` is the one state machine, for questions and for the mark. It also says which records decide its state, and what each removal rests on. `Roots` groups by the plain key, and a second pass reads only the keys that have several spellings. Stubs and lifetimes say what they replaced by the plain key too, so a late citation never gets an outdated spelling.

**Tests.** `SweptAnswersTest.aRouteThatWasRemovedInAnotherSpellingStaysRemoved`, which also shows that 4 of 102 versions stay, and the random histories there.

**Cost.** The mark decodes each row that has a text with a dot or a colon.

**What failed, and what is left.** Keeping every version of such a key was rejected on paper, since the disk would not level off. So was keeping whatever ended each kept version: with alternating spellings that chain has no end. A route that an earlier release has already revived stays so until its device restarts or edits it. Below the floor, a removal in a spelling that was never added still reads as a gap, since nothing tells it from one whose addition an earlier release swept.
