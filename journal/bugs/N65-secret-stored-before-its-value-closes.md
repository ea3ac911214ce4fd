# N65: a long secret was stored if its file was read before the value closed

**Found by** a model testing the fixes on real networks. It is what [N49](N49-more-secrets-below-their-keyword.md) left.

**How it showed.** With `--no-secrets-in`, the export had the secret of a here-document whose writer paused. So it had those behind an escaped quote, a bracket in a comment, a brace on the line below the keyword, and a child element that closed itself. The default masked them all.

**Cause.** Any sign that nothing closed was taken for a character of the secret, and escapes and comments were not known.

**Fix.** A tag, here-document, quote or bracket that ends its line and is not closed masks all that follows, up to 1,000 lines. Escapes and comments are passed over.

A quote with text after it, as in `password = "abc`, still ends with its line if nothing closes it: a router's password may begin with one.

**Tests.** `SecretsTest.masksAValueThatIsStillBeingWritten`, and four more rows of `masksTheSecretAndNothingAfterIt`, seen to fail without the fix.

**Cost.** After such an opening, a file that was cut short is masked to its end.
