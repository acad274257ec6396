//! What a submission must read from the ledger before it can be priced: its key, its fit, and the fit's latest answer.
//!
//! Each read is a round trip to the leader and another to the voters, while the fit's gang waits. An optimizer sends its points
//! over one connection. So the connection remembers enough of its last submission to ask for all of them at once.

use std::time::Duration;

use api::Error;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use futures_util::future::OptionFuture;
use ledger::{Evaluation, Fit};
use likelihood::Experience;
use serde::Deserialize;

use super::app::App;
use super::extract::{Key, Path, Query};
use super::room::{Pass, Submitted};

/// Where a submission stands among the points of a batch.
#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Place {
    /// It learns as if at most so many of the fit's evaluations had ended, so that timing changes none of its bits.
    ended: Option<u64>,
}

/// What is submitted to.
pub struct Submitter {
    pub key: Option<String>,
    /// Its absence is reported after any fault of the body. It has no more settled evaluations than the [`Place`] allows.
    pub fit: Result<Fit, ledger::Error>,
    /// The last evaluation whose outcome shows, if the fit's evaluations learn from each other.
    pub latest: Option<Evaluation>,
}

impl FromRequestParts<()> for Submitter {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, (): &()) -> Result<Self, Error> {
        let app = App::of(&parts.extensions);
        let memory =
            parts.extensions.get().map(|pass: &Pass| pass.last_submission.clone()).unwrap_or_default();
        let (Path(id), key) = (Path::from_request_parts(parts, &()).await?, Key::of(parts)?);
        let last = memory.lock().take().filter(|it| it.fit == id);
        let read = |seq| app.ledger.evaluation(&app.caller, id, seq, Duration::ZERO);
        let (looked_up, fit, guessed) = tokio::join!(
            key.look_up(&app),
            app.ledger.fit(&app.caller, id, Duration::ZERO),
            OptionFuture::from(last.and_then(|it| it.teacher).map(read)),
        );
        let Query(Place { ended }) = Query::from_request_parts(parts, &()).await?;
        let fit = fit.map(|fit| Fit { settled: ended.unwrap_or(u64::MAX).min(fit.settled), ..fit });
        let fit = match fit {
            Ok(_) | Err(ledger::Error::NotFound(_)) => looked_up.map(|()| fit)?,
            Err(error) => return Err(error.into()),
        };
        let mut latest = None;
        if let Ok(fit) = &fit {
            let learns = fit.n >= Experience::FEWEST_SITES;
            if let Some(seq) = fit.settled.checked_sub(1).filter(|_| learns) {
                latest = Some(match guessed {
                    Some(Ok(guessed)) if guessed.seq == seq && guessed.state.is_final() => guessed,
                    _ => read(seq).await?,
                });
            }
            let teacher = (learns && fit.settled == fit.submitted).then_some(fit.submitted);
            *memory.lock() = Some(Submitted { fit: id, teacher });
        }
        Ok(Self { key: key.0, fit, latest })
    }
}
