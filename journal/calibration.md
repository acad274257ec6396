# What the statistics mean

**Problem.** The tests compared each answer with dense algebra of the same formula, so they could not see a formula that misleads.
[A true shift was rejected in every dataset](bug-surplus-jacobian.md) while all of them passed.

**Method.** `tests/calibration.py` draws data from a model, fits or screens them with that model on a real node, and counts events.
