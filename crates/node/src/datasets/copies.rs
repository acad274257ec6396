//! Saving a copy of an upload for the node that has received it.

use std::net::SocketAddr;
use std::sync::Arc;

use ledger::{Digest, DiskId};
use serde::{Deserialize, Serialize};
use transport::Endpoint;

use super::files::{Files, Named};
use super::spread::Sources;
use super::typed::TypedForms;
use crate::calls::{self, Question, Service};

/// Fetch a file from `from` and sync it. Fetch any `typed` form of it too, but without waiting for that.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Keep {
    pub hash: Digest,
    pub size: u64,
    pub typed: Option<Named>,
    pub from: SocketAddr,
}

impl Question for Keep {
    const SERVICE: Service = Service::Keep;
    type Answer = Result<DiskId, String>;
}

/// Makes the copies that other nodes ask for.
pub fn serve(endpoint: &Endpoint, files: Arc<Files>, forms: Arc<TypedForms>, disk: DiskId) {
    calls::answer(endpoint, move |Keep { hash, size, typed, from }| {
        let (files, forms) = (files.clone(), forms.clone());
        async move {
            let sources = Sources { others: vec![from], ..Sources::default() };
            let Some(file) = files.obtain(hash, size, &sources).await else {
                files.doubt(hash);
                return Err("the transfer failed".into());
            };
            typed.into_iter().for_each(|typed| forms.copy(hash, typed, from));
            forms.grown.notify_one();
            files.save(file).await.map(|()| disk).map_err(|error| error.to_string())
        }
    });
}
