# Sets of headers: lists of boxes, or a BDD

`HeaderSet` is a list of boxes with no canonical form, and the protocol made it four fields. Batfish uses JavaBDD, so I measured
that before tenants and tunnels add more.

experiments/header-sets splits a rack pair into the classes that some random filters tell apart, which is what a timeline does. Both
found the same number of classes at each size. Microseconds, the range of three alternating rounds of 0.7 s, on two cores of a busy machine:

| Filters | Classes | `HeaderSet` | JavaBDD 10.0.1 | With a new factory each time |
|--:|--:|--:|--:|--:|
| 1 | 2 | 6 to 22 | 3 to 4 | 460 to 550 |
| 3 | 4 | 110 to 240 | 9 to 18 | 420 to 630 |
| 10 | 16 | 920 to 2,900 | 31 to 32 | 710 to 790 |
| 30 | 83 | 8,100 to 12,800 | 3,500 to 5,100 | 4,100 to 5,100 |
| 100 | 1,018 | 102,000 to 123,000 | 45,000 to 55,000 | 47,000 to 76,000 |

I expected boxes to win on small inputs. They never do against a factory that is kept. The 30-fold lead at ten filters flatters the BDD,
since a repeated input probably stays in its operation cache; the last column has no such help. The factory was not tuned.

**Boxes stay for now.** Up to ten filters on one pair cost about a millisecond of a question's 76. A factory is not thread-safe and its nodes
are freed by hand, while header spaces are immutable keys of the tracer's maps. The rules run on one example packet of a box, and answers print
boxes, so both forms would be needed. Change when classes are kept for a whole fabric, or when inner and outer headers double the fields.

## What the protocol cost the rules

One switch's run on a whole rack, CPU time, the best of 12 rounds in each of three alternating JVMs:

| | A route, group and link | With a deny of one port |
|---|--:|--:|
| Released | 2.3 to 2.7 µs | 5.4 to 5.7 µs |
| With the protocol and VRF, first version | 2.7 to 4.1 | 6.6 to 6.9 |
| Remembering where a shape has its fields, and splitting a space once | 2.3 to 2.6 | 5.8 to 5.9 |

The last row's changes were not timed apart.
