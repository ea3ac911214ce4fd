# C6685: `check` took minutes for one line

**Found by** a model that tried changes on real FRR 8.4.4 routers, with pings as the truth. A static route below 1,200 entries and a description took over 120 s.

**Cause.** The hunk was read once under every recorded line, as its heading.

**Fix.** Only lines that open a section are tried.

**Test.** `ConfigPatchTest.onlyHeadingsAreTriedAsHeadings`.
