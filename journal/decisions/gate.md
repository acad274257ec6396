# One gate for every route

> A handler reaches the node only through what the gate gives it: a watched token, its analyst's turns, reserved memory and cancellation.

**Problem.** Each route checked its token, took its turn and reserved its memory by itself, and [nine bugs](../bugs/shares-route-by-route.md) were places where one had not.
The ledger had no share at all: 3,000 clients that listed datasets made another analyst's evaluation of 10 ms take 30 s, and the leader changed.

## Turns

The options were compared by reasoning, and only the last was built.

1. *A rate for each token.* Requests differ a thousandfold in cost, and any rate that stops the dear ones slows a batch of cheap ones.
2. *A few requests at once for each analyst.* A long poll or a slow upload would hold a place, so each route would again have to say when it is only waiting.
3. **Turns by measured time** (`ledger/src/turns.rs`). An analyst's steps run freely for a millisecond. They then queue until the thread has polled its sockets and run all else that is ready.
   That needs no table of costs, and a lone analyst loses one idle poll of the sockets in each millisecond. Chosen.

On a node, every step of a handler and of its answer takes a turn. At the leader only the look at the record does. A write there holds admission's lock at times,
and must not wait in an analyst's queue with it, so writes are bounded by number: 256 for each analyst.

Turns alone would let the leader's queue outgrow the callers' timeouts, after which they call again and take the leader for unreachable. So each node lets an analyst have 64 reads
and 128 orders under way, and the rest wait there without a timeout. For floods through many nodes, the leader answers `Unavailable` after one beat in its queue, and the node pauses.

What is the same for everyone is fetched once for all who wait (`http/rounds.rs`): what the cluster could lose, and a node's readiness. A round begins after its clients have asked, so no answer is stale.
`/v1/ready` therefore costs the leader about 40 small reads a second for each node, however often it is asked. To answer it from heartbeats alone would cost nothing,
but a rollout relies on its being true of that moment.

## Tokens

Each token in use on a node has one watch, which asks the leader every second. It ends the token's requests and frees its connections' places.

A request whose token is being watched no longer begins with a question to the leader. Each of its calls carries the token anyway. If it has waited for anything since its last call,
the gate asks once more before the answer leaves. Two kinds are exempt: a request that has given an order, which the ledger has judged, and a long poll, which must not wait out an election.
This replaced nine checks in handlers, and the submission's own shortcut.

## Measured

Three nodes shared four busy cores, in the profile `quick`. The figures before are of 9fbc293f.

| | Before | After |
|---|---|---|
| another's evaluation of 100 sites, beside 3,000 clients that list ten datasets of 1,024 parts | 30 s, and the leader changed | 0.2 s at most |
| another's upload, evaluation and deletions, beside 3,000 clients on each route for analysts in turn | not run | 0.1 to 0.8 s, and no change of leader |
| a point of 50 sites, from one thread (three alternating runs) | 12.0, 12.0, 15.3 ms | 14.0, 13.9, 12.0 ms |
| the same, from 12 threads on one token | 3.4, 3.1, 5.2 ms | 2.8, 2.8, 3.8 ms |
| the same, from 200 | 2.1, 2.0, 3.3 ms | 1.8, 1.8, 2.7 ms |

## Costs

- A client that keeps its connection open costs the leader a read a second, for each token and node, even while it is idle.
- For up to a second after a revocation, a request on such a connection may begin, and an upload may be charged. It gets `unauthorized`, and nothing stays.
- A long poll whose answer is over 8 KiB makes two calls a second, and waits for an election to end.
- `/v1/ready` may take 50 ms longer when it is asked in quick succession, and a second longer among a thousand nodes.
- Listings use a query of format 26. Under an earlier leader they are as dear as before.

## What is left

- An analyst's own requests are served step by step, in order. Amid a flood of their own, a request of several steps waits for the whole queue at each.
- A long poll that hangs up [frees its place before the leader has let go of it](../bugs/polls-that-hang-up.md).
- One step is not divided. The dearest is a status, which goes through every file.
- A download or a listing keeps its memory while it is read at 4 MB/s or more.
- Pages of old results are read in the order of their asking, as far as each analyst's share of memory lets them through.
