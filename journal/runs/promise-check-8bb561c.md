# The check of all 89 promises at 8bb561c

A model that wrote none of the product ran [the check](../../checks/promises/README.md) at 8bb561c, with seed 7106. **6 promises were broken, 79 held and 4 were not exercised.**
Of 554,633 acknowledged records that were audited one was missing, an expired gap record. The simulator got no wrong answer, and all 61 kinds of doctored record were caught.
Parts that were added afterwards broke eight more, and P49 in another way: [below](#new-parts).

The ten phases under load had 12 cores to themselves, on a machine of 32 that was otherwise overloaded. The last ten quiet phases ran, wholly or in part, on 10 shared cores at a load
average of up to about 190. The three extra phases were not run.

## Broken

| Promise | Cases | Explained by |
|---|---|---|
| P29 | 37 questions of 1.0 to 4.7 s | The product. All came in a cluster's first minute, when its code is cold. The busy machine may have added to them |
| P35 | One record, in 3 exports | Probably the checker, which has not been changed. A gap record of over two minutes, with ages of 20 s, went with its freed incarnation, and the export said `expired`. P35 does not list gaps, and [storage.md](../../docs/storage.md#retention) keeps them only until then |
| P49, P58 | 4 | Probably starved cores: the config adapter took 16 s to start. The phase passed when it was run again |
| P56 | One `why`, on two nodes of three | Probably starved cores, but the check does not keep those replies. The part passed when it was run again |
| P60 | `lab frr` with seed 16 did not end in 150 s | Probably starved cores. It passed when it was run again |

`writers_carry_on` could not start its restored cluster in those same minutes, and passed when it was run again.

## New parts

The check's fabric had one prefix a rack and one fault at a time, and no part met the known issues. The phases `overlaps*`, `edges` and `interfaces` now do, and ran with the same seed.
Every break is the product's.

| Promise | What | Known as |
|---|---|---|
| P21 | One commit repairs two prefixes of a rack, and the answer has only the share and the line of the one that was mended last | New. [W68](../bugs/W68-total-outage-shrinks-to-half.md) works only within one prefix |
| P21 | Without rules, a line that was widened and later removed is blamed on the edit alone | New |
| P21 | A total loss is dated from an earlier quarantine | [W04](../bugs/W04-standing-deny.md) |
| P21 | A deny that was removed with host bits set is still blamed | [W09](../bugs/W09-prefix-spelling.md) |
| P20 | After a sweep, a window that begins in expired time has a cause fewer, and is complete | New |
| P20, P49 | A cluster that recorded a swept export calls a total outage half, and is complete | New |
| P34, P41 | After a sweep, a loss of two prefixes is dated from the later fault. Seed 1 met this, and seed 7106 did not | New |
| P14, P65, P67 | A progress line vouches for records that two disks lost | [L47](../bugs/L47-progress-after-two-lost-disks.md) |
| P6 | A freed id takes other content in an exported copy | [L51](../bugs/L51-export-omits-freed-incarnations.md) |

P84 and P86 held, and so did P85's half about sFlow. Its captures, and P82, are still not exercised.

`impact` timed out after a minute on the first form of this fabric, whose pairs had no routes to each other, and also on 50 racks that deny by default, after 48 s of CPU. That is against P28.
The check asks for lists on four racks only, so it does not show this.

The new checker was itself corrected three times, since it asked for more than [the manual](../../docs/answers.md#fields) says. It now follows each line of a commit to its switch, takes only one author's lines for one repair,
and does not look in `context.earlier` for an outage that has expired.

## The two corrections to P60

They were right to accept `unmodelled` for a fabric without probes, but three checks were weaker than the promise. Each now has a stricter one beside it, and those held.

| It passed | It now also wants |
|---|---|
| Any reason but `unmodelled`, such as `lagging`, on any device and with any cause, as a stated gap | `gap` on the switch that changed, and no innocent cause |
| An `unknown` about a healthy fabric that showed a false loss, or a flow that was not modelled | Neither |
| Any loss after a port was deleted, whatever was blamed | A complete answer that names that link |

With no probes, that part still cannot show that `no_fault` returns after an adapter's outage.
