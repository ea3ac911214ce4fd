# N9008: a port's name that was reused at once kept the old guest's entry

**Found by** a model that stressed the fix of [N1546](N1546-removed-guest-left-answers-incomplete.md).

**How it showed.** A guest was removed with its port `tap0`, and another got a new `tap0` before the next listing. The entry about the old guest stayed until the adapter restarted, and kept `no_fault` incomplete.
The other way round, a port with `@` in its name always counted as removed, so its hosts were forgotten.

**Cause.** Ports were known by a parsed name alone.

**Fix.** `FormerRoutes` keeps the last listing's interface indexes. A port is removed if its name is gone or has another index. A listed name counts both with and without its last `@` part, since `ip` writes a name's own `@` just as the one before a parent.

**Not chosen.** To forget the old port before noting the listing's hosts. Routes are listed before links, so a port that is replaced between the two would leave its old guest under the new index for good.

**Cost.** The new guest is noted one listing later.

**Tests.** Three cases of `FormerRoutesTest`, which failed before.
