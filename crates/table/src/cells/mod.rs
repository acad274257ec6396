//! What a single cell can mean. Which of those meanings it has depends on its whole column.

pub mod gaps;
pub mod labels;
pub mod limits;
pub mod moments;
pub mod numbers;
