# A covariance in one file

> A covariance in one file, with named parameters.

**Problem.** Thirty files named the nugget or the smoothness, and a new covariance would have touched about 38: the
generator, the API's four-field struct, the optimizer's three axes, each command, and both clients.

**What is done.** A `Family` states a correlation function and its *shape* parameters. A `Model` is a family with a value for
each parameter. Everything else reads names, domains and roles from the model, and the clients read them from
`GET /v1/covariances`.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is the trait called? | Only to fill the generator's tables, so one SIMD kernel serves all families and a family may be slow | A trait method that fills a panel: each newcomer would have to write vector code, with the same bits on every CPU |
| What if no polynomial follows the function? | Each octave of a table is compared with the family. One that fails is computed entry by entry | Trusting the fit: at the corner of a compact support the error bound would be false |
| What holds a model's values? | An array of 16, so that a model is copied like a number | A map of strings, which every kernel's caller would clone |
| What travels between nodes? | The names | A place in the list of families, which two builds could read differently |
| What does the API take? | `parameters` as an object of names, and a `covariance` beside it. An absent `covariance` is the Matérn, so old requests and saved records read as before | The name inside `parameters`, which would no longer be all numbers |
| How does the optimizer treat a parameter? | By its `Role`. The data suggest the start and bounds of a variance, a range and a nugget; a shape states its own | Bounds from the domain: a smoothness of 1e-200 is valid, and is no place to search |

These were decided by argument. None of the alternatives was built.

Two details were needed to keep old promises. A request's parameters are put in the model's order before they are saved, so
that a request which is sent again in another order is still recognized by its idempotency key. And Python's `Parameters`
stays a named tuple, but is a class of our own: tuples made by `namedtuple` at run time cannot be pickled, and users send
parameters to worker processes.

## The test

The powered exponential was added as [CONTRIBUTING.md](../../CONTRIBUTING.md) says, in one file and one line, passed the tests of
all families, and was fitted from the shell, Python and R. That was a rehearsal by the author of the guide, and the family was not kept.
