//! scratch
#![allow(missing_docs)]
use covariance::simulate::*;
use executor::*;
use likelihood::*;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
fn k(n: &str, d: f64) -> f64 {
    std::env::var(format!("K_{n}")).ok().and_then(|v| v.parse().ok()).unwrap_or(d)
}
#[tokio::main(worker_threads = 4)]
async fn main() {
    let a: Vec<String> = std::env::args().collect();
    let n: usize = a[2].parse().unwrap();
    let (nodes, threads) = (k("NODES", 1.) as usize, k("THREADS", 8.) as usize);
    let (csv, mut p) = match a[1].parse::<Case>() {
        Ok(c) => {
            let mut p = c.parameters();
            p.smoothness = k("NU", p.smoothness);
            p.nugget = k("NUG", p.nugget);
            p.range = k("RANGE", p.range);
            (
                Simulation { layout: c.layout(), parameters: p, sites: n, seed: k("SEED", 1.) as u64 }
                    .draw()
                    .unwrap()
                    .to_csv(),
                p,
            )
        }
        _ => (
            std::fs::read(&a[1]).unwrap(),
            covariance::Parameters {
                variance: k("VAR", 1.),
                range: k("RANGE", 1.),
                smoothness: k("NU", 0.5),
                nugget: k("NUG", 0.1),
            },
        ),
    };
    let problem = Arc::new(Problem::new(covariance::Dataset::from_csv(&csv).unwrap()));
    let n = problem.dataset().len();
    let (tx, mut rx) = tokio::sync::mpsc::channel(100);
    let (mut ex, mut gang) = (vec![], vec![]);
    for _ in 0..nodes {
        let e = transport::Endpoint::bind(
            "127.0.0.1:0".parse().unwrap(),
            None,
            transport::Secret::new("0123456789abcdefgh").unwrap(),
        )
        .await
        .unwrap();
        gang.push(e.me());
        let (x, mut r) = Executor::start(
            Config {
                threads,
                receive_budget: 512 << 20,
                memory: 100 << 30,
                failure_timeout: Duration::from_secs(4),
            },
            e,
        );
        let tx = tx.clone();
        tokio::spawn(async move {
            while let Some(e) = r.recv().await {
                _ = tx.send(e).await;
            }
        });
        ex.push(x);
    }
    let mut run = 0;
    for _ in 0..k("REPS", 1.) as usize {
        p.range *= 1.0001;
        let mut attempt = Attempt::first(Request {
            parameters: p,
            precision: if k("DOUBLE", 0.) > 0. { Mode::Double } else { Mode::Mixed },
            tile: Some(k("TILE", 0.) as usize).filter(|t| *t > 0),
            trace: true,
        });
        let t0 = Instant::now();
        let mut tries = 0;
        loop {
            run += 1;
            tries += 1;
            for x in &ex {
                x.reconcile(vec![Duty {
                    run,
                    fit: 0,
                    gang: gang.clone(),
                    lost: None,
                    memory: 1 << 40,
                    attempt: attempt.clone(),
                    bf16: tile::has_fast_bf16(),
                    problem: problem.clone(),
                }]);
            }
            let Some(Event::Ended { verdict, .. }) = rx.recv().await else { panic!() };
            match *verdict {
                Verdict::Again(a) => attempt = a,
                Verdict::Refused(r) => {
                    println!("{r}");
                    break;
                }
                Verdict::Answer(a) => {
                    let r = &a.report;
                    let u = r.updates;
                    let tot = (u.f64 + u.f32 + u.f16 + u.skipped).max(1) as f64 / 100.;
                    let e = (n * n) as f64 / 2.;
                    let mut by = BTreeMap::new();
                    for s in a.trace.unwrap() {
                        *by.entry(s.tile.class()).or_insert(0.) += s.duration as f64 * 1e3 / e;
                    }
                    let b = r.bytes_moved;
                    println!(
                        "ll {:.6} ({:.2}/n) bound {:.1e} tries {tries} wall {:.2} cpu {:.2} ({:.1} ns/e) idle {:.2} upd {:.2}/{:.2}/{:.2} rss {:.2} B/e rx {}M moved {:.2}G {:x} {}",
                        a.loglik,
                        a.loglik / n as f64,
                        a.error_bound,
                        t0.elapsed().as_secs_f64(),
                        r.task_seconds,
                        r.task_seconds * 1e9 / e,
                        r.idle_fraction,
                        u.f64 as f64 / tot,
                        u.f32 as f64 / tot,
                        u.f16 as f64 / tot,
                        r.peak_rss_bytes as f64 / e,
                        r.peak_receive_bytes >> 20,
                        (b.f64 + b.f32 + b.f16 + b.other) as f64 / 1e9,
                        a.checksum >> 48,
                        by.iter()
                            .filter(|x| *x.1 > 0.05)
                            .map(|(k, v)| format!("{k}={v:.1}"))
                            .collect::<Vec<_>>()
                            .join(" ")
                    );
                    break;
                }
            }
        }
        for x in &ex {
            x.reconcile(vec![]);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    std::process::exit(0);
}
