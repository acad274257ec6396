# Among threads, a new level was taken for the first

**How it showed.** A term such as `C(height // 100)` met a level that the data lacked, and the prediction was answered. Suspected by a tester of the clients, and shown by their developer.

**Cause.** The refusal rested on turning Formulaic's warning into an error. All threads share the filters of warnings, so another that put them back at that moment undid it.

**Fix.** The client compares each factor's values with its levels itself, and touches no filter. Nor does it when it tries a formula's integers, where two threads could have left all warnings ignored.

**Tests.** `tests/bugs/clients/threads_take_a_new_level_for_the_first.py`.

Cost: Formulaic's warning is shown before the refusal.
