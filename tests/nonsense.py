"""Messages with nonsense in every field, in the shapes that the Rust source declares."""

import re
import struct
from contextlib import suppress
from functools import cache
from pathlib import Path
from random import Random
from typing import Any

CRATES = Path(__file__).parents[1] / "crates"
# Where a type is looked for after the file that names it.
FOLDERS = ["record", "ledger", "transport", "ptg", "node"]
BITS = {"u8": 8, "u16": 16, "u32": 32, "u64": 64, "usize": 64}


@cache
def items(text: str) -> list[str]:
    """Splits at the commas outside brackets, up to the bracket that closes the list."""
    found, depth = [""], 0
    for letter in text:
        depth += (letter in "<([{") - (letter in ">)]}")
        if depth < 0:
            break
        found[-1:] = [found[-1], ""] if letter == "," and not depth else [found[-1] + letter]
    return [item.strip() for item in found if item.strip()]


@cache
def source(path: Path) -> str:
    return re.sub(r"//.*|#\[.*\]|\bpub(\(\w+\))? ", "", path.read_text())


@cache
def declaration(name: str, near: Path) -> tuple[str, str, Path] | None:
    others = (path for crate in FOLDERS for path in sorted((CRATES / crate / "src").rglob("*.rs")))
    for path in [near, CRATES / "record/src/record.rs", *others]:
        if found := re.search(rf"^(struct|enum|type|const) {name}\b[ =]*", source(path), re.MULTILINE):
            return found[1], source(path)[found.end() :], path
    return None


def contents(draw: Random, text: str, path: Path) -> Any:
    """Of a struct or a variant, from the text after its name."""
    if text.startswith("{"):
        fields = (field.split(":", 1) for field in items(text[1:]))
        return {name: value(draw, kind.strip(), path) for name, kind in fields}
    parts = [value(draw, kind, path) for kind in items(text[1:])] if text.startswith("(") else []
    return parts[0] if len(parts) == 1 else parts


def value(draw: Random, kind: str, path: Path) -> Any:
    def one(kind: str) -> Any:
        return value(draw, kind, path)

    if kind.startswith("("):
        return [one(part) for part in items(kind[1:])]
    if array := re.fullmatch(r"\[(.*?)(?:; (\w+))?\]", kind):
        count = array[2] or str(draw.randrange(3))
        if constant := declaration(count, path):
            count = constant[1].split(";", 1)[0].split("=")[1]
        return [one(array[1]) for _ in range(int(count))]
    name, _, rest = kind.partition("<")
    match name.split("::")[-1], items(rest):
        case number, [] if number in BITS:
            return (
                2 ** min(BITS[number], draw.choice([7, 16, 32, 64])) - 1 if draw.random() < 0.04 else draw.randrange(5)
            )
        case "u128", []:
            return bytes(15) + bytes([draw.randrange(3)])
        case "f32" | "f64", []:
            return draw.choice([0.0, 1.0, -1.0, 1e-300, 1e300, float("nan")])
        case "bool", []:
            return draw.random() < 0.5
        case "String", []:
            return "a" * draw.randrange(3)
        case "Bytes", []:
            return bytes(draw.randrange(4))
        case "SocketAddr", []:
            # Nothing can listen on these.
            return {"V4": [[127, 0, 0, 1 + draw.randrange(3)], 0]}
        case "Duration", []:
            return {"secs": one("u64"), "nanos": 0}
        case "Option", [inner]:
            return one(inner) if draw.random() < 0.5 else None
        case "Box" | "Arc", [inner]:
            return one(inner)
        case "Vec" | "BTreeSet" | "VecDeque", [inner]:
            return one(f"[{inner}]")
        case "BTreeMap", [key, entry]:
            return {one(key): one(entry) for _ in range(draw.randrange(3))}
    if not (found := declaration(name.split("::")[-1], path)):
        raise LookupError(name)
    keyword, text, path = found
    if keyword == "type":
        return value(draw, text[: text.index(";\n")], path)
    if keyword == "struct":
        return contents(draw, text, path)
    variant, rest = re.split(r"\b\s*", draw.choice(items(text[1:])), maxsplit=2)[1:]
    return {variant: contents(draw, rest, path)} if rest else variant.lower() if name == "Role" else variant


def message(draw: Random, kind: str, file: str) -> Any:
    """A value of a type that this file names. Variants that hold a library's types are passed over."""
    for _ in range(1000):
        with suppress(LookupError):
            return value(draw, kind, CRATES / file)
    raise LookupError(kind)


def compact(message: Any) -> bytes:
    """Postcard's encoding. A tuple is a struct, and a variant or an option is a tuple that begins with its number."""
    match message:
        case tuple():
            return b"".join(map(compact, message))
        case list():
            return compact((len(message), *message))
        case str():
            return compact(len(message)) + message.encode("ascii")
        case float():
            return struct.pack("<d", message)
    return bytes([message]) if message < 128 else bytes([message % 128 + 128]) + compact(message // 128)


def spoilt(draw: Random, message: Any) -> Any:
    """The same, but for one number, word or length."""
    match message:
        case list() if not message or draw.random() < 0.3:
            return draw.choice([[], message[1:], message * 2, [*message, 1]])
        case list() | tuple():
            [nth] = draw.choices(range(len(message)), [len(compact(part)) ** 0.5 for part in message])
            return type(message)([*message[:nth], spoilt(draw, message[nth]), *message[nth + 1 :]])
        case str():
            return draw.choice(["", "spacetime", "network", "nested", "nugget"])
        case float():
            return value(draw, "f64", CRATES)
    return draw.choice([0, 1, 2, 17, 32, 2**16, 2**32 - 1, 2**64 - 1])
