"""A seeded search for wrong answers among combinations of features, through the shell, Python and R. See README.md."""
