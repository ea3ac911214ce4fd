# Making the differential real

## The problem

0.1.0 showed a working flow beside the failing one, but found its candidates without it. It followed every entry and every empty lookup
of the failing path backwards. A wrong comparison could not have changed any answer, so no test could hold it to anything.

## Options

| Option | Outcome |
|---|---|
| Align whole proof trees, vertex by vertex, as DiffProv does | Not built. Two flows over different switches have different ancestors all the way down, and each would have to be read. The forwarding entries are already at hand from the traces |
| Align the two paths hop by hop, and search only from where they differ | Gives the wrong set of causes where both flows rest on the same entry. A pinned route over a link that then fails is in both trees, and undoing it ends the loss |
| Align, search from the differences first, and always add the wider search | Chosen |

`TreeComparison` pairs each hop with the working path's hop at the same switch, or else as far from the source. Entries are
equivalent if they differ only because the packets or the switches do. The answer's `differential` gives the first pair that is not, and
the causes that the differences led to. `DifferentialTest` breaks the comparison and expects that field to change.

## Numbers

On 300 plain incidents (seeds 5000 to 5299), with everything in memory. Counts do not depend on load. CPU was taken on a busy machine, and is a rough guide.

| For one search for causes | 0.1.0 | With the differential and the new replay |
|---|---|---|
| Searches | 272 | 287 |
| Reads: median, mean, p99 | 308, 339, 1,327 | 346, 446, 2,084 |
| Batches: median, mean, p99 | 32, 39, 113 | 36, 55, 251 |
| CPU in ms: median, mean | 14, 33 | 18, 39 |

The differences alone led to a true cause in 213 of the 216 incidents that had one.

## A wrong guess

I expected the comparison to make the search cheaper. It cannot while an answer promises *every* change whose undoing ends the loss:
one confirmed cause does not show that there is no second, so the wider search always runs. The table's growth is not split
between the comparison and the replay, which now also reads what each record had seen. Stopping early would need a proof that a shared
entry cannot matter, and I found none.

## How the two flows are aligned

As of f3c83a8.

The two paths are aligned from the packet onward. Entries are equivalent if they differ only because the packets or the
switches do, and all the members of an ECMP group are. `differential.failing` and `differential.working` are the first
entries with no equivalent, and `differential.causes` are the causes that the differences led to.

A wider search adds what both paths rest on, such as that pinned route, and what neither has. When an undo moves the
loss without ending it, the replayed path is compared in turn.

## The six test cases

As of f3c83a8.

Sizes are in vertices. A *tree* is the entries that one path matched, with all their ancestors, each
counted once. The *plain difference* is the vertices in only one of the two. `why` prints the *causes*
and the *chain* from the first of them to the drop. The *proof* is everything in `--json`: both trees,
and whatever else the causes rest on.

Three apps run on the [rule engine](../../docs/rules.md): shortest-path routing, a firewall, and a mitigation app
that pins routes. Cases 1 to 4 have six switches in a tree, with the clients 4.3.2.0/23 at one end. No
traffic flows, so the loss is predicted from the tables.

| Case | The fault | Loss | The answer |
|---|---|---|---|
| 1a | A permit above a general deny is edited from /23 to /24 | Half, `acl_deny` | The edit and the deny, `joint` |
| 1b | The permit was always /24 | Half, `acl_deny` | `never_worked`, with the permit and the deny, `joint` |
| 2 | Mitigation sends half of a server rack to a scrubber, over routing's entry | Half, `wrong_rack` | The mitigation line |
| 3 | A /24 is withdrawn, and a /16 that leads elsewhere takes over | All, `wrong_rack` | The removal |
| 4 | Two neighbouring switches each deny the same clients | Half, `acl_deny` | Both lines, `each_sufficient` |
| 5 | One router discards 172.20.10.32/27. Twenty other discards come in the same commit | All, `discard` | That one line |

**Case 1b** has nothing to go back to. The failing packets never touch the permit, and removing it cures
nothing. It is undone by giving the failing half the equivalent of the entry that saves the working
half. If 4.3.3.0/24 were a rack of its own, only the deny would be named, unless `--working` gave the
other half's flow.

**Case 3** removes a config line, since a timeout is not a kind of [cause](../../docs/causes.md). The working flow
is the same flow before the removal, which is in neither tree.

**Case 4**'s failing tree ends at the first deny and holds no trace of the second. That one is found in
the replayed tree, after undoing the first has only moved the loss.

**Case 5** has the shape of the Stanford backbone, 16 routers in seven zones and a core, but generated
tables: 240 subnets, so 3,840 routes, and no ACLs. Ten of the other discards are on the path, for other
subnets. Ten are off it, and five of those are for the same subnet. The question names the working flow,
to 172.19.254.0/24 behind the same router. In the other cases Fabricwise picks it.
