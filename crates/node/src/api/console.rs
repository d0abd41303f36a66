//! The console: static files, built into the binary, that use the same API as any client.

use axum::{Router, http::header, routing::get};

/// The page may load nothing from elsewhere, and nothing that a party wrote can run as a script.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! files {
    ($($path:literal $content_type:expr,)*) => {
        [$(($path, $content_type, include_str!(concat!("../../console", $path)))),*]
    };
}

pub(crate) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = files! {
        "/index.html" "text/html; charset=utf-8",
        "/member.html" "text/html; charset=utf-8",
        "/member.css" "text/css; charset=utf-8",
        "/console.css" "text/css; charset=utf-8",
        "/icon.svg" "image/svg+xml",
        "/api.js" SCRIPT,
        "/assets.js" SCRIPT,
        "/banner.js" SCRIPT,
        "/charts.js" SCRIPT,
        "/diagnosis.js" SCRIPT,
        "/ids.js" SCRIPT,
        "/ledger.js" SCRIPT,
        "/links.js" SCRIPT,
        "/lists.js" SCRIPT,
        "/lookup.js" SCRIPT,
        "/main.js" SCRIPT,
        "/member/books.js" SCRIPT,
        "/member/cover.js" SCRIPT,
        "/member/debts.js" SCRIPT,
        "/member/lines.js" SCRIPT,
        "/member/main.js" SCRIPT,
        "/member/tables.js" SCRIPT,
        "/members.js" SCRIPT,
        "/network.js" SCRIPT,
        "/page.js" SCRIPT,
        "/paging.js" SCRIPT,
        "/standing.js" SCRIPT,
        "/versions.js" SCRIPT,
        "/wording.js" SCRIPT,
    };
    files.into_iter().fold(Router::new(), |router, (path, content_type, text)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path.trim_end_matches("index.html"), get((headers, text)))
    })
}
