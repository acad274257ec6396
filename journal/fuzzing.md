# Fuzzing the parsers
