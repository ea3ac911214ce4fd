# W6263: `tuples` refused a table that was only empty

**Found by** a model testing the answers of `why` on one healthy node.

**How it showed.** On a healthy fabric, asking the monitor for `link_down` gave 400.

**Cause.** To catch typing errors, a table had to be a switch's, or one that the same device had declared or recorded.

**Fix.** The model's other tables count too, and any that an app declares.

**Test.** `BrowserTest`.
