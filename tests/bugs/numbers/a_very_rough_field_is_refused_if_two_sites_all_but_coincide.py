"""An anisotropic field with a smoothness of 0.1 is refused as `inaccurate` if two sites are 1e-30 apart.

The matrix is well conditioned. A right program answers.
"""

from _rough_field import judge

judge(0.1)
