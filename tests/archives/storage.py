"""A table as one file, a folder, a glob or a partitioned Parquet table."""

PIECES = "a", "2023/b c", "2023/late/ü", "2024/d [1]"


def store(random, table, folder):
    """Returns the path that stands for the table."""
    form = random.choice(["file", "folder", "glob", "partitions"][: 1 if folder.name == "new" else 4])
    ending = random.choice(["csv", "csv.gz", "parquet"])

    def write(rows, name):
        path = folder / f"{name}.{ending}"
        path.parent.mkdir(parents=True, exist_ok=True)
        rows = rows[random.permutation(rows.columns)]
        if random.random() < 0.3:
            rows = rows.rename(columns=lambda name: name if name in "xyz" else name.upper())
        (rows.to_parquet if ending == "parquet" else rows.to_csv)(path, index=False)
        return path

    if form == "file":
        return write(table, "all")
    if form == "partitions":
        columns = random.choice(["type", "t", "run", "kind", "error"], random.integers(1, 3), replace=False)
        folder = folder.with_suffix(random.choice(["", ".parquet"]))
        table.to_parquet(folder, partition_cols=columns.tolist(), index=False)
        return folder / random.choice(["", "**/*.parquet"])
    # A piece may have a single row.
    pieces = random.permutation([*range(len(PIECES)), *random.choice(3, len(table) - len(PIECES))])
    for nth, name in enumerate(random.permutation(PIECES)):
        write(table[pieces == nth], name)
    (folder / "latest").symlink_to(random.choice(["2024", "."]))
    (folder / random.choice(["_SUCCESS", ".notes"] if form == "folder" else ["README.md"])).write_text("no table")
    return folder / ("" if form == "folder" else f"**/*.{ending}")
