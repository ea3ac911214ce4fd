# Overload on an idle machine, before the speed work

Three runs of 9f64552 on 32 AMD EPYC cores, alternately with 8018822. No answer was wrong, and no state record was dropped. The design is in [its own entry](../decisions/overload.md).

```sh
checks/overload/measure.py cores --recorders 0-15 --simulator 16-31 --load 6
checks/overload/measure.py questions --recorders 0-7 --simulator 12-31 --load 2 --capacity 250
checks/overload/measure.py scenarios/tallgrass.yaml
```

| Measure | Aim | 9f64552 | 8018822 |
|---|---|---|---|
| Half the cores: acknowledgement, p99 | 1 s | 490, 705, 443 ms | 21 and 29 s; the third run was cut off |
| The same, in the worst 5 s | | 648, 1,012, 762 ms | |
| A flood: answered, of what it could | 80% | 86, 97, 81%, each within 1.2 s | Waits of 18 s and growing; cut off |
| A flood: the slowest refusal | 1 s | 0.93 s | |
| A flood: acknowledgements, against before | 2 times | 1.4, 1.9, **2.6** | |
| Wait, p99, 5 to 10 s after the flood | As before | 73 to 102 ms | |
| The same, after the cores came back | As before, about 190 ms | **388 to 495** | 16 to 45 s, over both |
| tallgrass: acknowledgement, p99 | No spiral | 865, 730, 1,746 ms; in the worst 5 s, 7.3, 2.9, 3.8 s | 105 to 112 s, in earlier runs |

8018822 was held to 6, 4 and 4 cores, against 6. The flood was 17 to 19 times the capacity. Its "before" still had warm-up in it, which flatters the ratios.

tallgrass paid for it: 37 to 54% of its questions were refused, and 56 to 67% of its packets became stated gaps. A draft, d81b067c, had shed under 1% at a p99 of 0.92 s.
