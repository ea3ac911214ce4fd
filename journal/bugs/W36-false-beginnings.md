# W36: false beginnings and ranges

**Found by** a model reviewing the design, and one testing on-call work.

**How it showed.** After hours of flapping, `began` was where a look back had started. An earlier spell was "from before the oldest record". `loss.headers` left out one of two ranges that were rewritten to one backend.

**Cause.** A trace that hit its limit was read as if its last phase had lasted. Earlier spells were not followed back. A branch had the headers of its shortest path only.

**Fix.** `PathHistory.earlier` never returns a stretch that was cut short: it tries a shorter one, up to four times, and else the beginning is null. Earlier spells are followed back like the latest. `Senders` follows a drop back through every rewrite.

**Test.** The last three tests of `SpellsTest`.

**Cost.** A look back that hits the limit is repeated; not measured.
