# L06: the agent accepted what the recorders refuse, or what spoils reads

**Found by** a model reviewing release 0.1.0.

**How it showed.** Some `Value.Json` and `Value.Text` values stopped the device later. Half a surrogate pair was saved as `?`. A flow with template 0 made its block unreadable. Line -1 was saved, and then `why` exited 2.
A watermark of `Long.MIN_VALUE` stopped the device, and `record` refused `1.2345678E7`.

**Cause.** The encoder, the decoder, the recorders' door and the JSON reader each had their own idea of a valid record.

**Fix.** The agent runs `RecordCodec.checkNew` on each entry, as the recorders do; the check of tables' keys moved to the model for that. `Wire.Out` writes a value's one form however it is spelt, and refuses half a pair.
JSON now reads all that the wire can hold, which also mends what 0.1.0 stored: negative lines, ids of 19 digits, long field names, and objects deep inside lists. A flow is checked as it is written, and a watermark is at least 0.
Counts and packets that are dated over a minute ahead throw at the call, and the recorders put off a block that is ahead, as they do a record.

**Test.** `AcceptanceTest`, whose first case sends 5,000 awkward records through the agent, the wire and JSON. `BlockCodecTest` drew choices of seq 0, which no record has, and now draws from 1.

**Cost.** One more pass over each record on the caller's thread; not measured.

## Blocks from other writers

The recorders checked only a block's header and checksum. So a writer that used gRPC directly got an acknowledgement for a block that no read could decode.

**Fix.** The node that takes a frame decodes each block, by the code that reads use. For packets it makes no objects, and reads a hop that many flows share once. Copies between nodes are not checked again, so what 0.1.0 acknowledged is still repaired.

**Tests.** `RefusalTest#aBlockThatNoReadCouldDecode*`, which failed before. `BlockCodecTest#nonsenseUnderAGoodChecksum*` shows that the check and a read refuse the same of 2,000 spoilt blocks.

**Cost.** For blocks of 500 flows of 20 packets, on one thread of a busy machine:

| Check | ns a packet | Cores at 40 million a second |
|---|---|---|
| The header, as before | 0.3 | 0.01 |
| A whole read | 70 | 2.8 |
| Chosen | 24 to 34 | 1.0 to 1.4, over all the nodes |

The check of counts, and the full load with either, were not measured.
