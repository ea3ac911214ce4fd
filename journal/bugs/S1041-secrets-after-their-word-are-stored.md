# S1041: secrets that a word marks are stored

**Found by** a model testing the config adapter.

**How it showed.** By default, Junos's `set community 73910001 authorization read-only` was kept. With `--no-secrets-in`, so were nine more, such as
`fastcgi_param API_KEY_PROD X`, a Terraform variable, and the rows under an underlined header.

**Cause.** Four rules listed what is dangerous, and took the rest for harmless.

| Rule | Before | Now |
|---|---|---|
| A community is BGP's | After `set`, and every `community-list` | Only after BGP's command, or before BGP's values |
| A keyword inside a word, with `--no-secrets-in` | Counts in five listed places | Counts unless a command has introduced a name. So does the block that its line opens |
| A header | Has no colon in its line, and its table ends at a row of another width | Is judged by its cell, and its table goes on to a blank line |
| A file of secrets | | Also `pass`, `pgpass`, `passphrase`, `pw`, `pwd` and `apikey` |

Names after two spaces or `no neighbor` are now names too, so such FRR lines are understood.

**Test.** Sixteen more forms in `MaskingTest`, and `aNameThatHoldsAKeywordHidesNoPolicy`.

**Cost.** A BGP community that is set as one number is masked. With `--no-secrets-in`, so is the rest of `server auth-1 10.0.0.1:80`. Such lines look new once, and cannot be cited.

**Not done.** Dialects keep the narrow rule for words: the wide one would hide the flow `in_port=auth0,actions=drop` from its parser.
