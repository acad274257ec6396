//! The terms that read the sites' longitude. A meridian has a number every 360 degrees, and they need the fit's own.

use geometry::{Columns, longitudes};
use table::Sites;

use super::Terms;
use super::columns::Column;
use super::file::Cells;
use crate::cli::picture::extent;

pub struct Longitude {
    /// The user's name for it.
    source: String,
    /// The least and the greatest number that the terms have for it.
    pub ends: [f64; 2],
    /// They take any other site within half a turn of this.
    meridian: f64,
}

impl Longitude {
    /// Nothing unless some of these `columns` of the mean and the scale are the longitude. Their `cells` are turned to the
    /// numbers of any saved fit.
    pub fn learn(sites: &Sites, columns: &mut [Column], cells: &mut [Cells], terms: &Terms) -> Option<Self> {
        let source = sites.names.first().filter(|_| sites.geographic)?.clone();
        let mut own =
            Vec::from_iter(columns.iter_mut().zip(cells).filter(|(column, _)| reads(column, &source)));
        let given = &own.first()?.1.numbers;
        let width = |numbers: &[f64]| extent(numbers).1 - extent(numbers).0;
        let of_fit = terms.fit.as_ref().and_then(|fit| {
            let meridian = fit.meridian()?;
            let turned = Vec::from_iter(given.iter().map(|&lon| longitudes::nearest(lon, meridian)));
            // A trend is estimated afresh, so rows on the far side of the Earth need not be cut in two for it.
            let is_cut = width(&turned) > width(given) + 1.0;
            (fit.has_parameter_of_longitude() || !is_cut).then_some((meridian, turned))
        });
        let (west, east) = extent(of_fit.as_ref().map_or(given, |(_, turned)| turned));
        let meridian = of_fit.as_ref().map_or(west.midpoint(east), |(meridian, _)| *meridian);
        let turned = of_fit.map(|(_, turned)| turned).filter(|turned| turned != given);
        for (column, cells) in &mut own {
            // The sites keep their own numbers, so a term that may have others cannot share their column.
            if column.name == "lon" && (turned.is_some() || terms.is_for_new_sites) {
                column.name = "(lon)".into();
            }
            turned.iter().for_each(|turned| cells.numbers.clone_from(turned));
        }
        Some(Self { source, ends: [west, east], meridian })
    }

    pub fn is_read_by(&self, term: &Column) -> bool {
        reads(term, &self.source)
    }

    /// Turns its columns among the `terms` of some new sites.
    pub fn turn(&self, terms: &[Column], sites: &mut Columns) {
        for term in terms.iter().filter(|term| self.is_read_by(term)) {
            let numbers = sites.0.get_mut(&term.name).into_iter().flatten();
            numbers.for_each(|lon| *lon = longitudes::nearest(*lon, self.meridian));
        }
    }
}

fn reads(term: &Column, source: &str) -> bool {
    term.source() == source && !term.is_factor()
}
