# Secrets stored in the clear (N96)

**How it showed.** A model that reviewed 8018822 put `switch = "Tr0ub4dor"` under `[passwords.prod]`, and found it in `export`. With `--no-secrets-in`,
so was `API_KEY_PROD=...`. The same code had been mended several times before, each time for one more form.

**The cause.** The list of harmless words was right about commands, and was applied everywhere. `switch leaf-1` names a switch. In `switch = X`, the word
is a label that someone chose, and X may be that switch's password. A special case covered this under an indented heading, but INI and TOML sections and YAML
lists have no indent. The other list, of words for secrets, looked only at the end of a name or heading.

**The rule: keep only what is known to be harmless where it stands.**

- A name or long number is kept after its word in a command, or as the value of a listed setting. `DEV=X` and `switch,X` are neither.
- It is kept only if every heading above it is known, sections and lists included. This replaces the special case.
- A keyword counts in any part of a label: a setting's name, a line's first word, or a section.

| Option | Result |
|---|---|
| Add `logins` and dotted sections to the words for secrets | Mends the two reports, and leaves `[accounts]` |
| Mask every assigned value | `mtu = 9000` and `interface: eth0` become unreadable |
| Look for keywords inside every word | Not tried on files: masking precedes parsing, so `vrf AUTH_ZONE` would hide a route from the FRR dialect |
| The rule above | 21 new test cases failed before, and pass. No line that the tests keep readable changed |

**The cost.** Under a heading with one unknown word, as in `group UPLINK {`, an AS number is now masked. Its edit still shows, by the fingerprint.
A line that is newly masked has a new key, so it is listed once as a change after the upgrade.

## Checked by a model that wrote none of it

It planted about 110 secrets in INI, TOML, YAML, JSON, env, XML, CSV, TSV and vendor files. By default 11 were kept, and none from a vendor's file.

| Kept in the clear | Now |
|---|---|
| `interface,X` and `port;X`: a listed setting kept its value after any separator | Only after `:` or `=` |
| `switch<TAB>X` | A row of a table is no command |
| JSON without indents | A block with an unknown heading lasts until its bracket closes |
| Under `[ passwords ]`, `[2fa]` or `[hosts.'lab-1'.passwords]`, which were not seen as sections | Any line in brackets may hide what follows. Only a plain heading ends a section, since a list looks alike |
| With `--no-secrets-in`: `<token_prod>`, `--api-key-prod X`, `ENV API_KEY_PROD X`, `define('API_KEY_PROD', X)` | Tags, options and variables' names are labels too |

**What is left.** A line that reads as a command and is none, such as `set SWITCH X`, or `switch X` inside unindented XML. With `--no-secrets-in`, whatever no word on its line or above it marks.
