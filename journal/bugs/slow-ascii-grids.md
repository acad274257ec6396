# Large ASCII grids are slow to read (open)

**Found** by independent testing. For 2,000 by 2,000 cells, R takes 41 processor seconds and 585 MB, where 555d46dc took 1.4 s and 226 MB. Python takes 738 MB, where it took 292.

**Cause.** To keep a grid's digits and gaps, both clients now make a string of every cell (`decoding.R`, `decoding.py`).

No fix has been tried. It has no test, since that would go by the clock.
