# N50: an input rule for all but TCP was taken for a rule for TCP

**Found by** a model testing the fixes to the adapters. It is what [N40](N40-input-chain-stops-neighbour-discovery.md) left.

**How it showed.** `meta l4proto != tcp drop` stopped a server's neighbour discovery, and the answer was a complete `no_fault`.

**Cause.** The pattern for a field such as `tcp dport` also matched `tcp drop`.

**Fix.** A protocol's name after `!=` does not limit a rule to it.

**Test.** The rule in N40's test now has this form. Only the finder's script was seen to fail before.

**Cost.** None.
