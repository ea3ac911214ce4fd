# W2401: `check --diff` passes a stray `exit` inside `router bgp`

**Found by** a model that tried patches on `lab frr`. In a git copy of the lab's files:

    sed -i '/coalesce-time/a \ exit' leaf-4.conf
    git diff -U1000 | fabricwise check --diff -

It says "No pair would lose packets", and exits 0. Given that file, `vtysh -f` of FRR 8.4.4 refuses 15 lines, and the router has no neighbour and no network. Two `exit` lines at the top of the address family pass too. An `exit` with no indent makes the answer incomplete, but only because the plain lines below it get another heading.

**Cause.** `ConfigReader.closesSection` never lets `exit` end `router bgp`, since `bmp targets` ends with the same word.

**Options.** The reader could follow the sections inside `router bgp`. If its list missed one, the lines below it would no longer be recorded as statements. And a hunk may begin inside one, while `exit` lines are not recorded. Or `check` could be incomplete for a hunk that adds an `exit` above a line of the same section.

**Fix.** The second, made wider: an added closing line is understood only at the end of a section that the same hunk adds, with its heading and body. Any other makes the check incomplete. `ConfigPatchTest.aLineThatClosesNoNewSection*` has it.

**The second fix.** That left the watcher reading such a file as before, and it had not met a router. Loading files into FRR 8.4.4 showed three more things. An `exit` outside any section ends the file, so every later line is refused. A command of the router's level, such as `neighbor X shutdown`, leaves the address family. And an old `exit` becomes stray when its heading moves or goes: the seeded edits moved `route-map OUT permit 50` up by one line, `check` passed, and 256 of 384 pings were lost.

The reader now follows `exit`. It takes one for the end of an inner section if the line above is of a kind that stands in one, or is indented below a heading that it does not follow. It takes the file to end only just after a line that surely left every section. And `check` cannot tell if an edit leaves any closing line without its heading. `FrrDialectTest.anExitEndsItsSectionOrElseTheFile` and `ConfigPatchTest.aLineThatIsLeftWhereFrrMayRefuseItIsNotUnderstood` have these.
