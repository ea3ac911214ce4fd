# N1300: a deleted route to a server's port is vouched for

**Found by** a model fixing N1156.

**Cause.** The hosts fall to a wider route, which the probes take. The listing is then a healthy rack's. The same holds if the route is changed to the wider one's port.

**Not tried.** The adapter could remember the ports that routes once led to, as `FormerPorts` does for bridges. That would also doubt every server that is moved or retired.

**Test.** Its script in checks/known-bugs.
