//! A part of a served point's matrix, combined from its sheets.

use std::num::Wrapping;
use std::sync::Arc;

use check::{MIXING_ROUNDINGS, ORTHOGONALITY, ROTATION_ROUNDINGS};
use graph::faults::{self, Place};
use problem::precedents::{Combination, Sheet};
use tile::{Fingerprint, PANEL, QUAD, QUADS_IN_PANEL, QuadId, Square, Twofold};

use super::index::start;
use super::remainder::{Code, Remainder, agrees, checksum, combine};
use super::{CHUNK, Index, Numbers, step, with_room_for};
use crate::matrix::Errors;
use crate::matrix::pair::ALL;

pub(super) const IDENTITY: [f64; PANEL] =
    [1.0, 0.0, 0.0, 0.0, 0.0, 1.0, 0.0, 0.0, 0.0, 0.0, 1.0, 0.0, 0.0, 0.0, 0.0, 1.0];

/// For each level, what a rotation and a mixing add to the spectral norm of the error in the padding's share of a block (Lemma 75).
const PADDING_ERROR: f64 =
    64.0 * (ROTATION_ROUNDINGS + MIXING_ROUNDINGS + PANEL as f64) * f64::EPSILON + 128.0 * ORTHOGONALITY;

/// What a point's centred matrix takes of each thing that is kept.
#[derive(Clone, PartialEq)]
pub(crate) struct Mixture {
    /// Of the remainders, for a sill of 1.
    factors: Vec<f64>,
    sill: f64,
    /// Of the identity.
    noise: f64,
    /// Of the padding's share. Each precedent has a variance of 1 there, and so must the point.
    padding: f64,
    /// The spectral norm of the error that that leaves in a block.
    padding_error: f64,
    /// What the precedents' errors are multiplied by.
    magnification: f64,
}

impl Mixture {
    /// For a point with this `sill` and `noise`, in a basis of so many `levels`.
    pub fn new(
        Combination { precedents, coefficients, .. }: &Combination,
        [sill, noise]: [f64; 2],
        levels: usize,
    ) -> Self {
        let factor = |nth: usize| {
            let later = precedents.iter().zip(coefficients).skip(nth + 1);
            let later = later.map(|(it, &coefficient)| Twofold::from(it.factors[nth]) * coefficient);
            (later.sum::<Twofold>() + coefficients[nth]).hi
        };
        let magnification = sill * coefficients.iter().map(|it| it.abs()).sum::<f64>();
        Self {
            factors: (0..precedents.len()).map(factor).collect(),
            sill,
            noise,
            padding: 1.0 - noise - sill * coefficients.iter().sum::<f64>(),
            padding_error: (levels + 1) as f64 * PADDING_ERROR * (1.0 + noise + magnification),
            magnification,
        }
    }
}

/// What is known of a combined quad.
#[derive(Clone, Copy, Default)]
struct Note {
    /// Its fingerprint, as its witness found it.
    seal: Fingerprint,
    /// The Frobenius norm of what keeping and combining it adds to its error, before that is magnified.
    error: f32,
    /// Those of its pair of cells, likewise.
    of_pair: [Code; 2],
    exponent: i8,
}

impl Note {
    fn of_pair(self, magnification: f64) -> Errors {
        let [expansions, rounding] = self.of_pair.map(|it| it.steps() * step(self.exponent) * magnification);
        Errors { expansions, rounding }
    }
}

/// One part. Its quads are combined as they come to be read.
pub(crate) struct Served {
    /// They must have kept their seals.
    pub sheets: Vec<Arc<Sheet>>,
    pub mixture: Mixture,
    quads: Vec<Numbers>,
    /// For those that are ready.
    notes: Vec<Note>,
    /// Whether the others have been combined already, in steps.
    are_combined: bool,
    is_right: bool,
}

impl Served {
    /// The quads go into some `room`. If they `are_combined`, that has them as [`remainder`](super::remainder) left them.
    pub fn new(sheets: Vec<Arc<Sheet>>, mixture: Mixture, room: Vec<Numbers>, are_combined: bool) -> Self {
        let (count, is_right) = (Index::of(&sheets[0]).count(), sheets.len() == mixture.factors.len() + 1);
        let (quads, notes) = (with_room_for(count, room), Vec::with_capacity(count));
        Self { sheets, mixture, quads, notes, are_combined, is_right }
    }

    /// The room, unless a witness has disagreed or the errors have changed.
    pub fn finish(self) -> Option<Vec<Numbers>> {
        let last = Remainder::of(self.sheets.last()?);
        (self.is_right && last.has_its_errors()).then_some(self.quads)
    }

    /// Combines the quads before the `end`. Nothing if a witness has disagreed.
    fn combine(&mut self, end: usize) -> Option<()> {
        let Self { sheets, mixture, quads, notes, are_combined, is_right } = self;
        let (index, factors, first) = (Index::of(&sheets[0]), &mixture.factors[..], notes.len());
        let remainders = Vec::from_iter(sheets[1..].iter().map(|it| Remainder::of(it)));
        let (last, inverse) = (remainders.last()?, mixture.sill.recip());
        tile::vectorized(
            #[inline(always)]
            || {
                for chunk in first / CHUNK..end.div_ceil(CHUNK) {
                    let own = chunk * CHUNK..(chunk + 1) * CHUNK;
                    let (exponents, errors) = (&index.exponents[own.clone()], &last.errors[own]);
                    let quads = &mut quads.as_chunks_mut().0[chunk];
                    if !*are_combined {
                        combine((&remainders, factors), Some(remainders.len() - 1), chunk, quads);
                    }
                    // Sixteen errors have a norm of four times the largest.
                    let error = (QUAD as f64 * last.error(chunk)) as f32 * (1.0 + 2.0 * f32::EPSILON);
                    for (quad, &exponent) in quads.iter_mut().zip(exponents) {
                        // Adding a zero takes the sign from one.
                        let sum = std::mem::take(quad);
                        quad.add(&sum.0, mixture.sill * step(exponent));
                        faults::expose(Place::Combined, &mut quad.0);
                    }
                    let mut seals = [Wrapping(0); CHUNK];
                    for (seals, quads) in
                        seals.as_chunks_mut().0.iter_mut().zip(bytemuck::cast_slice(&quads[..]))
                    {
                        tile::fingerprints(seals, quads, ALL);
                    }
                    notes.extend(itertools::izip!(seals, exponents, errors).map(
                        |(seal, &exponent, &of_pair)| Note {
                            seal,
                            error: error * step(exponent) as f32,
                            of_pair,
                            exponent,
                        },
                    ));
                    // They are sealed first, so that no moment is left in which they could change unseen.
                    let found =
                        checksum(std::hint::black_box(quads), |place| inverse * step(-exponents[place]));
                    *is_right &= agrees((&remainders, factors), chunk, found, 0.0);
                }
            },
        );
        let new = |numbers: &[u32]| {
            [first, notes.len()].map(|end| numbers.partition_point(|&it| (it as usize) < end))
        };
        let ([a, b], [c, d]) = (new(index.diagonal), new(index.padded));
        let noise = index.diagonal[a..b].iter().map(|&number| (number, &IDENTITY, mixture.noise));
        let padding =
            (c..d).map(|nth| (index.padded[nth], bytemuck::cast_ref(&index.padding[nth]), mixture.padding));
        for (number, more, factor) in noise.chain(padding) {
            let (quad, note) = (&mut quads[number as usize], &mut notes[number as usize]);
            // It is first done as its own witness.
            let mut witness = std::hint::black_box(*quad);
            note.seal -= tile::fingerprint(&witness.0);
            witness.add(more, factor);
            note.seal += tile::fingerprint(&witness.0);
            quad.add(std::hint::black_box(more), factor);
        }
        faults::expose(Place::Served, bytemuck::cast_slice_mut(&mut quads[first..notes.len()]));
        is_right.then_some(())
    }

    /// The matrix of its `nth` block. Nothing if a witness has disagreed.
    pub fn block(&mut self, nth: usize) -> Option<Listed<'_>> {
        self.combine(Index::of(&self.sheets[0]).first_read(nth).end)?;
        let listed = Listed::new(Index::of(&self.sheets[0]), nth, &self.quads);
        Some(Listed { audited: Some((&self.notes, &self.mixture)), ..listed })
    }

    /// Writes its `nth` square, if it is a tile of the coarse matrix. Returns what the fingerprint of that must be, and its errors.
    pub fn square(&mut self, nth: usize, square: &mut Square) -> Option<(Fingerprint, Errors)> {
        let own = nth * PANEL..(nth + 1) * PANEL;
        self.combine(own.end)?;
        for (bit, quad) in self.quads[own.clone()].iter().enumerate() {
            crate::matrix::place(square, [bit % QUADS_IN_PANEL, bit / QUADS_IN_PANEL], quad.quad());
        }
        let (notes, &Mixture { magnification, padding_error, .. }) =
            (&self.notes[own.clone()], &self.mixture);
        let mut errors = notes[0].of_pair(magnification);
        errors.rounding +=
            magnification * notes.iter().map(|it| f64::from(it.error).powi(2)).sum::<f64>().sqrt();
        if Index::of(&self.sheets[0]).padded.contains(&(own.start as u32)) {
            errors.rounding += QUAD as f64 * padding_error;
        }
        Some((notes.iter().map(|it| it.seal).sum(), errors))
    }
}

/// The matrix of one block's regressions.
#[derive(Clone, Copy)]
pub(crate) struct Listed<'a> {
    /// The quads of variables that it may take, in their order.
    pub members: &'a [u32],
    names: &'a [u32],
    quads: &'a [Numbers],
    audited: Option<(&'a [Note], &'a Mixture)>,
}

impl<'a> Listed<'a> {
    /// For the `nth` block of an index, and a reader that takes these `quads` on trust.
    pub fn new(index: Index<'a>, nth: usize, quads: &'a [Numbers]) -> Self {
        Self { members: index.members(nth), names: index.names(nth), quads, audited: None }
    }

    fn names(&self, row: usize) -> &'a [u32] {
        &self.names[start(row)..start(row + 1)]
    }

    /// That of its `nth` member.
    pub fn row(&self, nth: usize) -> Vec<QuadId<'a>> {
        let id = |&name: &u32| QuadId::new(self.quads[name as usize / 2].quad()).transposed_if(name % 2 == 1);
        self.names(nth).iter().map(id).collect()
    }

    fn audited(&self) -> (&'a [Note], &'a Mixture) {
        self.audited.expect("only a served block is audited")
    }

    /// Those of the pair of cells that two members are in.
    pub fn errors(&self, [a, b]: [usize; 2]) -> Errors {
        let (notes, mixture) = self.audited();
        notes[self.names(a)[b] as usize / 2].of_pair(mixture.magnification)
    }

    /// What the fingerprint of the first `rows` must be. Also the most by which keeping and combining their quads has moved the
    /// trace, given the norm of the weights on each member and whether its block has padding.
    pub fn audit(
        &self,
        rows: &[Vec<QuadId>],
        norms: &[f64],
        has_padding: impl Fn(u32) -> bool,
    ) -> (Fingerprint, f64) {
        let ((notes, mixture), mut sealed, mut moved) = (self.audited(), Wrapping(0), 0.0);
        for (nth, (row, own)) in rows.iter().zip(norms).enumerate() {
            let mut of_row = 0.0;
            for (column, ((&name, id), norm)) in self.names(nth).iter().zip(row).zip(norms).enumerate() {
                let note = &notes[name as usize / 2];
                // A fingerprint is blind to the order of the numbers.
                sealed += note.seal + Wrapping(u64::from(id.is_transposed() != (name % 2 == 1)));
                of_row += if column <= nth { norm * f64::from(note.error) } else { 0.0 };
            }
            moved += 2.0 * own * of_row;
        }
        let padded = self.members.iter().zip(norms).filter(|&(&member, _)| has_padding(member));
        (
            sealed,
            mixture.magnification * moved
                + mixture.padding_error * padded.map(|(_, it)| it * it).sum::<f64>(),
        )
    }
}
