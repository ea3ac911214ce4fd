# The launcher's class archive

A command spends most of its time loading classes, so the launcher keeps a class-data archive.

The first version used `-XX:+AutoCreateSharedArchive`, which writes the archive when a command first
exits. On JDK 25.0.3 that crashed once with a segmentation fault in
`LambdaProxyClassDictionary::find_lambda_proxy_class`: a signal began the exit, and another thread linked
a lambda during the dump. The crash report went to standard output, where an answer belongs. Any
command that exits with its HTTP threads alive seems open to the same race.

The archive is now made from the class list of a rehearsal that runs a node, records a history and asks
about it. A user's command, and the nodes that it starts, only read it.

JDK 25's ahead-of-time cache was tried in its place, and was no faster: `why` took 1.28 s against 1.37, and 1.36 against 1.16
with the first compiler alone (single runs, at a load average of 30). Short commands now use that compiler alone. What remains is
picocli's reflection (a third), Jackson's (a quarter) and the TLS handshake, so the aim of half a second is missed.

The archive cannot be shipped, because it fits one exact JVM. Nor can an installed copy write beside its jars. So
both launchers make it before the first command, the installed one in the user's cache, under a name
that changes with the JVM and the build. Making it in the background would hide the wait, but leave a
JVM running after a command has returned. `serve` never waits for it.
