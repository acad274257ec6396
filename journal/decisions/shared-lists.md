# No list that every change edits

> A file for each change, no index of the journal, and default demands for new tests.

Between 555d46dc and 2bd36ceb, 77 to 104 commits each edited the changelog, the journal's list of bugs, and the tests' table of demands. Changes that were made side by side met there.

| List | Now | Instead of |
|---|---|---|
| The changelog | a file in `changes/`, which `scripts/changelog` moves in before a release | towncrier, which needs a configuration and a kind for each fragment, for what a dozen lines of shell do |
| The journal's two indexes | `scripts/journal` prints each entry's first lines. The old index's descriptions became those summaries | a generated file in the repository, which would still change with every entry |
| The tests' demands | written only by `scripts/test --record`. A new test has a default | declaring them in each test, where nobody would measure them again |

The journal's 611 files were sorted into `decisions`, `bugs` and `runs`, and all were kept. `tests/test_documents.py` now follows their links too.
The old list of bugs also had what each fix cost, so it stays as [a record](../runs/bugs-since-04f2766.md).

`tests/bugs/open.txt` and the README's known issues are still edited by hand. They change only when a bug opens or closes.
