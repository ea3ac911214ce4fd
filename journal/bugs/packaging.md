# The build's version, and hardened hosts (C68, C69)

**C69.** The build called itself 0.1.0, whose data it cannot share. Between releases it is now the next version with `-dev`, and `VersionTest` compares
it with the changelog. `-SNAPSHOT` was not used: Maven looks for newer snapshots in each repository on every build.

**C68.** With the temporary folder mounted `noexec`, a node died with a stack trace and the advice to start it again. It now names the setting. Unpacking
into the data folder was not chosen: that may be `noexec` too, and zstd and Netty each unpack libraries of their own, which the one setting also moves.
