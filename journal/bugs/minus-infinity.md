# Minus infinity for a finite log-likelihood

**How it showed.** Both clients returned minus infinity, with a gradient of zero, where the log-likelihood was 0.005. Found by the audit of 04f2766.

**Cause.** They took the refusal `inaccurate` for a singular matrix. It only says that the number cannot be vouched for.

**Fix.** It is raised. Minus infinity is left for points outside the domain, and for `not_positive_definite`.

**Test.** `tests/bugs/clients/clients_return_minus_infinity_for_a_finite_loglik.py`.

Cost: an optimizer of the user's own now stops at such a point, unless it catches the error.
