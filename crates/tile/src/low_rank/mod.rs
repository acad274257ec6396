//! Tiles of low rank: `U V'`, where `U` has orthonormal columns.
//!
//! Column `a` of `U` and column `a` of `V` are a *pair*. Since `U` is orthonormal, the lengths of `V`'s columns say exactly
//! what is lost if some pairs are left out. The largest pairs come first, so a reader that needs less accuracy takes
//! fewer of them, and later pairs are stored in fewer bytes.
//!
//! | module     | does                                                              |
//! |------------|-------------------------------------------------------------------|
//! | `compress` | finds the [`Factors`] of a dense tile                             |
//! | `profile`  | says how many pairs an accuracy takes                             |
//! | `stored`   | packs the pairs into a [`Cast`](crate::Cast), and reads them back |
//! | `product`  | multiplies such a tile by another, or by vectors                  |

mod compress;
mod product;
mod profile;
pub(crate) mod stored;

pub use self::compress::Factors;
pub use self::product::Leading;
pub(crate) use self::product::{Pending, add_product, pairs_of_product};
pub use self::profile::Profile;
