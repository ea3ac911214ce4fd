# One byte form for each record

## The problem

Three things compare records as bytes: replicas chain a hash over entries, a resent record must be
told from a reused id, and the store indexes keys without decoding them. Records also arrive as JSON,
where field order, time zones and number spellings vary, and `export` must give back what `record`
took.

## Options

None was timed; they were chosen on what they can guarantee.

| Option | For | Against |
|---|---|---|
| A protobuf message for each record | Generated code in every language | Protobuf does not promise one encoding for a message, so the recorder would decode and re-encode each record before hashing |
| A string dictionary for each stream or frame | Smaller frames | An entry's bytes would depend on its batch, and a resend may be cut differently |
| Self-contained rows with one allowed form (chosen) | Equal records have equal bytes, whoever wrote them | Names are repeated on the wire and in the journal, and other languages must use JSON |

Frames and batches are still protobuf; only the entries inside are rows. Columnar blocks remove the
repetition on disk.

A tuple's field names are sorted. That costs the "key prefix" read that the first design had, since a
key no longer has a first field. Reads filter on any subset of key fields instead, which is what
replay needs anyway.

A JSON string becomes a prefix only when it is that prefix's canonical text. Anything else stays
text, so `10.0.0.1/8` is exported as it was written; filters still read it as the prefix it names.

## Wrong guesses

- The first decoder accepted other spellings (overlong numbers, unsorted names, bits past a prefix's
  length). Harmless while only our encoder wrote; but the store compares keys by bytes, so a second
  spelling would have been a second key. The decoder now refuses them, and a property test checks that
  whatever decodes also encodes to the same bytes.
- That test, at 20,000 tries, found that a damaged number such as `1e3456789012345678901234567890`
  left Jackson as a `NumberFormatException`, not as a parse error. At 1,000 tries it had passed.
