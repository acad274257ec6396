//! Measures the kernels.
//!
//! `cargo run --release -p cholla-tile --example rates` prints the rate of each on one core. *Hot* reuses one
//! pair of operands; *cold* walks through more of them than the caches hold.
//!
//! With `--threads N` it prints, as JSON, the rate of double products with N cores busy at once.
//! `--tile N` sets the size of the tiles, and `--only TEXT` picks kernels by name.

use std::hint::black_box;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use rand::Rng;
use tile::{Accumulator, Cast, Dense, Original, Precision, STRIP, Term};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const COLD_BYTES: usize = 1 << 30;
const TERMS_IN_A_CALL: usize = 32;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (mut bench, mut threads) = (Bench { size: 256, only: String::new() }, None);
    let mut arguments = std::env::args().skip(1);
    while let Some(flag) = arguments.next() {
        match (flag.as_str(), arguments.next()) {
            ("--tile", Some(value)) => bench.size = value.parse()?,
            ("--threads", Some(value)) => threads = Some(value.parse()?),
            ("--only", Some(value)) => bench.only = value,
            _ => return Err("usage: rates [--tile N] [--only TEXT] [--threads N]".into()),
        }
    }
    if let Some(threads) = threads {
        let (tile, gflops) = (bench.size, bench.all_cores(threads));
        let arithmetic = tile::arithmetic();
        let report = serde_json::json!({ "arithmetic": arithmetic, "tile": tile, "threads": threads, "gflops": gflops });
        println!("{report}");
        return Ok(());
    }
    println!("{} kernels, tiles of {}; the median call, and the best", tile::arithmetic(), bench.size);
    for precision in Precision::ALL.into_iter().rev() {
        bench.updates(precision);
        bench.products(precision);
    }
    bench.mixed_updates();
    bench.triangles();
    bench.passes();
    Ok(())
}

struct Bench {
    size: usize,
    only: String,
}

impl Bench {
    /// Times `kernel` on what `prepare` gives it, and prints a rate if `flops` is known.
    fn time<T, R>(
        &self,
        name: &str,
        flops: Option<usize>,
        mut prepare: impl FnMut() -> T,
        mut kernel: impl FnMut(T) -> R,
    ) {
        if !name.contains(&self.only) {
            return;
        }
        let (mut seconds, mut spent) = (Vec::new(), 0.0);
        while spent < 0.2 && seconds.len() < 2000 {
            let input = black_box(prepare());
            let start = Instant::now();
            black_box(kernel(input));
            seconds.push(start.elapsed().as_secs_f64());
            spent += seconds[seconds.len() - 1];
        }
        seconds.sort_by(f64::total_cmp);
        let (median, best) = (seconds[seconds.len() / 2], seconds[0]);
        match flops.map(|flops| flops as f64 / 1e9) {
            Some(work) => println!("{name:<44} {:7.1} {:7.1} Gflop/s", work / median, work / best),
            None => println!("{name:<44} {:7.1} {:7.1} us", median * 1e6, best * 1e6),
        }
    }

    /// An endless supply of operands, each in memory of its own if `cold`.
    fn operands(&self, precision: Precision, cold: bool) -> impl FnMut() -> Cast + use<> {
        let wire = random_cast(self.size, self.size, precision).to_wire();
        let count = if cold { COLD_BYTES / wire.len() } else { 2 };
        let copy = move |_| Cast::from_wire(&wire).expect("it was just made");
        let (mut pool, mut turn) = (Vec::new(), 0);
        move || {
            if pool.is_empty() {
                pool = (0..count).map(&copy).collect();
            }
            turn += 1;
            pool[turn % count].clone()
        }
    }

    fn updates(&self, precision: Precision) {
        for (heat, cold) in [("hot", false), ("cold", true)] {
            let mut next = self.operands(precision, cold);
            for strips in [self.size / STRIP, 1] {
                let mut tile = Accumulator::new(Dense::zeros(self.size, self.size));
                self.time(
                    &format!("subtract {precision:?} {heat}, {strips} strips"),
                    Some(2 * self.size * self.size * strips * STRIP * TERMS_IN_A_CALL),
                    || [(); TERMS_IN_A_CALL].map(|()| (next(), next())),
                    |pairs| tile.subtract(&pairs.each_ref().map(|(a, b)| Term { a, b, strips: 0..strips })),
                );
            }
        }
    }

    /// Every precision in turn, two strips of each, as when a tile's columns decay.
    fn mixed_updates(&self) {
        let mut supplies = Precision::ALL.map(|precision| self.operands(precision, true));
        let mut tile = Accumulator::new(Dense::zeros(self.size, self.size));
        self.time(
            "subtract mixed cold, 2 strips",
            Some(2 * self.size * self.size * 2 * STRIP * TERMS_IN_A_CALL),
            || std::array::from_fn::<_, TERMS_IN_A_CALL, _>(|t| (supplies[t % 4](), supplies[t % 4]())),
            |pairs| tile.subtract(&pairs.each_ref().map(|(a, b)| Term { a, b, strips: 0..2 })),
        );
    }

    fn products(&self, precision: Precision) {
        for (heat, cold) in [("hot", false), ("cold", true)] {
            let mut next = self.operands(precision, cold);
            let (a, mut c) = (random_cast(64, self.size, Precision::F64), Dense::zeros(64, self.size));
            let flops = Some(2 * 64 * self.size * self.size);
            self.time(&format!("add_product {precision:?} {heat}"), flops, &mut next, |b| {
                c.add_product(1.0, &a, &b)
            });
            self.time(&format!("add_product_transposed {precision:?} {heat}"), flops, &mut next, |b| {
                c.add_product_transposed(1.0, &a, &b)
            });
        }
    }

    fn triangles(&self) {
        let n = self.size;
        let covariance = Dense::from_fn(n, n, |r, c| (-(r.abs_diff(c) as f64) / 50.0).exp());
        self.time("cholesky", Some(n * n * n / 3), || covariance.clone(), |mut tile| tile.cholesky());
        let mut l = covariance.clone();
        l.cholesky().expect("an exponential covariance is positive definite");
        let (l, x) = (Original::new(l, Precision::F64), random(n, n));
        self.time("solve_transposed", Some(n * n * n), || x.clone(), |mut x| x.solve_transposed(l.whole()));
        self.time("solve", Some(n * n * n), || x.clone(), |mut x| x.solve(l.whole()));
    }

    fn passes(&self) {
        let tile = random(self.size, self.size);
        for kept in Precision::ALL.into_iter().rev() {
            let original = || Original::new(tile.clone(), kept);
            self.time(
                &format!("pass: new {kept:?}"),
                None,
                || tile.clone(),
                |tile| Original::new(tile, kept),
            );
            for wanted in Precision::ALL.into_iter().rev().filter(|wanted| *wanted < kept) {
                self.time(&format!("pass: cast {kept:?} to {wanted:?}"), None, original, |tile| {
                    tile.cast(wanted).is_ok()
                });
            }
        }
        let original = Original::new(tile.clone(), Precision::F64);
        self.time("pass: checksum F64", None, || &original, Original::checksum);
        self.time("pass: from_wire F64", None, || original.to_wire(), |wire| Cast::from_wire(&wire));
        self.time("pass: strip_squares", None, || &tile, Dense::strip_squares);
        self.time("pass: zeros", None, || self.size, |size| Dense::zeros(size, size));
        let half = original.cast(Precision::Bf16).expect("it is narrower");
        let updated = || {
            let mut tile = Accumulator::new(tile.clone());
            tile.subtract(&[Term { a: half, b: half, strips: 0..1 }]);
            tile
        };
        self.time("pass: finish", None, updated, Accumulator::finish);
    }

    /// Gflop/s over all threads, each on hot operands of its own.
    fn all_cores(&self, threads: usize) -> f64 {
        let ready = Barrier::new(threads);
        let rate = || {
            let [a, b] = [(); 2].map(|()| random_cast(self.size, self.size, Precision::F64));
            let terms = vec![Term { a: &a, b: &b, strips: 0..self.size.div_ceil(STRIP) }; TERMS_IN_A_CALL];
            let mut tile = Accumulator::new(Dense::zeros(self.size, self.size));
            ready.wait();
            let (start, mut calls) = (Instant::now(), 0);
            while start.elapsed() < Duration::from_secs(2) {
                tile.subtract(&terms);
                calls += 1;
            }
            (2 * self.size.pow(3) * TERMS_IN_A_CALL * calls) as f64 / start.elapsed().as_secs_f64() / 1e9
        };
        std::thread::scope(|scope| {
            let workers: Vec<_> = (0..threads).map(|_| scope.spawn(rate)).collect();
            workers.into_iter().map(|worker| worker.join().expect("a kernel panicked")).sum()
        })
    }
}

fn random(rows: usize, cols: usize) -> Dense {
    let mut rng = rand::rng();
    Dense::from_fn(rows, cols, |_, _| rng.random_range(-1.0..1.0))
}

fn random_cast(rows: usize, cols: usize, precision: Precision) -> Cast {
    Original::new(random(rows, cols), precision).whole().clone()
}
