"""Packages that only some users need."""

import importlib
from typing import Any


def geographic(name: str) -> Any:
    """Imports one of the packages for coordinate systems, vector files and rasters."""
    try:
        return importlib.import_module(name)
    except ImportError as error:
        raise ImportError(f"this needs {name}; run: pip install 'cholla[geo]'") from error


def belongs_to(thing: object, package: str) -> bool:
    """Whether an object is one of that package's, without importing the package."""
    return any(kind.__module__.partition(".")[0] == package for kind in type(thing).__mro__)
