"""Runs every check of the project from one queue. `scripts/test` calls it, and CONTRIBUTING.md describes it."""
