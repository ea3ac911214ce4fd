# W2401: `check --diff` passes a stray `exit` inside `router bgp`

**Found by** a model that tried patches on `lab frr`. In a git copy of the lab's files:

    sed -i '/coalesce-time/a \ exit' leaf-4.conf
    git diff -U1000 | fabricwise check --diff -

It says "No pair would lose packets", and exits 0. Given that file, `vtysh -f` of FRR 8.4.4 refuses 15 lines, and the router has no neighbour and no network. Two `exit` lines at the top of the address family pass too. An `exit` with no indent makes the answer incomplete, but only because the plain lines below it get another heading.

**Cause.** `ConfigReader.closesSection` never lets `exit` end `router bgp`, since `bmp targets` ends with the same word.

**Options.** The reader could follow the sections inside `router bgp`. If its list missed one, the lines below it would no longer be recorded as statements. And a hunk may begin inside one, while `exit` lines are not recorded. Or `check` could be incomplete for a hunk that adds an `exit` above a line of the same section.

**Fix.** The second, made wider: an added closing line is understood only at the end of a section that the same hunk adds, with its heading and body. Any other makes the check incomplete. The watcher still reads such a file as before. `ConfigPatchTest.aLineThatClosesNoNewSection*` has it; it was not tried on the lab.
