"""A black-box check of Cholla's promises under faults. See README.md in this folder."""
