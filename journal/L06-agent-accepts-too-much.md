# L06: the agent accepted what the recorders refuse, or what spoils reads

**Found by** a model reviewing release 0.1.0.

**How it showed.** Some `Value.Json` and `Value.Text` values stopped the device later. Half a surrogate pair was saved as `?`. A flow with template 0 made its block unreadable. Line -1 was saved, and then `why` exited 2.
A watermark of `Long.MIN_VALUE` stopped the device, and `record` refused `1.2345678E7`.

**Cause.** The encoder, the decoder, the recorders' door and the JSON reader each had their own idea of a valid record.

**Fix.** The agent runs `RecordCodec.checkNew` on each entry, as the recorders do; the check of tables' keys moved to the model for that. `Wire.Out` writes a value's one form however it is spelt, and refuses half a pair.
JSON now reads all that the wire can hold, which also mends what 0.1.0 stored: negative lines, ids of 19 digits, long field names, and objects deep inside lists. A flow is checked as it is written, and a watermark is at least 0.
Counts and packets that are dated over a minute ahead throw at the call, and the recorders put off a block that is ahead, as they do a record.

**Test.** `AcceptanceTest`, whose first case sends 5,000 awkward records through the agent, the wire and JSON. `BlockCodecTest` drew choices of seq 0, which no record has, and now draws from 1.

**Cost.** One more pass over each record on the caller's thread; not measured. The recorders still check only a block's header and checksum, since decoding every packet would cost more than storing it.
