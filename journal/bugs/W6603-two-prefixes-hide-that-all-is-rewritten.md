# W6603: a rack's second prefix hid that every packet was rewritten

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** Both prefixes of a rack were rewritten to another rack. The headline was "No fault".

**Cause.** `all` could be true only for a pair with one flow class.

**Fix.** It is true if no class has a packet left for the rack.

**Test.** `SpellsTest`.
