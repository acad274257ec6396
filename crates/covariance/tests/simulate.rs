//! Simulated files.

use covariance::simulate::{Case, Layout, Simulation};
use geometry::Dataset;

#[test]
fn simulated_files_read_back_bit_for_bit() {
    for layout in Layout::ALL {
        let simulation = Simulation { layout, model: Case::Cities.model(), sites: 200, seed: 1 };
        let data = Dataset::from_csv(&simulation.draw().unwrap().to_csv()).unwrap();
        let again = simulation.draw().unwrap();
        assert_eq!((data.sites(), data.values()), (&again.sites(), again.values()));
    }
}
