//! What the OpenAPI document says of all routes alike.

use utoipa::OpenApi as _;
use utoipa::openapi::path::{ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Object, OpenApi, Ref, Required, ResponseBuilder, Type};

#[derive(utoipa::OpenApi)]
#[openapi(info(title = "Cholla"), components(schemas(api::Failure)), security(("token" = [])))]
struct Outline;

pub fn outline() -> OpenApi {
    let mut document = Outline::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    document
}

const KEYED_DELETIONS: [&str; 3] = ["/v1/datasets/{id}", "/v1/fits/{id}", "/v1/quotas/{name}"];

/// Adds the error shape to every operation, and the idempotency key to those that take one.
pub fn complete(mut document: OpenApi) -> OpenApi {
    let failure = ResponseBuilder::new()
        .description("Turned down")
        .content("application/json", Content::new(Some(Ref::from_schema_name("Failure"))))
        .build();
    let key = ParameterBuilder::new()
        .name("Idempotency-Key")
        .parameter_in(ParameterIn::Header)
        .required(Required::False)
        .description(Some("Sent again, to any node, the request has its effect once"))
        .schema(Some(Object::with_type(Type::String)))
        .build();
    for (route, path) in &mut document.paths.paths {
        let deletion = path.delete.as_mut().filter(|_| KEYED_DELETIONS.contains(&route.as_str()));
        for operation in path.post.as_mut().into_iter().chain(deletion) {
            operation.parameters.get_or_insert_default().push(key.clone().into());
        }
        for operation in [&mut path.get, &mut path.post, &mut path.delete].into_iter().flatten() {
            operation.responses.responses.insert("default".into(), failure.clone().into());
        }
    }
    document
}
