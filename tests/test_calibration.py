"""The quick, seeded form of `calibration.py`: intervals cover, true hypotheses stand, and sound rows go unflagged."""

import pytest
from calibration import totals
from scipy import stats


def by_chance(trials, rate):
    """A right program has more events than this for one set of seeds in 10,000."""
    return stats.binom.isf(1e-4, trials, rate)


@pytest.mark.parametrize(
    "scene",
    ["range_noise", "effects_reml", "separable", "shift_reml", "shift_aside_reml", "scale_square"],
)
def test_a_true_value_is_ruled_out_in_one_dataset_of_twenty(cluster, scene):
    found = totals(cluster, "inference", scene, range(20))
    assert max(found["rejected"], found["too_low"] + found["too_high"]) <= by_chance(20, 0.05), found
    assert found["untested"] == 0 and found["no_upper_end"] < 10, found


@pytest.mark.parametrize("covariance", ["network", "separable"])
def test_a_panels_peak_goes_by_neither_order_nor_units_nor_start(cluster, covariance):
    found = totals(cluster, "peaks", covariance, range(6))
    assert found["differs_when_shuffled"] == found["below_a_start_at_the_truth"] == found["unconverged"] == 0, found


def test_a_screening_flags_faults_and_few_sound_rows(cluster):
    found = totals(cluster, "screening", "30x60", range(20))
    assert found["sound_rows_flagged"] <= by_chance(found["rows"], 2 * stats.norm.sf(4)), found
    assert found["sound_stretches_flagged"] == found["unsettled"] == 0, found
    assert found["faulty_rows_missed"] + found["flagged_beside_the_fault"] <= found["faulty_rows"] / 50, found


def test_a_faulty_mountain_station_is_not_taken_for_the_two_sound_ones(cluster):
    """In these networks the search first settles on the fault's echoes."""
    found = totals(cluster, "sensors", "1_of_3_mountains", [1033, 1048, 1068, 1085, 1121, 1148, 1161])
    assert found["faulty_missed"] == found["sound_flagged"] == 0, found


def test_a_screening_warns_if_either_of_two_stations_may_be_the_faulty_one(cluster):
    found = totals(cluster, "sensors", "1_of_2_mountains", range(12))
    assert found["and_no_warning"] == 0 < found["sound_flagged"], found


@pytest.mark.parametrize("scene", ["1_above_a_hill", "1_above_a_hill_spacetime", "5_of_24_curved"])
def test_sensors_that_the_mean_ties_together_are_judged_together(cluster, scene):
    found = totals(cluster, "sensors", scene, range(8))
    assert found["faulty_missed"] == found["sound_flagged"] == 0, found


@pytest.mark.parametrize(("scene", "seed"), [("1_above_a_hill", 9076), ("1_above_a_hill_spacetime", 9091)])
def test_an_echo_in_most_of_a_sensors_rows_is_judged_with_the_others(cluster, scene, seed):
    found = totals(cluster, "sensors", scene, [seed])
    assert found["faulty_missed"] == found["sound_flagged"] == 0, found


def test_a_trial_and_its_reversal_do_not_keep_each_other_in_place(cluster):
    """Between them they flagged the last 7 rows of a sound sensor."""
    found = totals(cluster, "sensors", "1_above_a_hill_spacetime", [9025])
    assert found["faulty_missed"] == found["sound_flagged"] == found["warned"] == 0, found


def test_the_rows_beside_any_reversed_stretch_are_judged_by_themselves(cluster):
    """Five rows were flagged at 0.7 standard errors. Six others, just under their limit, had no warning."""
    assert totals(cluster, "sensors", "3_of_24_curved_by_40", [21096])["sound_flagged"] == 0
    assert totals(cluster, "sensors", "1_above_a_hill_spacetime", [21084])["and_no_warning"] == 0


@pytest.mark.parametrize(
    ("scene", "seed"),
    [("1_above_a_hill_spacetime", 12036), ("1_above_a_hill_spacetime", 12060), ("3_of_24_curved_by_40", 12077)],
)
def test_a_flag_that_the_data_leave_in_doubt_gets_a_warning(cluster, scene, seed):
    """These wrong flags are truly over their limit. Two are drifts, and one stands in for two smaller faults."""
    found = totals(cluster, "sensors", scene, [seed])
    assert found["warned"] == 1 and found["and_no_warning"] == 0, found


def test_two_sensors_of_fourteen_that_inflate_the_fit_are_found(cluster):
    found = totals(cluster, "sensors", "2_of_14_by_100_fitted", range(7000, 7020))
    assert found["faulty_missed"] == found["and_no_warning"] == 0, found
