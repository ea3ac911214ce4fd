# Lists from every spell

## The problem

A model held `incidents` to `why`, on fabrics of 4 to 400 racks, and found 17 ways in which a complete list was wrong or stalled. Three of its four first random histories disagreed. They had three causes.

- `why` gives one pair's latest outage. The list needs every spell of every pair, so it sampled, stepped back and screened, and took what it skipped to be healthy.
- Findings were kept by their age, and shared among windows.
- An alert was named by its set of causes, which varies with the window.

## What was chosen

**Every spell.** `PairSpells` cuts the `Losses` of one pair into stages, as `impact` does, and `why` is asked about each stage's last moment. That replaced the stepping back, its limit of twelve, and a screen for harmless pairs.

**A pair that was not asked about is healthy only for a reason.** It left its drop within a transient's time, or lost no counted packet there. Any other makes the list incomplete.

**Findings are kept by pair, with their inputs:** the pair's moves to and from drops, which of them the window holds, whether it has counted loss, and when an entry on its way last changed. Each series of windows has its own.

| Kept by | Under a deny on 400 racks, 7 of them without counts, while one more line breaks a pair |
|---|---|
| Group, by age | Scrapes of up to 8.6 s, and 22 s of CPU in 20 s |
| Group, with only the uncounted pairs in it | 10.9 s, and 20 s |
| **Pair** | Under 0.1 s, and 8 s |

Each is one run of the script of C6203, on a machine with five times as many busy threads as cores.

**An alert is named by the cause that set it off.** Rows keep their sets of causes, since they are `why`'s.

**Late records that cross newer changes.** The first fix built the survey again. oncall.yaml at a fiftieth of its size and half its load, with two nodes polled, did that three times in 100 s. That run had a third of a core for each recorder and fell 34 s behind, so it shows what overload does, and not how often a healthy cluster meets it. It listed none of its 30 faults. A new survey goes through the whole window, which at full size takes about as long as that history did, and pages nothing meanwhile. So only a fabric of up to 512 prefixes and 300,000 changes a window is read again. Any other keeps its survey, and is incomplete for that time. Taking the tables back to the late change and forward again would be exact, and was not built.

## What failed

- Looking at the time before each question starved a list that went on from an earlier request. It is looked at before each pair.
- The first fixes passed alone, and three scripts failed once they met other fixes. One flag was set after the code that read it. The other two assumed that every switch keeps counts from its first second.
- Leaving out the pairs whose destination has no counts was not enough at first. The sweep goes by destination and not by port, so it led denied packets on to the next switch with the same deny.

## What is left

Findings still age, as a backstop for what no input shows: a failure that outlasts a transient, or an idle pair that begins to use only its open ports.

`Sampling` remains, and an incident of over 256 pairs still makes the list incomplete. Exact classes need more than the sweep knows. Two sources with equal entries have different causes if different lines put them there, and so do two destinations. So a class would have to hold each entry's origin, and the entries that an undo would uncover. Calling a coarser class exact would turn an honest `too_large` into a wrong answer. [lists-by-classes.md](lists-by-classes.md) has the classes that came later.
