# S1155: an earlier word of a line unmasks the value below it

**Found by** a model testing the config adapter.

**How it showed.** With `--no-secrets-in`, the password below `app.auth-server.password: >` was stored. So were those of `hostname  password X`,
`no neighbor password X`, `snmp-server match community X` and `# old password:<CR>X`. 148c7f3 masked them all.

**Cause.** S1041's fix took a wider rule for keywords to mask more. But it stopped at `auth-server`, after which nothing is assigned, so no value went on below.
It also took more words for names and for BGP's communities. And a lone carriage return now ends a line, which parted a comment from its value.

**Fix.** Such files are masked by the narrow rule and by the wide one, and each line is kept as the one that shows less has it. Names there are only in their former places.
A bare `community` is BGP's only as a line's second word. A lone word below a comment that ends in `password:` or the like is its value.

**Test.** `MaskingTest.whatStandsBeforeAKeywordDoesNotUnmaskItsValue`.

**Cost.** Two passes over such files. `port=80` right below `# password:` is masked in them. `no match community X` is masked again, as by 148c7f3.

**Not chosen.** Asking every keyword of a line in one pass: a block that the wide rule masks would still hide the opening of a here-document that is not indented.

What this left is [S1217](S1217-value-below-a-dotted-name.md).
