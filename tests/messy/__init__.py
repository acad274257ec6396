"""A seeded search for misread files, frames and formulas. See README.md."""
