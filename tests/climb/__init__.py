"""A search that climbs on error divided by bound. `__main__.py` says how to run it."""
