# N43: a secret below its keyword was stored unless it was indented

**Found by** a model testing the config adapter.

**How it showed.** In a file given with `--no-secrets-in`, values were exported in the clear after `password = """`, `api_key = <<EOT`, `password \`, `secrets = [`, `<password>` and `"password":`.

**Cause.** A value was followed by its indent alone.

**Fix.** `LongValue` also follows it to its closing quote, bracket, tag or here-document's word, and over backslashes. Without `=` or `:`, an opening character counts only if it stands alone, since a router's password may begin with one, and masking the rest of its file would hide its routes.

**Test.** Eight rows of `SecretsTest.masksTheSecretAndNothingAfterIt`, which failed before, and four that must not go on to the next line.

**Cost.** The line after an empty `password:` is masked even if it is another key. Newly masked lines look new once.
