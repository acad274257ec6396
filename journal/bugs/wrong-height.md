# One wrong height got a layer of sites refused

**How it showed.** Independent testing of the numerics gave one of 60,000 heights in metres instead of kilometres. The multiscale method gave way, and the whole factor was `too_large`. A wrong time does the same to `spacetime`.

**Causes.** Whether sites are a layer went by the box round them all, so these counted as a solid. Likewise a solid with remote sites counted as a layer.

Mending that alone still left this case refused, and 5 of 24 layouts of `tests/layouts.py --layer z`. The order cuts each box across its longest side, and the box with the wrong height is always tallest.
So the very first cut parted the layer into an upper and a lower sheet, whose cells lie among each other.

**Fix.** An `Outline` keeps the 128 different points that have the least hashes, which is the same sample in any order and on any gang. The *bulk* reaches a little beyond their first and last deciles.
Layer or solid goes by the bulk's sides. If the thinnest of them is under half of the box's, the cuts take the sites outside it to lie on its faces. A cell that is mostly outside, such as a real mast or mine, keeps its true box.

We also tried to keep such a site out of the [local kriging weights](../decisions/layers.md). On six layouts that changed no bound by more than 4%, so it was left out.

**Cost.** One hash of each site in three dimensions, a few times for each attempt. Sites in the plane or on the sphere keep their order.

**One case got worse.** A cube of 40,000 sites gives way to the whole factor at once. With two remote sites it used to pass for a layer, which gives up later, and was answered in 51 core-seconds.
Now it gives way too, and only after 150 s on crowded cores. That has [its own entry](solids.md).

**Tests.** `tests/bugs/numbers/one_wrong_height_gets_a_layer_refused.py`; `test_layers_with_wrong_heights_or_times_pass_at_once` in `tests/test_layouts.py`; those of `outline.rs` and `bisection.rs`; and a layout in `crates/likelihood/tests/stored/order.rs`, for a gang.
