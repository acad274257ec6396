"""The response and the terms of a mean or a scale: from a list of columns, or from a formula."""

import ast
import builtins
import itertools
import keyword
import re
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from types import MappingProxyType
from typing import Any

import formulaic  # type: ignore[import-untyped]
import numpy as np
import pandas as pd
from formulaic.errors import DataMismatchWarning, FormulaicError  # type: ignore[import-untyped]
from formulaic.materializers import PandasMaterializer  # type: ignore[import-untyped]
from formulaic.parser.algos.tokenize import tokenize  # type: ignore[import-untyped]
from formulaic.parser.types import Factor, Term  # type: ignore[import-untyped]
from formulaic.transforms import TRANSFORMS  # type: ignore[import-untyped]
from formulaic.transforms.contrasts import TreatmentContrasts  # type: ignore[import-untyped]
from numpy.typing import NDArray

from . import arithmetic, integers, mismatches, operands, rowwise, scales
from .bases import Learnt, Variable
from .cells import LABELS, Use
from .errors import InvalidInput
from .table import numeric

UNKNOWN_LEVEL = "a factor has a value that is not among its levels in the data"
ABOVE_A_LIMIT = "for the chance of being above a limit, model the value itself and use a prediction's `exceedance`"
# A string, or a column's name in backticks.
QUOTED = r"""("[^"]*"|'[^']*')|`([^`]*)`"""
WORDS_OF_EXPRESSIONS = {"and", "or", "not", "in", "is", "if", "else", "for", "lambda", "True", "False", "None"}


class Columns:
    """A value and covariates by name. A covariate that is not numeric is a factor.

    Attributes:
        response: The columns that the value is made of.
        predictors: Those that the mean is made of.
        response_expression: The text of the response, unless that is a bare column.
        transformed_response: The same, if it is a transform of those columns.
        divisors: The spreads of the data that the response has been divided by, as in `scale(value)`.
    """

    response_expression: str | None = None
    transformed_response: str | None = None
    divisors: Sequence[float] = ()

    def __init__(self, value: str, covariates: Sequence[str], intercept: bool) -> None:
        self.response, self.predictors, self.intercept = [value], list(covariates), intercept
        self._levels: dict[str, list[Any]] = {}
        if value in self.predictors:
            raise InvalidInput(f"{value!r} is what the mean explains, so it cannot be a covariate")

    def uses(self, *, of_new_sites: bool = False) -> list[tuple[str, Use]]:
        """Each column, with what is done with it."""
        response = [] if of_new_sites else [(self.response[0], Use.NUMBER)]
        return response + [(name, Use.TERM) for name in self.predictors]

    def learn(self, frame: pd.DataFrame, kept: Learnt) -> "pd.Series[float]":
        """Takes the factors' levels from the data, but for those that are `kept`, and returns its values."""
        self._levels = {}
        for name in self.predictors:
            if str(name) in kept.levels:
                self._levels[name] = list(kept.levels[str(name)])
            elif not pd.api.types.is_numeric_dtype(frame[name]):
                self._levels[name] = list(frame[name].astype("category").cat.remove_unused_categories().cat.categories)
        return numeric(frame[self.response]).iloc[:, 0]

    def design(self, frame: pd.DataFrame) -> pd.DataFrame:
        """A column for each coefficient but the intercept. A factor's levels are compared with its first."""
        columns, has_constant = {}, self.intercept
        for name in self.predictors:
            if name not in self._levels:
                columns[name] = frame[name]
                continue
            levels = self._levels[name]
            columns |= {f"{name}={level}": (frame[name] == level).astype(bool) for level in levels[has_constant:]}
            has_constant = True
        return numeric(pd.DataFrame(columns, frame.index))

    def variables(self, frame: pd.DataFrame, coefficient: str | None = None) -> list[Variable]:
        """What its terms on the data's `frame` are made of, or only the term of one `coefficient`."""
        return [Variable(str(it), [it], self._levels.get(it, ())) for it in self.predictors if coefficient in (None, it)]

    def levels_of(self, name: str) -> Sequence[Any]:
        """Those of a column that is a factor by itself."""
        return self._levels.get(name, ())


class Expression:
    """One variable of a formula, which is the only term of its `side`, or a part of that.

    Attributes:
        strings: All that are written in it.
        names: Those that it reads, of columns and of anything else.
    """

    def __init__(self, text: str, side: Any) -> None:
        self.text, self._side = text, side
        constants = (it.value for it in ast.walk(_parsed(text)) if isinstance(it, ast.Constant))
        self.strings = [it for it in constants if isinstance(it, str)]
        self.names = {name for name, _ in _names(_parsed(text), Use.OPERAND)}

    def operands(self) -> list["Expression"]:
        """The largest parts that have a value for each row, as a method or a list has not."""

        def within(node: ast.AST) -> Iterator[ast.AST]:
            for child in ast.iter_child_nodes(node):
                has_values = isinstance(child, ast.Name | ast.Call | ast.Compare | ast.BinOp | ast.UnaryOp | ast.Subscript)
                yield from [child] if has_values else within(child)

        return [Expression(ast.unparse(it), self._side) for it in within(_parsed(self.text))]

    def on(self, frame: pd.DataFrame) -> "NDArray[np.object_] | None":
        """Its values, with a row for each of the `frame`'s. Nothing if it fails."""
        try:
            rows = _widened(frame.filter(list(dict(_uses(self._side)))), self._side)
            classes = {name: operands.class_of(it) for name, it in rows.items()}
            with np.errstate(all="ignore"):
                found, _ = _materializer(self._side, rows, classes)._evaluate(self.text, {}, formulaic.ModelSpec([]))
            found = getattr(found, "__wrapped__", found)
            return np.array(pd.DataFrame(found) if isinstance(found, dict) else found, object).reshape(len(frame), -1)
        except Exception:
            return None


class Formula:
    """As `Columns`, from a formula such as `log(zinc) ~ soil + poly(elevation, 2)`."""

    # The class of each column that an expression computes with. The earliest pickles have none.
    _classes: Mapping[Any, Any] = MappingProxyType({})
    divisors: Sequence[float] = ()

    def __init__(self, text: str, frame: pd.DataFrame, geometry: object) -> None:
        columns = [name for name in frame.columns if isinstance(name, str)]
        # Within a call, Python would take the name `PM2.5` for an attribute.
        dotted = {name for name in columns if "." in name and name.partition(".")[0] not in [*columns, "np", ""]}
        text = re.sub(rf"{QUOTED}|(?<![\w.])[^\W\d][\w.]*", lambda it: f"`{it[0]}`" if it[0] in dotted else it[0], text)
        try:
            text = _with_parts_as_terms(_without_keywords(text, columns), columns)
            # A dot stands for the columns that have a name, and that the response is not made of.
            response = getattr(formulaic.Formula.from_spec(text, context={"__formulaic_variables_available__": ["_"]}), "lhs", None)
            taken = {"", *(name for name, _ in (_uses(response) if isinstance(response, formulaic.SimpleFormula) else ()))}
            parsed = formulaic.Formula.from_spec(text, context={"__formulaic_variables_available__": [it for it in columns if it not in taken]})
            sides: list[Any] = [getattr(parsed, side, None) for side in ("lhs", "rhs")]
            if not all(isinstance(side, formulaic.SimpleFormula) for side in sides):
                raise InvalidInput(f"{text!r} is not a formula such as 'zinc ~ soil + elevation'")
            left, right = ([name for name, _ in _uses(side)] for side in sides)
        except (FormulaicError, SyntaxError) as error:
            raise InvalidInput(f"the formula cannot be evaluated on the columns {columns}: {error}") from None
        self._left, self._right = sides
        self._left_tokens = list(itertools.takewhile(lambda it: not _has_tilde(it), tokenize(text)))
        self._right_tokens = [it.token for it in tokenize(text)][len(self._left_tokens) :]
        self._columns = columns
        self._strangers = [it.token for it in tokenize(text) if it.kind.value == "name" and it.token not in [*columns, geometry, *left, *right, "."]]
        for name in left + right:
            if name not in columns and name not in TRANSFORMS and not hasattr(builtins, name):
                raise InvalidInput(f"the formula cannot be evaluated on the columns {columns}: there is no {name!r}")
        # In the order in which they are written, which the columns of an array follow.
        written = text.partition("~")[2]
        self.response = [name for name in dict.fromkeys(left) if name in columns]
        self.predictors = sorted((it for it in dict.fromkeys(right) if it in columns), key=lambda it: _place(it, written, right))
        if not self.response:
            raise InvalidInput("the formula needs one numeric response")
        self.intercept = any(term == "1" for term in self._right)

    def uses(self, *, of_new_sites: bool = False) -> list[tuple[str, Use]]:
        left = [] if of_new_sites else [(name, Use.NUMBER if use is Use.TERM else use) for name, use in _uses(self._left)]
        return [it for it in [*left, *_uses(self._right)] if it[0] in self.response + self.predictors]

    @property
    def response_expression(self) -> str | None:
        texts = [it.expr for term in self._left for it in term.factors if it.eval_method.value == "python"]
        return next((text for text in texts if _callee(_parsed(text)) != "Q"), None)

    @property
    def transformed_response(self) -> str | None:
        texts = [it.expr for term in self._left for it in term.factors if it.eval_method.value == "python"]
        return next((text for text in texts if not scales.is_linear(_parsed(text))), None)

    @property
    def state(self) -> str:
        """What its terms have learnt from the data, such as a spline's knots. It is empty if that is nothing."""
        with np.printoptions(floatmode="unique"):
            return repr(state) if (state := self._spec.transform_state) else ""

    def expressions_of(self, column: str, *, of_new_sites: bool = False) -> list["Expression"]:
        """Those that compute with a `column`, or name its levels."""
        sides = [self._right] if of_new_sites else [self._left, self._right]
        alone = {it.expr: formulaic.SimpleFormula([Term([it])]) for side in sides for term in side for it in term.factors}
        takes = {(column, Use.OPERAND), (column, Use.NAMED_LEVELS)}
        return [Expression(text, side) for text, side in alone.items() if takes.intersection(_uses(side))]

    def check_what_is_taken_out(self) -> None:
        """Refuses a name that may be misspelt. A saved fit is not asked, since it keeps only the columns that it uses."""
        for name in self._strangers:
            raise InvalidInput(f"there is no column {name!r}, so the formula cannot take it out; the columns are {self._columns}")

    def check_is_by_row(self) -> None:
        """Refuses a term that may mean something else at new sites."""
        for factor in (it for term in self._right for it in term.factors if it.eval_method.value == "python"):
            rowwise.check(_parsed(factor.expr), factor.expr, self.predictors)

    def check_arithmetic(self, frame: pd.DataFrame, written: Callable[[], Mapping[str, Any]] | None = None) -> None:
        """Refuses what would be worked out otherwise than it reads.

        `written` gives the data's columns of dates as they are written. Without it, the `frame` is of new sites.
        """
        of_new_sites = written is None
        # Formulaic takes the left side for terms too, of which `a - b` leaves `a`.
        if not of_new_sites and sum(it.kind.value != "context" for it in self._left_tokens) > 1:
            raise InvalidInput("arithmetic on the left of a formula needs `I()` around it, as in 'I(observed - forecast) ~ 1'")
        if not of_new_sites:
            _refuse_bare_arithmetic(self._right_tokens, {it.expr.replace(" ", "") for it in self._spec.factor_contrasts})
        for side in [self._right] if of_new_sites else [self._left, self._right]:
            if expressions := {it.expr: None for term in side for it in term.factors if it.eval_method.value == "python"}:
                rows = _widened(frame, side).reset_index(drop=True)
                columns = {name: self._classes.get(name, pd.Series)(it) for name, it in rows.items()}
                for text in expressions:
                    spells_dates = arithmetic.check(_parsed(text), text, columns, of_new_sites=of_new_sites)
                    if spells_dates and written and mismatches.minds_spelling(_parsed(text), columns, written()):
                        raise InvalidInput(f"{text!r} {mismatches.RESPELT_DATES}{mismatches.notes(frame)}")

    def learn(self, frame: pd.DataFrame, kept: Learnt) -> "pd.Series[float]":
        """Takes the factors' levels and the bases of polynomials and splines from the data, but for those that are `kept`.
        Returns its values."""
        frame = _without_unused_categories(frame, frame.columns)
        computed = {name for name, use in self.uses() if use is Use.OPERAND}
        self._classes = {name: operands.class_of(frame[name]) for name in computed}
        levels = {text: (Factor.Kind.CATEGORICAL, {"categories": list(them)}) for text, them in kept.levels.items()}
        begun = formulaic.ModelSpec(self._right, transform_state=dict(kept.state), encoder_state=levels)
        self._spec = _matrix(begun, _widened(frame, self._right, names_levels=True), self._classes).model_spec
        values = _matrix(self._left, _widened(frame, self._left), self._classes)
        if values.shape[1] != 1 or values.model_spec.factor_contrasts:
            raise InvalidInput(f"the formula needs one numeric response; {ABOVE_A_LIMIT}")
        spreads = (it.get("scale") for it in values.model_spec.transform_state.values())
        self.divisors = [float(it) for spread in spreads if spread is not None for it in np.ravel(spread)]
        return numeric(pd.DataFrame(values)).iloc[:, 0]

    def design(self, frame: pd.DataFrame) -> pd.DataFrame:
        # An expression may take the codes of categories, which count those that have no rows.
        computed = {name for name, use in _uses(self._right) if use is Use.OPERAND}
        frame = _without_unused_categories(frame, set(self.predictors) - computed)
        design = pd.DataFrame(_matrix(self._spec, _widened(frame, self._right), self._classes))
        try:
            return numeric(design.iloc[:, 1:] if self.intercept else design)
        except InvalidInput as refusal:
            raise InvalidInput(f"{refusal}{mismatches.notes(frame)}") from None

    def variables(self, frame: pd.DataFrame, coefficient: str | None = None) -> list[Variable]:
        terms = [it.term for it in self._spec.structure if coefficient is None or coefficient in it.columns]
        factors = {it.expr: it for term in terms for it in term.factors if it.eval_method.value != "literal"}
        return [self._variable(factor, frame) for factor in factors.values()]

    def levels_of(self, name: str) -> Sequence[Any]:
        alone = (it for it in self._spec.factor_contrasts if [use for use in _uses([Term([it])]) if use[1] is not Use.OPERAND and use[0] == name])
        return next((self._spec.factor_contrasts[it].levels for it in alone), ())

    def _variable(self, factor: Any, frame: pd.DataFrame) -> Variable:
        alone, state, is_by_row = formulaic.SimpleFormula([Term([factor])]), {}, True
        if factor.eval_method.value == "python":
            tree = _parsed(factor.expr)
            is_by_row = rowwise.is_by_row(tree, self.predictors)
            if any(_callee(it) in rowwise.STATEFUL and _callee(it) != "C" for it in ast.walk(tree)):
                # Formulaic keeps the calls of all variables in one table, and only an evaluation shows whose they are.
                calls = _matrix(alone, _widened(frame, self._right), self._classes).model_spec.transform_state
                state = {call: self._spec.transform_state.get(call) for call, learnt in calls.items() if learnt}
                is_by_row &= all(state.values())
        columns = [name for name in dict(_uses(alone)) if name in self.predictors]
        if (coding := self._spec.factor_contrasts.get(factor)) is None:
            return Variable(factor.expr, columns, state=state, is_by_row=is_by_row)
        return Variable(factor.expr, columns, coding.levels, isinstance(coding.contrasts, TreatmentContrasts), state, is_by_row)


def names_in(text: Any) -> list[Any]:
    """What may be columns, in a formula or in a plain name."""
    if not isinstance(text, str) or "~" not in text:
        return [text]
    return [it[2] or it[0] for it in re.finditer(rf"{QUOTED}|[^\W\d][\w.]*+(?!\s*\()", text) if not it[1]]


def _without_keywords(text: str, columns: Sequence[str]) -> str:
    """Within a call, Python would take a column such as `yield` for its own word."""
    words = set(columns) & set(keyword.kwlist) - WORDS_OF_EXPRESSIONS
    # From the last to the first, so that the others keep their places.
    for call in reversed([it for it in tokenize(text) if it.kind.value == "python"] if words else []):
        quoted = re.sub(rf"{QUOTED}|(?<![\w.])\w+", lambda it: f"Q({name!r})" if (name := it[2] or it[0]) in words else it[0], call.token)
        text = text[: call.source_start] + text[call.source_start :].replace(call.token, quoted, 1)
    return text


def _with_parts_as_terms(text: str, columns: Sequence[str]) -> str:
    """Formulaic would take a bare `day.dt.month` for the name of a column."""
    names = (it for it in tokenize(text) if it.kind.value == "name" and it.token not in columns)
    for part in reversed([it for it in names if it.token.partition(".dt.")[0] in columns]):
        text = text[: part.source_start] + text[part.source_start :].replace(part.token, f"I({part.token})", 1)
    return text


def _without_unused_categories(frame: pd.DataFrame, names: Collection[Any]) -> pd.DataFrame:
    frame = frame.copy(deep=False)
    for name in (it for it in frame.select_dtypes("category") if it in names):
        frame[name] = frame[name].cat.remove_unused_categories()
    return frame


def _uses(side: Any) -> Iterator[tuple[str, Use]]:
    """The names in one side of a formula, but for those of the functions that it calls."""
    for factor in (factor for term in side for factor in term.factors):
        if factor.eval_method.value == "lookup":
            yield factor.expr, Use.TERM
        elif factor.eval_method.value == "python":
            tree = _parsed(factor.expr)
            # `Q("a name")` by itself is a term like any other.
            yield from _names(tree, Use.TERM if _callee(tree) == "Q" else Use.OPERAND)


def _refuse_bare_arithmetic(tokens: list[str], factors: set[str]) -> None:
    """Between terms, a power crosses those of a sum, and `/` nests within a factor. Anywhere else they read as arithmetic."""
    _refuse_squares(iter(tokens))
    opened, operand = list[int](), list[str]()
    for place, token in enumerate(tokens):
        is_power = token.startswith(("^", "**")) and "." not in operand and ("+" not in operand or any(it[0].isdigit() for it in operand))
        if is_power or (token == "/" and not any(it.replace(" ", "") in factors or it.startswith("C(") for it in operand)):
            raise InvalidInput(f"between terms, `{token}` is no arithmetic; put that in `I()`, as in 'I(height ** 2)' or 'I(1 / height)'")
        opened += [place] * (token == "(")
        operand = tokens[opened.pop() : place] if token == ")" else [token]


def _refuse_squares(tokens: Iterator[str]) -> tuple[set[str], bool]:
    """Refuses a term that is crossed with itself, unless by two sums. Returns the terms up to a closing bracket, and whether they are a sum."""
    terms, product, is_sum, is_joint = list[set[str]](), list[tuple[set[str], bool]](), False, False
    for token in itertools.takewhile(lambda it: it != ")", tokens):
        if token in ("*", ":"):
            # The parts of `a:b` are no terms of their own.
            if is_joint := token == ":":
                terms[-1:] = [set()]
            continue
        if token[0] in "+-/^*~" or token == "in":
            product, is_sum, is_joint = [], is_sum or token[0] in "+-", False
            continue
        own, is_own_sum = _refuse_squares(tokens) if token == "(" else ({token}, False)
        for shared in (name for others, are_sum in product if not (are_sum and is_own_sum) for name in own & others):
            raise InvalidInput(f"between terms, `*` is no arithmetic, and makes no square of {shared!r}; put that in `I()`, as in 'I(height ** 2)'")
        product.append((own, is_own_sum))
        terms.append(set() if is_joint else own)
    return set().union(*terms), is_sum


def _has_tilde(token: Any) -> bool:
    """Operators that follow each other are one token, as in `~ -1`."""
    return token.kind.value == "operator" and "~" in token.token


def _parsed(expression: str) -> ast.expr:
    quoted = re.sub(QUOTED, lambda it: it[1] or f"Q({it[2]!r})", expression)
    return ast.parse(quoted.strip(), mode="eval").body


def _names(node: ast.AST, use: Use) -> Iterator[tuple[str, Use]]:
    if isinstance(node, ast.Name):
        yield node.id, use
    elif isinstance(node, ast.Call) and _callee(node) == "Q" and node.args and isinstance(node.args[0], ast.Constant):
        yield str(node.args[0].value), use
    else:
        children = list(ast.iter_child_nodes(node))[1 if _callee(node) else 0 :]
        if _callee(node) == "C" and children:
            yield from _names(children[0], Use.FACTOR if len(children) == 1 else Use.NAMED_LEVELS)
            children = children[1:]
        own = _own_names(node)
        yield from (it for child in children for it in _names(child, Use.OPERAND) if it[0] not in own)


def _own_names(node: ast.AST) -> set[str]:
    """Those that its lambdas and comprehensions bind."""
    arguments = {it.arg for it in ast.walk(node) if isinstance(it, ast.arg)}
    return arguments | {it.id for it in ast.walk(node) if isinstance(it, ast.Name) and isinstance(it.ctx, ast.Store)}


def _callee(node: ast.AST) -> str | None:
    return node.func.id if isinstance(node, ast.Call) and isinstance(node.func, ast.Name) else None


def _place(name: str, text: str, others: Sequence[str] = ()) -> int:
    """Where a column is first written: not as a function, a keyword, or a part of one of the `others`."""
    for other in sorted((it for it in others if name in it and it != name), key=len, reverse=True):
        text = re.sub(rf"(?<!\w){re.escape(other)}(?!\w)", "_" * len(other), text)
    found = re.search(rf"(?<![\w.]){re.escape(name)}(?!\w|\s*\(|\s*=[^=])", text)
    return found.start() if found else len(text)


def _needs(frame: pd.DataFrame, side: Any) -> tuple[set[str], set[str]]:
    """The integer columns that some step of an expression needs whole, and those that some step needs as doubles."""
    operands = {name for name, use in _uses(side) if use is Use.OPERAND}
    columns = {name: it.astype(_widest(it)) for name, it in frame.items() if name in operands}
    integer = {name for name, it in columns.items() if pd.api.types.is_integer_dtype(it)}
    trees = [_parsed(it.expr) for term in side for it in term.factors if it.eval_method.value == "python"]
    whole, real = set[str](), set[str]()
    for step in (node for tree in trees for node in ast.walk(tree) if isinstance(node, integers.STEPS)):
        if names := integer & {name for name, _ in _names(step, Use.OPERAND)}:
            spelt, wrapped = integers.needs(step, columns, names)
            whole, real = whole | spelt, real | wrapped
    return whole, real


def _widest(column: "pd.Series[Any]") -> Any:
    if pd.api.types.is_bool_dtype(column) and column.dtype != "category":
        return bool
    if pd.api.types.is_integer_dtype(column):
        return np.uint64 if len(column) and column.max() >= 2**63 else np.int64
    if pd.api.types.is_numeric_dtype(column):
        return float
    return object if isinstance(column.dtype, pd.StringDtype) else column.dtype


def _widened(frame: pd.DataFrame, side: Any, *, names_levels: bool = False) -> pd.DataFrame:
    """Numbers as doubles, since integers wrap round and narrow types lose digits. Integers stay whole where an expression needs
    that. So do labels, unless they are also computed with; then only to name the levels, or to keep all their digits."""
    whole, real = _needs(frame, side)
    labels = {name for name, use in _uses(side) if use in LABELS}
    operands = {name for name, use in _uses(side) if use is Use.OPERAND}
    # The levels of `C(height // 100)` are named as whole numbers too.
    factors = [factor for term in side for factor in term.factors]
    calls = " ".join(factor.expr for factor in factors if factor.expr.startswith("C("))
    others = " ".join(factor.expr for factor in factors if not factor.expr.startswith("C("))
    computed = {name for name in operands if _place(name, others) < len(others)} | real

    def widest(name: Any, column: "pd.Series[Any]") -> Any:
        if isinstance(column.dtype, pd.StringDtype) and name not in operands:
            # Formulaic would make an object of each cell, only to find the levels.
            return "category"
        if not pd.api.types.is_integer_dtype(column):
            # Dates that are a term by themselves are a factor, as text is.
            return object if pd.api.types.is_datetime64_any_dtype(column) and name not in operands else _widest(column)
        if name in whole or (name in labels and abs(column.astype(float)).max() >= 2**53):
            if name in real:
                raise InvalidInput(
                    f"the formula needs {name!r} as integers, but also computes what those cannot hold; "
                    f"write `{name}.astype(float)` there"
                )
            return _widest(column)
        is_named = name in labels or (name not in real and _place(str(name), calls) < len(calls))
        return _widest(column) if is_named and (names_levels or name not in computed) else float

    return frame.astype({name: widest(name, column) for name, column in frame.items()})


def _matrix(terms: Any, frame: pd.DataFrame, classes: Mapping[Any, Any]) -> Any:
    matrix = _evaluate(terms, frame, classes)
    matrix.index = frame.index
    return matrix


def _materializer(terms: Any, frame: pd.DataFrame, classes: Mapping[Any, Any]) -> Any:
    """Formulaic keeps what `scale` or `poly` has learnt under the column's name, with `_` for each sign, or under a random name if
    that is taken. So names that would be alike there are worked out under others."""
    used = {name for name, _ in _uses(getattr(terms, "formula", terms)) if name in frame.columns}
    plain = {name: re.sub(r"\W|^(?=\d)", "_", name) for name in used}
    aliases = {name: f"_{name.encode().hex()}" for name, it in plain.items() if list(plain.values()).count(it) > 1}
    frame = frame.drop(columns=list(set(plain.values()) - used), errors="ignore").assign(**{it: frame[name] for name, it in aliases.items()})
    materializer = PandasMaterializer(frame.reset_index(drop=True), context={})
    for name in used & set(classes):
        for known_as in {name, aliases.get(name, name)}:
            materializer.layered_context.data[known_as] = classes[name](materializer.data[name])
    # NumPy's text is a factor too.
    is_factor = materializer._is_categorical
    materializer._is_categorical = lambda it: (isinstance(it, np.ndarray) and it.dtype.kind == "U") or is_factor(it)
    as_written = materializer._evaluate

    def evaluate(text: str, *rest: Any) -> Any:
        text = re.sub(QUOTED, lambda it: aliases.get(it[2], it[0]), text)
        while apart := _call_apart(text):
            call, name, text = apart
            materializer.layered_context[name] = evaluate(call, *rest)[0]
        return as_written(text, *rest)

    materializer._evaluate = evaluate
    return materializer


def _call_apart(text: str) -> tuple[str, str, str] | None:
    """A call that must be worked out by itself, a name for it, and the expression with that name in its places.

    Formulaic gives what it has learnt from the data to only one of two calls such as `center(h)`, so the other would learn anew
    at new sites. And within such a call, its `Q` cannot see the columns.
    """

    def spelt(code: str) -> str:
        return re.sub(r"_quoted_([0-9a-f]*)_", lambda it: f"`{bytes.fromhex(it[1]).decode()}`", code)

    tree = _parsed(re.sub(QUOTED, lambda it: it[1] or f" _quoted_{it[2].encode().hex()}_ ", text))
    calls = [it for it in ast.walk(tree) if it is not tree and hasattr(TRANSFORMS.get(_callee(it)), "__is_stateful_transform__")]
    # One that takes a lambda's argument cannot be worked out by itself.
    codes = [ast.unparse(it) for it in calls if _own_names(tree).isdisjoint(name for name, _ in _names(it, Use.OPERAND))]
    if (code := next((it for it in codes if codes.count(it) > 1 or it.startswith("Q(")), None)) is None:
        return None
    name = f"_call_{code.encode().hex()}"

    class Naming(ast.NodeTransformer):
        def visit(self, node: ast.AST) -> ast.AST:
            return ast.Name(name) if node in calls and ast.unparse(node) == code else self.generic_visit(node)

    return spelt(code), name, spelt(ast.unparse(Naming().visit(tree)))


def _evaluate(terms: Any, frame: pd.DataFrame, classes: Mapping[Any, Any]) -> Any:
    materializer = _materializer(terms, frame, classes)
    try:
        with np.errstate(all="ignore"):
            matrix = materializer.get_model_matrix(terms, na_action="ignore")
    except DataMismatchWarning as warning:
        raise InvalidInput(f"{UNKNOWN_LEVEL}: {warning}") from None
    except (FormulaicError, SyntaxError, TypeError, ValueError) as error:
        raise InvalidInput(f"the formula cannot be evaluated on the columns {list(frame.columns)}: {error}{mismatches.notes(frame)}") from None
    # A level that the data did not have is taken for the first. Formulaic warns of it, but all threads share the filters of warnings.
    for factor, contrasts in matrix.model_spec.factor_contrasts.items():
        labels = pd.Series(materializer.factor_cache[factor.expr].values.__wrapped__)
        if unknown := set(labels.unique()).difference(contrasts.levels):
            raise InvalidInput(f"{UNKNOWN_LEVEL}: {factor.expr} has {', '.join(sorted(map(str, unknown))[:10])}{mismatches.notes(frame)}")
    return matrix
