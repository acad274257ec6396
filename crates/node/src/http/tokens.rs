//! `/v1/tokens`, for operators.

use api::{Code, Error, NewToken, Token, Tokens, invalid};
use axum::Json;
use ledger::{Caller, Role};

use super::app::App;
use super::errors::Reply;
use super::extract::{Document, Key, Path, require_operator};
use super::sessions::OPERATOR;
use crate::secrets::Secrets;

const LONGEST_NAME: usize = 64;

/// Issue a token. Its secret is shown only here.
#[utoipa::path(post, path = "/v1/tokens", tag = "tokens", request_body = NewToken, responses((status = OK, body = Token)))]
pub async fn issue_token(
    app: App,
    Key(key): Key,
    Document(NewToken { name, operator, inherit }): Document<NewToken>,
) -> Reply<Token> {
    // The ledger answers a repeat by its owner and key alone, and an analyst may have the same name.
    require_operator(&app.caller)?;
    check_new_name(&name)?;
    if name == OPERATOR && !operator {
        return Err(invalid(format!(
            "name `{OPERATOR}` owns the operator's fits; choose another for an analyst"
        )));
    }
    let key = key.unwrap_or_else(|| rand::random::<u128>().to_string());
    // The token that the nodes were started with keeps its name in force.
    let inherit = inherit || name == OPERATOR;
    let grantee = Caller { owner: name, role: if operator { Role::Operator } else { Role::Analyst } };
    let secret = app.node.secrets.mint(&app.caller.owner, &key);
    let hash = Secrets::hash(&secret);
    let issued = app.ledger.issue_token(&app.caller, Some(key), hash, grantee.clone(), inherit).await?;
    // A key gives the same secret for ever, and so the same token, even after the ledger has forgotten the key.
    // But not once the cluster has another secret, as after a restore.
    if issued.caller != grantee || issued.hash != hash {
        let message = "this idempotency key was once used to issue a different token; choose a new one";
        return Err(Error::new(Code::Conflict, message));
    }
    Ok(Json(Token { token: Some(secret), ..show(issued) }))
}

/// A name must be able to stand in the path that resets its quotas, where clients take `.` and `..` for folders.
pub fn check_new_name(name: &str) -> Result<(), Error> {
    if matches!(name, "." | "..") {
        return Err(invalid(format!("name `{name}` cannot be part of a URL; choose another")));
    }
    check_name(name)
}

pub fn check_name(name: &str) -> Result<(), Error> {
    if (1..=LONGEST_NAME).contains(&name.len()) && !name.contains(char::is_control) {
        return Ok(());
    }
    Err(invalid(format!("name must be 1 to {LONGEST_NAME} bytes of printable text")))
}

/// List the tokens in force, and those that are suspended.
#[utoipa::path(get, path = "/v1/tokens", tag = "tokens", responses((status = OK, body = Tokens)))]
pub async fn list_tokens(app: App) -> Reply<Tokens> {
    let listed = app.ledger.tokens(&app.caller).await?.into_iter().filter(|it| !it.revoked || it.suspended);
    let (suspended, tokens): (Vec<_>, Vec<_>) = listed.partition(|token| token.suspended);
    let [tokens, suspended] = [tokens, suspended].map(|some| some.into_iter().map(show).collect());
    Ok(Json(Tokens { tokens, suspended }))
}

/// Put a token back in force that a recovery or a restore has suspended.
#[utoipa::path(post, path = "/v1/tokens/{id}/confirm", tag = "tokens", params(("id" = String, Path)),
    responses((status = OK, body = Token)))]
pub async fn confirm_token(app: App, Key(key): Key, Path(id): Path<u64>) -> Reply<Token> {
    require_operator(&app.caller)?;
    let token = app.ledger.confirm_suspended(&app.caller, key, id).await?;
    if token.revoked {
        return Err(Error::new(Code::Conflict, format!("token {id} was revoked; issue a new one")));
    }
    Ok(Json(show(token)))
}

/// Revoke a token, on every node at once. Its work goes on.
#[utoipa::path(delete, path = "/v1/tokens/{id}", tag = "tokens", params(("id" = String, Path)),
    responses((status = OK, body = Token)))]
pub async fn revoke_token(app: App, Path(id): Path<u64>) -> Reply<Token> {
    Ok(Json(show(app.ledger.revoke_token(&app.caller, id).await?)))
}

fn show(token: ledger::Token) -> Token {
    let Caller { owner, role } = token.caller;
    Token { id: token.id.to_string(), name: owner, operator: role == Role::Operator, token: None }
}
