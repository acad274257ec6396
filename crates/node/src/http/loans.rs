//! `/v1/loans`: what a client makes for one piece of work.

use api::EndedLoan;
use axum::Json;
use ledger::LoanId;
use serde::Deserialize;

use super::app::App;
use super::errors::Reply;
use super::extract::Path;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Loan {
    /// Any name that you draw. What this request makes is deleted when that loan ends.
    loan: Option<String>,
}

impl Loan {
    pub fn id(&self) -> Result<Option<LoanId>, api::Error> {
        match self.loan.as_deref() {
            Some("") => {
                Err(api::invalid("a loan without a name could never be ended; name it, or drop `loan`"))
            }
            name => Ok(name.map(id_of)),
        }
    }
}

fn id_of(name: &str) -> LoanId {
    blake3::hash(name.as_bytes()).as_bytes()[..size_of::<LoanId>()]
        .iter()
        .fold(0, |id, &byte| id << 8 | LoanId::from(byte))
}

/// Delete your fits of a loan, at work or not, and those of its datasets and results that nothing else wants.
#[utoipa::path(delete, path = "/v1/loans/{name}", tag = "datasets", params(("name" = String, Path)),
    responses((status = OK, body = EndedLoan)))]
pub async fn end_loan(app: App, Path(name): Path<String>) -> Reply<EndedLoan> {
    app.ledger.end_loan(&app.caller, id_of(&name)).await?;
    Ok(Json(EndedLoan {}))
}
