# W669: `why to 2 from 1` answers about 2 to 1

Found by a model testing the clients. `PairOptions` threw both words away and went by the order.

**Fix.** The words decide, for `why`, `trace` and `packets`. Those that leave the source open, such as `to 1 to 2`, are refused. **Test.** `PairOptionsTest`. It costs nothing.
