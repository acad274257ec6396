//! `/v1/quotas`.

use api::{Account, Amounts, NewQuotas, Quotas, invalid};
use axum::Json;
use ledger::Resource;

use super::app::App;
use super::errors::Reply;
use super::extract::{Document, Key, Path};
use super::tokens::{check_name, check_new_name};

/// The default quotas, and what you have used of yours. An operator sees everyone's.
#[utoipa::path(get, path = "/v1/quotas", tag = "quotas", responses((status = OK, body = Quotas)))]
pub async fn list_quotas(app: App) -> Reply<Quotas> {
    show(&app).await
}

/// Change the defaults, or the quotas of one name. For operators. Lowering a quota deletes nothing.
#[utoipa::path(post, path = "/v1/quotas", tag = "quotas", request_body = NewQuotas,
    responses((status = OK, body = Quotas)))]
pub async fn set_quotas(
    app: App,
    Key(key): Key,
    Document(NewQuotas { name, storage, datasets, fits, optimizers, seconds }): Document<NewQuotas>,
) -> Reply<Quotas> {
    name.as_deref().map(check_new_name).transpose()?;
    let given = [
        (Resource::Storage, storage),
        (Resource::Datasets, datasets),
        (Resource::Fits, fits),
        (Resource::Optimizers, optimizers),
        (Resource::Seconds, seconds),
    ];
    let changes: ledger::Amounts =
        given.into_iter().filter_map(|(resource, quota)| Some((resource, quota?))).collect();
    if changes.is_empty() {
        return Err(invalid(
            "give at least one of `storage`, `datasets`, `fits`, `optimizers` and `seconds`",
        ));
    }
    app.ledger.set_quotas(&app.caller, key, name.clone(), changes.clone()).await?;
    tracing::info!(name, ?changes, by = app.caller.owner, "changed quotas");
    show(&app).await
}

/// Give a name the default quotas again. For operators.
#[utoipa::path(delete, path = "/v1/quotas/{name}", tag = "quotas", params(("name" = String, Path)),
    responses((status = OK, body = Quotas)))]
pub async fn reset_quotas(app: App, Key(key): Key, Path(name): Path<String>) -> Reply<Quotas> {
    check_name(&name)?;
    app.ledger.set_quotas(&app.caller, key, Some(name), ledger::Amounts::new()).await?;
    show(&app).await
}

async fn show(app: &App) -> Reply<Quotas> {
    let ledger::Quotas { defaults, accounts } = app.ledger.quotas(&app.caller).await?;
    let account = |(name, ledger::Account { quotas, used })| {
        let quotas = defaults.clone().into_iter().chain(quotas).collect();
        Account { name, quotas: amounts(&quotas), used: amounts(&used) }
    };
    Ok(Json(Quotas { accounts: accounts.into_iter().map(account).collect(), defaults: amounts(&defaults) }))
}

fn amounts(amounts: &ledger::Amounts) -> Amounts {
    let of = |resource| amounts.get(&resource).copied().unwrap_or(0);
    Amounts {
        storage: of(Resource::Storage),
        datasets: of(Resource::Datasets),
        fits: of(Resource::Fits),
        optimizers: of(Resource::Optimizers),
        seconds: Some(of(Resource::Seconds)).filter(|&seconds| seconds > 0),
    }
}
