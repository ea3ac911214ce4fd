# N1300: a deleted route to a server's port was vouched for

**Found by** a model fixing N1156.

**How it showed.** A complete `no_fault` with 8 of 16 pings lost.

**Cause.** The hosts fall to a wider route, which the probes take. The listing is then a healthy rack's. The same holds if the route is changed to the wider one's port.

**Fix.** `FormerRoutes` remembers each host that the neighbour table shows behind a route which no probe takes. While such a host is looked for on another port and has not answered there, that is a selective entry.
On real routers the script's answer is now incomplete, and names the port. Once the server had moved to the wider route's port, it was a complete `no_fault` again, as it was after a wrong route was added and deleted.

| Not chosen | Why |
|---|---|
| Remember every route | Deleting a wrong one would never count as a repair |
| Go by the present neighbour table alone | It is emptied when the port goes down, and keeps a moved host's old entry |

**Test.** `FormerRoutesTest`.

**Cost.** A server that is retired from behind such a route keeps answers incomplete until its port is removed ([N1546](N1546-removed-guest-left-answers-incomplete.md)), `adapter kernel` is restarted, or `--harmless` names the entry. The route had made them incomplete before, unless it was called harmless. Each listing's routes are parsed once more.

**A server that never answered.** The first fix left its route out. Now such a route is remembered itself, and its going is selective until one of its hosts is known on any port. That keeps the deletion of a wrong route a repair,
since its hosts then answer elsewhere. The test's last case, which was expected to fail, passes. An unused route that is deleted now keeps answers incomplete as a retired server's does.

**What is left.** A route that goes before the adapter starts or together with its port, and a silent server beside one that answered. Each leaves the listings of a healthy rack, and `no_fault` states them as assumed.
