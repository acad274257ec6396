"""The quick, seeded form of `calibration_of_options.py`."""

import shutil

import pytest
from calibration import totals
from calibration_of_options import SCREENINGS, SITES
from scipy import stats
from test_calibration import by_chance


@pytest.mark.parametrize("scene", SITES)
def test_whole_sites_are_within_a_tenth_of_a_standard_error(cluster, scene):
    found = totals(cluster, "sites", scene, [0])
    assert found["means_off"] == found["variances_off"] == found["warned"] == 0, found


@pytest.mark.parametrize("scene", SCREENINGS)
def test_a_screening_flags_faults_and_few_sound_rows_in_any_order(cluster, scene):
    found = totals(cluster, "screenings", scene, range(3))
    most = by_chance(found["rows"], 2 * stats.norm.sf(4))
    assert found["sound_rows_flagged"] <= most and found["flagged_beside_the_faults"] <= most, found
    assert found["sound_stretches_flagged"] == found["warned"] == 0, found
    assert found["faults_missed"] == found["differs_when_shuffled"] == 0, found


@pytest.mark.skipif(not shutil.which("Rscript"), reason="needs R")
@pytest.mark.parametrize("scene", ["trend_scale", "trend_effects", "few_levels", "rare_kind"])
def test_a_term_without_an_effect_is_found_in_one_dataset_of_twenty(cluster, scene):
    found = totals(cluster, "terms", scene, range(30))
    assert max(found["rejected"], found["missed"]) <= stats.binom.isf(0.005, 30, 0.05), found
