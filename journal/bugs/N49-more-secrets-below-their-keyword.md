# N49: more forms of a long secret were stored

**Found by** a model testing the fixes to the adapters. It is what [N43](N43-secret-below-its-keyword.md) left.

**How it showed.** With `--no-secrets-in`, 18 of 21 further forms were exported in the clear, such as `<password type="plain">`, `secret web {` and `password = r"""`. The default masked them all.

**Cause.** The opening sign had to begin the value, brackets inside quotes were counted, and any closing tag ended an element.

**Fix.** A value goes on while anything that its first line left open is open, wherever on the line that stands. An element ends with its own tag. A sign that nothing closes within 1,000 lines is taken for a character of the secret. This stays a net for mistakes: only the default, which keeps no unknown word, is safe for every syntax.

**Test.** Seven more rows of `SecretsTest.masksTheSecretAndNothingAfterIt`, and three that must not go on. Only the finder's script was seen to fail before.

**Cost.** None.
