//! A list of routes, from which both the server and its OpenAPI document are made.
//!
//! The whole document takes more memory than all else in a quiet node. So each route's part of it is
//! made only when it is wanted, and the server keeps none.

use std::sync::Arc;

use axum::{Router, routing::MethodRouter};
use utoipa::openapi::{OpenApi, Paths};
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouter, UtoipaMethodRouterExt};

use super::Context;

type Handlers = MethodRouter<Arc<Context>>;
/// One path's handlers and their description, as `routes!` makes them.
type Route = UtoipaMethodRouter<Arc<Context>>;

/// Routes, with their part of the OpenAPI document.
#[derive(Default)]
pub struct Routes(Vec<Box<dyn Fn() -> Route>>);

impl Routes {
    /// None yet.
    pub fn new() -> Routes {
        Routes::default()
    }

    /// With one more.
    pub fn with(mut self, route: impl Fn() -> Route + 'static) -> Routes {
        self.0.push(Box::new(route));
        self
    }

    /// With the handlers of each route so far passed through `wrap`.
    pub fn map(self, wrap: fn(Handlers) -> Handlers) -> Routes {
        self.0.into_iter().fold(Routes::new(), |all, route| all.with(move || route().map(wrap)))
    }

    /// With all of `others`.
    pub fn merge(mut self, others: Routes) -> Routes {
        self.0.extend(others.0);
        self
    }

    pub(super) fn describe(self) -> OpenApi {
        self.0.iter().fold(OpenApiRouter::new(), |all, route| all.routes(route())).into_openapi()
    }

    /// The handlers. `look` is shown each route's description in passing.
    pub(super) fn serve(self, mut look: impl FnMut(&Paths)) -> Router<Arc<Context>> {
        self.0.iter().fold(Router::new(), |router, route| {
            let (_, described, handlers) = route();
            look(&described);
            described.paths.keys().fold(router, |router, path| router.route(path, handlers.clone()))
        })
    }
}

#[cfg(test)]
mod tests {
    use allocation_counter::measure;

    use crate::routes;

    #[test]
    fn the_server_is_made_without_ever_holding_the_whole_document() {
        let whole = measure(|| drop(routes().describe())).bytes_max;
        let served = measure(|| drop(routes().serve(|_| ()))).bytes_max;
        assert!(3 * served < 2 * whole, "{served} bytes against {whole}");
    }
}
