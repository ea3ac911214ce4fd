# A partial run of the check of all 89 promises

A model that wrote none of the code ran it at 22d5a76, before most of the fixes, with seed 52817. It had 8 shared cores at a load average of 60 to 190, and the nodes used
only the quick compiler. **15 promises were broken, 34 held and 40 were not exercised.** It has not been repeated since the fixes.

| Phase | Acknowledged records | Missing |
|---|--:|--:|
| `disks`, at half load | 37,248 | 0 |
| `retention` | 30,575 | 0 |
| `crashes`, at half load | 134,107 | 0 |
| `sweeps`, `stores`, `releases` and `commands`, cut off after 200 s | 30,005 | 5 (L13) |

| Broken | Explained by |
|---|---|
| P1, P6 | L13 |
| P3, P50, P65 | L14 and L17 |
| P10, P13 | W22 |
| P20 | L19 |
| P28, P30, P35 | W48 |
| P29, P31, P32 | C20, or the overloaded machine. After all nodes were killed, writes flowed again in about 45 s, but not every node was ready within 120 s |
| P56 | Only `traffic` differs from the reply of 0.1.0. That is probably the intended fix of W28, which nobody has confirmed |

A first run gave no result, since other work had starved it.
