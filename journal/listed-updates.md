# The tile Cholesky on a gang: listed updates, and fewer bytes

**Problem.** At 150,000 sites on 42 one-core machines the whole factor took 12.6 s, was 56% idle and moved 7.3 GB.

Figures are from [the model of a gang](sparse-factor.md#the-model): `cargo run --release --example gang -- DATA.csv NODES`, with data from `cholla simulate --seed 5`.
Bytes and notes are exact. Seconds are modelled, from one run each on a busy machine, and are good to about 10%. The model is harder than those real machines were: it gave 16.5 s and 10.2 GB.
