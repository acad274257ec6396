//! Complex coordinates about the centre of a cell: offsets in the plane, and the stereographic projection on the sphere.

use geometry::{EARTH_RADIUS_KM, Sites};
use num_complex::Complex64;
use serde::{Deserialize, Serialize};
use tile::Twofold;

const DIAMETER: f64 = 2.0 * EARTH_RADIUS_KM;
/// Nearer centres on the sphere are not expanded, as its sites lie on it only to double-double. Nor are those that are more
/// nearly opposite, as the coefficients would overflow.
const CURVATURES: std::ops::Range<f64> = 1e-26..1e14;

/// A cell's usual radius is the mean of this power of its sites' distances, as each cell has about half of the first dropped degree, and errors add in squares.
const USUAL_POWER: u32 = 16;
/// A part's sites count as lying this share of its usual radius beyond its centre. That is right for the quarters of a square.
const USUAL_SHARE: f64 = 0.7;

/// Where all the sites of a dataset lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Surface {
    Plane,
    Sphere,
}

/// In the plane, a point and zero. On the sphere, two numbers whose ratio is the point's stereographic projection. They define
/// the centre, so their rounding does no harm.
pub(super) type Centre = [Complex64; 2];

/// How two centres lie to each other.
pub(super) struct Apart {
    pub squared_distance: f64,
    /// As in [`tile::Facing`].
    pub curvature: f64,
    pub turns: [Complex64; 2],
}

impl Surface {
    /// Nothing in space, or if a model has placed the sites: its derivatives then depend on direction.
    pub fn of(sites: &Sites) -> Option<Self> {
        let is_plane = sites.parts_used() == 2 && sites.blur().error == 0.0 && !sites.has_fourth();
        sites.degrees().map(|_| Self::Sphere).or(is_plane.then_some(Self::Plane))
    }

    /// The point of the surface that is nearest to one in space.
    #[inline]
    pub(crate) fn nearest(self, point: [f64; 3]) -> [f64; 3] {
        match (self, tile::dot(&point, &point)) {
            (Self::Plane, _) => point,
            (Self::Sphere, square) if square < 1.0 => [0.0, 0.0, EARTH_RADIUS_KM],
            (Self::Sphere, square) => point.map(|x| x * (EARTH_RADIUS_KM / square.sqrt())),
        }
    }

    /// As [`Expansion::measured`](crate::Expansion::measured).
    pub(crate) fn radii(
        self,
        centre: [f64; 3],
        parts: impl Iterator<Item = ([f64; 3], [f64; 2])>,
    ) -> [f64; 2] {
        let centre = self.nearest(centre);
        let of_part = |(point, [most, usual]): ([f64; 3], [f64; 2])| {
            let distance = squared_distance(centre, self.nearest(point)).sqrt();
            [most, USUAL_SHARE * usual].map(|own| match self {
                Self::Plane => distance + own,
                // A chord is the diameter times the sine of half its angle, and a coordinate is the tangent of that.
                Self::Sphere => {
                    let sine = (distance / DIAMETER + own + 4.0 * f64::EPSILON).min(0.9);
                    sine / (1.0 - sine * sine).sqrt()
                }
            })
        };
        let radii = Vec::from_iter(parts.map(of_part));
        let most = radii.iter().fold(0.0, |most, radii| radii[0].max(most));
        let power = |radii: &[f64; 2]| {
            (0..USUAL_POWER.ilog2()).fold(radii[1] / most.max(f64::MIN_POSITIVE), |x, _| x * x)
        };
        [
            most,
            most * libm::pow(
                radii.iter().map(power).sum::<f64>() / radii.len() as f64,
                1.0 / f64::from(USUAL_POWER),
            ),
        ]
    }

    /// The unit that coordinates are measured in, between centres at this squared distance.
    #[inline(always)]
    pub(super) fn unit(self, squared_distance: f64) -> f64 {
        squared_distance.sqrt() * if self == Self::Plane { 1.0 } else { 1.0 / DIAMETER }
    }

    /// The squared sine of half the angle between such centres.
    pub(super) fn squared_sine(self, squared_distance: f64) -> f64 {
        if self == Self::Plane { 0.0 } else { (squared_distance / (DIAMETER * DIAMETER)).min(1.0) }
    }

    /// The centre that is nearest to a point in space.
    pub(super) fn centre(self, point: [f64; 3]) -> Centre {
        let [x, y, z] = self.nearest(point);
        match self {
            Self::Plane => [Complex64::new(x, y), Complex64::ZERO],
            Self::Sphere if z >= 0.0 => [(EARTH_RADIUS_KM + z).into(), Complex64::new(x, y)],
            Self::Sphere => [Complex64::new(x, -y), (EARTH_RADIUS_KM - z).into()],
        }
    }

    /// That of a site, to nine roundoffs of its size.
    #[inline(always)]
    pub(super) fn coordinate(self, [alpha, beta]: Centre, [x, y, z]: [Twofold; 3]) -> Complex64 {
        let [first, second] = match self {
            Self::Plane => return Complex64::new(x.hi, y.hi) - alpha,
            Self::Sphere if z.hi >= 0.0 => [[z + EARTH_RADIUS_KM, Twofold::ZERO], [x, y]],
            Self::Sphere => [[x, -y], [-z + EARTH_RADIUS_KM, Twofold::ZERO]],
        };
        products((alpha, second), (-beta, first)) / products((alpha.conj(), first), (beta.conj(), second))
    }

    /// Whether centres at about this squared distance can be told [`apart`](Self::apart).
    #[inline(always)]
    pub(super) fn allows(self, squared_distance: f64) -> bool {
        let sine = self.squared_sine(squared_distance);
        self == Self::Plane || CURVATURES.contains(&(sine / (1.0 - sine)))
    }

    #[inline(always)]
    pub(super) fn apart(self, [alpha, beta]: Centre, other: Centre) -> Apart {
        let [first, second] = [0, 1].map(|nth| [other[nth].re.into(), other[nth].im.into()]);
        let (sine, cosine) = match self {
            Self::Plane => (other[0] - alpha, Complex64::ONE),
            Self::Sphere => (
                products((alpha, second), (-beta, first)),
                products((alpha.conj(), first), (beta.conj(), second)),
            ),
        };
        let (square, rest) = (sine.norm_sqr(), cosine.norm_sqr());
        let (squared_distance, curvature) = match self {
            Self::Plane => (square, 0.0),
            Self::Sphere => (DIAMETER * DIAMETER * (square / (square + rest)), square / rest),
        };
        let inverse = sine.conj() / square;
        Apart { squared_distance, curvature, turns: [-cosine * inverse, cosine.conj() * inverse] }
    }
}

/// The sum of two complex products, taken in double-double and rounded once.
#[inline(always)]
fn products((a, [p, q]): (Complex64, [Twofold; 2]), (b, [r, s]): (Complex64, [Twofold; 2])) -> Complex64 {
    Complex64::new(
        ((p * a.re - q * a.im) + (r * b.re - s * b.im)).hi,
        ((p * a.im + q * a.re) + (r * b.im + s * b.re)).hi,
    )
}

#[inline(always)]
pub(super) fn squared_distance(a: [f64; 3], b: [f64; 3]) -> f64 {
    let gaps = [a[0] - b[0], a[1] - b[1], a[2] - b[2]];
    tile::dot(&gaps, &gaps)
}
