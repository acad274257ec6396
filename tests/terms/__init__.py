"""A seeded search for terms that mean something else in some role, client or use. See README.md."""
