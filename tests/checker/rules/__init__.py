"""One function a promise. Each takes a `History` and yields the ways in which it was broken."""
