"""A detection limit is named as one at every door, and its row is never dropped in silence."""

import cholla
import pandas as pd
import pytest
from asking import POINT, Question, at_the_shell, in_python, in_r

CELLS = ["<1.5", "< 1,5", ">200", "≤0.5", "<LOD", "<=2", "BDL"]


def table(folder, cell, name="data.csv"):
    values = [cell if nth == 3 else 2 + nth * 7 % 11 for nth in range(20)]
    rows = "".join(f"{nth * 37 % 101};{nth * nth % 53};{value}\n" for nth, value in enumerate(values))
    (folder / name).write_text(f"x;y;value\n{rows}")
    return folder / name


def test_every_door_names_it(tmp_path, cluster, connection, run, r_library):
    """Each door is asked to drop rows with gaps."""
    asked = {it: Question(table(tmp_path, it, f"{nth}.csv"), "is a detection limit") for nth, it in enumerate(CELLS)}
    from_r = [in_r(asked, cluster, run, r_library, tmp_path, read) for read in ("identity", "cholla_read")]
    for cell, question in asked.items():
        for found in at_the_shell(question, cluster), in_python(question, connection), *(it[cell] for it in from_r):
            question.check(found)
            assert "row 4" in found and not any(word in found for word in ("remove", "drop", "missing", "gap")), found


@pytest.mark.parametrize("cell", ["ND", "n.d.", "0.3 U", "0.3UJ", "ND (0.5)", "ND<0.5", "below LOD", "trace"])
def test_a_cell_that_may_be_one_is_not_advised_away(tmp_path, connection, cell):
    with pytest.raises(cholla.InvalidInput, match="If it marks a detection limit, such rows are needed"):
        cholla.Model(table(tmp_path, cell), drop_missing=True, cluster=connection)


def test_to_name_it_a_gap_brings_a_warning(tmp_path, connection, capsys):
    model = cholla.Model(table(tmp_path, "<1.5"), missing="<1.5", drop_missing=True, cluster=connection)
    assert model.n == 19
    assert "'<1.5' is a detection limit, which `missing` makes a gap" in capsys.readouterr().err


def test_a_formula_that_fails_on_a_frames_text_names_it(tmp_path, connection):
    with pytest.raises(cholla.InvalidInput, match="'value' has a detection limit"):
        cholla.Model(pd.read_csv(table(tmp_path, "<1.5"), sep=";"), "np.log(value) ~ 1", cluster=connection)


def test_r_makes_no_gap_of_it_by_coercion(tmp_path, cluster, run, r_library):
    table(tmp_path, "<1.5")
    point = ", ".join(f"{name} = {it}" for name, it in POINT.items())
    code = f"""library(cholla); data <- read.csv2("data.csv")
    count <- function(formula) tryCatch(nobs(cholla(formula, data, fixed = c({point}))), error = conditionMessage)
    cat(count(as.numeric(value) ~ 1), count(as.numeric(sub("<", "", value)) ~ 1), sep = "\\n")"""
    variables = {"R_LIBS": r_library, "CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    refusal, rows = run("Rscript", "-e", code, cwd=tmp_path, **variables).splitlines()
    assert "is a detection limit" in refusal and rows == "20"
