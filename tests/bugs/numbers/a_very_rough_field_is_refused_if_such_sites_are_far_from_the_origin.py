"""An anisotropic field with a smoothness of 0.1 is refused if it has sites at (0, 0.5) and (1e-30, 0.5).

The matrix is well conditioned. A right program answers.
"""

from _rough_field import judge

judge(0.1, y=0.5)
