# The Python and R clients

> Python and R.

**Problem.** The distributed peers lose statisticians at installation. The clients must install in one command, feel
native, and never turn a fault into a wrong number. They hold no numerics. Times here are from a shared 32-core machine
under other load.

## HTTP, with the program beside it

Not tried, and why. *Bindings to the Rust client* (PyO3, extendr) would put a compiler between an R user and a remote
cluster, and a node that ran out of memory would take the session with it. *Calling the command line* for each
likelihood would upload the data each time. So each client speaks HTTP, at the price of writing the retry loop three
times. Twenty likelihoods of 300 sites took 0.5 s from R, so the round trips do not matter at any real size.

The wheel uses maturin's `bin` bindings, and builds in the workspace's `target`. After `cargo build --release` the
tests' `pip install` left the binary as it was, and the whole test took 7 s. The binary is not stripped (96 MB),
since that would mean a second build.

## A local cluster

`cholla up` needs a folder and outlives a parent that is killed. The command line already had scratch clusters that
pipes clean up, so the hidden `cholla embed` lends one: it prints its URLs and token, and ends when its standard input
closes. Neither client needs an exit handler. A test ends Python with `os._exit` and waits for the folder to vanish.

## A wrong answer, from a fork

I had thought about threads and not about `fork`. Trying `mclapply` over four variances gave

    -582.1528 -582.1528 -582.1528 -507.1291     where the answers are
    -582.1528 -516.6144 -504.9103 -507.1291

with no error. The workers had inherited curl's kept-alive socket, and read each other's responses. I had assumed that a
new handle meant a new connection. R now keeps no connection (0.53 s before and 0.49 s after, for the twenty likelihoods).
Python had the same design, and now keeps a pool for each process id. Both have a test.

## Smaller traps

- jsonlite 1.8.4 writes 15 digits even when asked for 17, and so does `write.csv`. The R client formats numbers itself.
- Idempotency keys must not come from R's generator: after `set.seed(1)`, a new request would repeat an old key.
- A covariate called `z` would make the sites three-dimensional, so reserved names are sent in parentheses.
- `loglik` is minus infinity at a singular or out-of-domain point, because an exception would end an optimizer's run.
  Other failures do raise: an outage must not look like a bad point.
- R's curl turns Ctrl-C into an ordinary error, which the retry loop would have taken for a dead node.

## Against fields and scikit-learn

On 600 sites and three nodes, log-likelihoods agree to 1e-8, coefficients to 1e-6, and kriging means and variances
within the bounds that the cluster states. fields' REML leaves out terms that depend on the variance; the test adds them
(`docs/parameters.md`). GpGp and ExaGeoStat were not run.

## The tutorial on the real file

24,263 sites after dropping repeats, on 12 cores. In the shell the fit took 83 s (49 evaluations), the 19,200-point map
45 s, and the fit with covariates 92 s. The whole Python part took 147 s and the R part 209 s, with the same estimates.
The map puts the peaks on Paris, Antwerp and the Ruhr.

- I expected dropping repeated rows to give a positive nugget. It still goes to its bound, and the tutorial says so.
- The shell's log-likelihood was 31695.467, against 31695.486 from Python and R. awk writes six digits unless told
  otherwise, and the tutorial now tells it.

## Digits lost on the way in

`Model("data.csv")` read the file with pandas' default parser. In pandas 2.3.3 that changed 91% of 10,000 random numbers below 0.001, by up to
1e-12 of their size, so the cluster answered for other data than the file held. The test that files and frames give the same bits had missed
it. pandas 3.1.2 changes none, and warns at the option that mends version 2, so the client passes it by version.

## The user's own files

**The cluster still reads only plain numeric CSV.** Renaming, dropping gaps and expanding factors happen in the clients and the
command line. The alternative was to send the raw file with a description of its columns. Then a node would parse untrusted
Parquet, and a dataset's hash would no longer say what is computed on. Neither was timed.

- **Geographic formats are optional in the clients,** because GDAL is far larger than the program.
- **R reads Parquet through the program,** since Debian has no R package for it, and we could not have tested another.
- **A column with both text and numbers is a mistake, not a factor,** on the command line. One typo would otherwise give thousands of levels.
- **A saved Python fit is JSON and Parquet in a zip file,** and holds the data, which kriging needs. A pickle used to hang for 61 s, retrying
  a cluster that had ended with its session. It now asks each node once, and then uses the default cluster.
- **Covariates stop at 100, not 24.** Nothing in the check limits them, and 100 agree with the exact values by both methods. But an answer
  holds their covariance matrix as JSON, which at 200 would come near the ledger's limit of 1 MiB.
- **A wrong guess:** that formulaic can list a formula's columns without data. It misses those inside `poly()`, so the formula is evaluated once to find them.
