# N76: more forms of a long secret were stored

**Found by** a model reading the masking as a critic. It is what [N65](N65-secret-stored-before-its-value-closes.md) left.

**How it showed.** With `--no-secrets-in`, values were kept below `password += """`, `password.old = """`, a bare `passwords`, a YAML item that is a lone dash, a list whose first line also opens a quote, and the first line of an SSH2 or OpenVPN key.

**Cause.** Each was a form that `Secrets` or `LongValue` did not know.

**Fix.** They know them. A list goes on to the later of its closing quote and its closing bracket.

**What failed.** Following every keyword of a line, and not only the first: in `password: "my-secret"` the second one leaves a quote open, and masks the lines below. So does taking any `word.suffix:` for an assignment, in `"auth.example.com:443"`. Both were left out.

**Test.** Rows of `SecretsTest.masksTheSecretAndNothingAfterIt`. The old and new masking were also compared on 347 ordinary files.

**Cost.** None seen in those files.
