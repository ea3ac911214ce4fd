# L31: sound records were refused for something else's fault

**Found by** models testing the core and the clients, and one reviewing the design.

**How it showed.** A superseded progress line got line 1 named as bad, and nothing was saved. One block of nearly 16 MiB stopped every device in its frame.
The rule engine's own output stopped a device: a list of prefixes, or an aggregate over 6,000 switches.

**Cause.** A refusal was blamed on the first line of its batch, or on every batch of its frame. A frame could hold no more than the largest block. Text inside a list was not put in its one form, and a record may have only 4,096 causes.

**Fix.** The loader names the line that the recorder names, and sends those before it again. A frame may take 18 MiB, and a larger one is final only for a batch that is alone in it. Blocks also end at a megabyte of names.
The encoder puts values in their one form ([L06](L06-agent-accepts-too-much.md)). The agent bundles surplus causes into template records, which change no state, and keeps the trigger first and the rule last.

**Test.** `NodeTest#aLineThatIsRefusedIsNamedAndCostsNoneBeforeIt`, `LimitsTest#frame`, and three cases of `AcceptanceTest`.

**Cost.** A proof shows a vertex for each bundle of 900 causes.

Raising the limit on causes would have moved it to the next larger fabric, and old recorders would refuse such records. Cutting the list short would have made a complete proof leave causes out.
