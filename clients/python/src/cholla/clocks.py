"""The clock of a column of moments. Formulas take hours and days on it, and new times without a zone are on it."""

from datetime import timedelta, timezone, tzinfo
from typing import Any
from zoneinfo import available_timezones

import pandas as pd

from .errors import InvalidInput

SEVERAL_OFFSETS = "Etc/Universal"
"""The zone of moments that were written with different offsets. It is another name for UTC, so a saved fit keeps it."""


def as_written(moments: "pd.Series[Any]", found: Any) -> "pd.Series[Any]":
    """Moments in the zone that the cluster has `found` by its name or by their offsets. Text in UTC gets none."""
    least, most = found.get("offsets") or (0, 0)
    if name := found.get("zone"):
        zone = name if name in available_timezones() else SEVERAL_OFFSETS
    elif least == most == 0 and not (found.get("zoned") and found.get("declared")):
        return moments
    else:
        zone = timezone(timedelta(seconds=least)) if least == most else SEVERAL_OFFSETS
    zoned: pd.Series[Any] = moments.dt.tz_localize("UTC").dt.tz_convert(zone)
    return zoned


def of_objects(column: "pd.Series[Any]") -> "pd.Series[Any]":
    """Python's dates or moments as a column of pandas, in their own zone."""
    zones = {str(zone): zone for zone in (getattr(cell, "tzinfo", None) for cell in column.dropna())}
    if not any(zones.values()):
        return pd.to_datetime(column)
    if "None" in zones and set(zones) != {"None", "UTC"}:
        raise InvalidInput(f"a time in {column.name!r} names no time zone, and others do; give each its zone")
    zone, *others = filter(None, zones.values())
    return pd.to_datetime(column, utc=True).dt.tz_convert(SEVERAL_OFFSETS if others else zone)


def check_has_one(column: "pd.Series[Any]") -> None:
    """Refuses a column of a formula whose local hours and days no one zone gives."""
    if str(getattr(column.dtype, "tz", None)) == SEVERAL_OFFSETS:
        raise InvalidInput(
            f"the times in {column.name!r} have several offsets, so a formula cannot tell their time zone; "
            'give a frame whose times have their zone, make the term a column of its own, '
            'or take them as text with reading={"dates": "none"}'
        )


def read_on(zone: tzinfo, moments: "pd.Series[Any]", found: Any) -> "pd.Series[Any]":
    """Naive moments of new sites, on the clock of the data's `zone` unless the cluster has `found` them in UTC."""
    in_utc: pd.Series[Any] = moments.dt.tz_localize("UTC")
    if found.get("zoned"):
        return in_utc
    local: pd.Series[Any] = moments.dt.tz_localize(zone, ambiguous="NaT", nonexistent="NaT")
    is_doubtful = local.isna() | (str(zone) == SEVERAL_OFFSETS) | ((local != in_utc) & bool(found.get("offsets")))
    if (is_doubtful & moments.notna()).any():
        raise InvalidInput(
            f"a time in {moments.name!r} names no time zone, and the data's clock does not settle it; "
            "give every time its offset, as in +01:00"
        )
    return local
