# The on-call page: its session, its build, and what it lists

## A token, not a cookie

The page has to keep working when the node that served it dies. A cookie cannot do that: it goes to one
host, and to the other nodes it would be a third-party cookie. On loopback it has the opposite fault, since
cookies ignore ports, and every local HTTPS service would receive it.

| Option | Why not, or why |
|---|---|
| A cookie, with sessions in a node's memory | Dies with the node |
| A cookie, signed with a key that nodes share | Still one host, and a new secret to hand out |
| A token in a header, signed with the node's own key | Chosen. Any node checks it against the authority and the revocations that it already has |

The price is that a script on the page could read the token. So the page runs under a policy with no inline
script and with trusted types, and Preact writes all recorded text as text. Writing the CORS rule showed an
older hole: a browser that holds an admin's certificate would send it with another site's POST. A request
with an `Origin` is now never known by its certificate.

The one-use ticket lives only in its node's memory, so "once" needs no agreement. It travels in the
fragment, because chat programs fetch pasted links.

## Building with only a JDK

Preact and uPlot come as WebJars, and esbuild as a native binary from mvnpm. I wanted its builds for macOS
and Arm too, but could not fetch them, and would not commit a dependency that I had never resolved. There
the build takes `-Desbuild=PATH`, or leaves the page out. swc4j has builds for more platforms but does not
bundle; I did not try it. The path drawing has no layout library, since two paths are a line that forks.

## Measured

On a 32-core machine with a load average between 100 and 200, in headless Chromium:

| | |
|---|---|
| From navigation to a drawn proof of 2,000 vertices, all of them causes of one open vertex | 840 ms |
| From the click to the verdict on the demo's 954 switches, three times | 935, 358, 268 ms |
| The `losses` command on that fabric, the JVM's start included | 3.4 s |
| The 17 browser tests, with the cluster and its scenario | 1.2 min |

On the Tallgrass fabric I expected the lists to be slow: 5,376 racks to complete, 6,120 devices lagging. They were not, since
both are cut before they are drawn. The wide proof was: 540 to 750 ms, of which the answer took 130, and 2,000 rows buried
the other switches. Drawing 20 causes, and always those on the way to the guilty one, made it 210 to 330 ms.
A virtual list would have kept the rows in the way. [Today's figures](../runs/costs-of-parts.md#the-page).

## Which pairs losses and impact list

At first they went by the counts alone. That listed drops during convergence, left out a broken pair that sent nothing, and
refused the windows of 23 generated incidents in 200. So the test could check only what the counts and the truth agree on.

| Option | Outcome |
|---|---|
| Trace every pair | Kept up to 50 racks. Tallgrass has 29 million pairs |
| One pass over all tables for each destination | Rejected on paper. It reads the whole state, 42 million records there |
| Start from the window's changes | Rejected on paper. It misses older faults, and nothing leads from a change to its entries |
| Let the counts choose the pairs, and trace those | Kept for larger fabrics. The list says that idle pairs are left out. The window is still bounded, since every ToR's every second is decoded; lifting that needs an index of drops in the store |

On the demo's 954 switches either command takes 2 s, the JVM's start included.

`why` describes a spell at its end, which is not enough for `impact`: a line that was removed while another fault kept the spell
going had an impact too. So each leak is diagnosed at its end and soon after its start. With "soon" at 250 ms, 6 of 270
incidents lacked a pair, mostly because a decoy had changed the causes by then. At 20 ms two were left. One was the truth's fault, which
scored a stretch within convergence. The other showed a [wrong trigger](transients.md).

Those two moments still missed 1 in 100, where a pinned route, say, was a cause only while a drain lasted. So it also asks before each change
in the entries that the trace read. That made 2 of 240 list a pair too many, because a replay just after a failure blames it for its own
transient, and so moments within 100 ms after one are moved. A change that matters for a few milliseconds, or only while
a hidden fault is absent, is still missed. Asking before every change in the fabric would find it, but there are thousands a second.

## What the screenshots showed

The drop's label was clipped. "ECMP, 1 of 1" was noise. Marking every vertex that the other tree lacks
marked nearly all of them, so only a switch's own entries are marked now. Closed rules took five lines each.
A source with no counts showed "0 lost" under a verdict of total loss.

## Sessions, and a node that dies

As of f3c83a8.

A session is a reader's, even if an admin made the link, and cannot make further links. It is a token
signed by one node, which every node can check. The browser keeps it in local storage and sends it in a
header. There is no cookie, and a request with an `Origin` header is never known by its certificate, so
another site cannot act for the reader. *Sign out* removes the token from the browser; only a revocation
ends a copy of it.

A browser is signed in at one node's address. `ui` picks the first node while it answers, so that a
team's links go to the same one.

### When a node dies

An open page asks the next node when one fails, or is silent for 1.5 s, or 20 s for Losses and Changes. It shows the reply of a node that is cut off
only if no other comes within a second. To reach the others the browser must trust
`ca.pem`: clicking through the warning covers one host only, and the page says so when it can reach no other.
To reload the page of a dead node, run `ui` again and change the address in the link.
