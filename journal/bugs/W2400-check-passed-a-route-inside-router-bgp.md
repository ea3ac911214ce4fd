# W2400: `check --diff` passed a static route that was put inside `router bgp`

**Found by** a model that tried patches on `lab frr`. It added `ip route 198.51.100.0/24 blackhole` above leaf-4's `neighbor` lines, and got "No pair would lose packets". A prefix-list's entry did the same. Given either file, `vtysh -f` of FRR 8.4.4 refused 15 lines, and the router had no neighbour and no network.

**Cause.** FRR leaves a section to run a command of the top level, and does not go back. The reader stayed in the section.

**Fix.** A static route or a prefix-list's entry ends the section. The lines below it are then plain text, and their statements are gone. A hunk that does not show those lines is refused, as for `end`. The watcher reads files in the same way, so it now records such a file as FRR loads it.

**What is left.** Any other command of the top level is plain text, which makes `check` incomplete. Such a command just above a section's `exit` is worse than it looks: that `exit` then ends the whole file. See [W2401](W2401-check-passes-a-stray-exit.md).

**Test.** `ConfigPatchTest` and `FrrDialectTest`. The [seeded edits](../decisions/what-check-vouches-for.md) put such lines on real routers.
