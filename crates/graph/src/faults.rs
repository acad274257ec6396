//! Lets a test spoil a number inside a task, where no tile shows it. Without the `testing` feature this is empty.

/// Where a number of the multiscale method, or of a map, can go wrong unseen by the runtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// Entries of the matrix, as they are generated for the regressions or the coarse matrix.
    Generated,
    /// The smooth part of a square, as it is projected.
    Projected,
    /// A square, as it is rotated.
    Rotated,
    /// A near pair of an upper level, as a node keeps it.
    Remembered,
    /// The covariances of two far cells, as they are expanded from their moments.
    Expanded,
    /// A cell's moments, as they are kept with its dataset.
    Moment,
    /// Any other pair, likewise.
    Kept,
    /// A block's weights, as its regression gives them.
    Regressed,
    /// A block's share of the log-determinant, as it is added up.
    Trace,
    /// Entries of the matrix, as they are generated for a product.
    Multiplied,
    /// Vectors at the nodes of a cluster, as the far field's blocks take them.
    Weights,
    /// Their products at its nodes or its sites.
    Values,
    /// A precise quadratic form, between two blocks.
    Form,
    /// A patch's share of the log-determinant, as it is taken again.
    Retraced,
    /// A cell's rotation, as it is kept with its dataset.
    Rotation,
    /// The field behind a map's draws, as it is simulated.
    Simulated,
    /// What the probes make of a map's regression.
    Gaps,
}

#[cfg(feature = "testing")]
type Fault = Box<dyn FnMut(Place, &mut [f64])>;

#[cfg(feature = "testing")]
thread_local! {
    static PLANTED: std::cell::RefCell<Option<Fault>> = const { std::cell::RefCell::new(None) };
}

/// Runs `work`, and shows `fault` all numbers that this thread brings to a [`Place`] meanwhile.
#[cfg(feature = "testing")]
pub fn with<T>(fault: impl FnMut(Place, &mut [f64]) + 'static, work: impl FnOnce() -> T) -> T {
    PLANTED.set(Some(Box::new(fault)));
    let result = work();
    PLANTED.set(None);
    result
}

/// Shows these numbers to a test's planted fault. Without the `testing` feature this does nothing.
#[inline(always)]
pub fn expose(_place: Place, _numbers: &mut [f64]) {
    #[cfg(feature = "testing")]
    PLANTED.with_borrow_mut(|fault| fault.as_mut().map(|fault| fault(_place, _numbers)));
}
