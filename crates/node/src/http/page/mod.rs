//! The web page. Its files hold no data and need no token; what it shows comes from the API, which does.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 11] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/page/style.css", "text/css; charset=utf-8", include_str!("style.css")),
    ("/page/icon.svg", "image/svg+xml", include_str!("icon.svg")),
    ("/page/main.js", SCRIPT, include_str!("main.js")),
    ("/page/common.js", SCRIPT, include_str!("common.js")),
    ("/page/cluster.js", SCRIPT, include_str!("cluster.js")),
    ("/page/fits.js", SCRIPT, include_str!("fits.js")),
    ("/page/card.js", SCRIPT, include_str!("card.js")),
    ("/page/history.js", SCRIPT, include_str!("history.js")),
    ("/page/chart.js", SCRIPT, include_str!("chart.js")),
    ("/page/tiles.js", SCRIPT, include_str!("tiles.js")),
];

/// The browser holds a token, so it may load from and send to this node only.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub fn routes() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers.clone(), text)))
    })
}
