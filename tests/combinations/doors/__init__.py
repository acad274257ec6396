"""The three ways to ask Cholla. Each door takes a `wording.Call`, and gives a dictionary with the same keys.

    likelihood, gradient   loglik, loglik_bound (absolute), gradient, gradient_bound
    map, draws             mean, variance, mean_bound, variance_bound, upper, exceedance, draws, region_means, region_errors
    folds                  mean, variance, fold, rmse, mean_squared_z, set_aside, columns; the bounds if the door tells them
    test                   parameters, loglik, null_parameters, statistic, conservative, p_value, converged

Every answer has `warnings`. A door raises `Refusal` if it gets no answer.
"""


class Refusal(Exception):
    """With the words that the user would see."""
