//! A list of routes, from which both the server and its OpenAPI document are made.
//!
//! The schemas of even one route take more memory than all else in a quiet node. So they are made
//! only for the document.

use std::sync::Arc;

use axum::{Router, handler::Handler, routing::MethodRouter};
use utoipa::openapi::{OpenApi, Paths};
use utoipa_axum::{
    PathItemExt,
    router::{OpenApiRouter, UtoipaMethodRouter},
};

use super::Context;

type Handlers = MethodRouter<Arc<Context>>;
/// Makes a route's part of the document.
type Describe = fn() -> UtoipaMethodRouter<Arc<Context>>;

/// The [`Route`] of some handlers that have one path in their `#[utoipa::path]`.
#[macro_export]
macro_rules! route {
    ($($handler:ident),+) => {
        $crate::Route::new(|| utoipa_axum::routes!($($handler),+))
            $(.on::<utoipa_axum::paste!([<__path_ $handler>]), _>($handler))+
    };
}

/// One path's handlers, and the ways to describe them.
pub struct Route {
    handlers: Handlers,
    /// Each adds a handler's operation, which only names its schemas.
    operations: Vec<fn(&mut Paths)>,
    describe: Describe,
}

impl Route {
    /// With no handler yet.
    pub fn new(describe: Describe) -> Route {
        Route { handlers: Handlers::new(), operations: Vec::new(), describe }
    }

    /// With the handler that `P` describes.
    pub fn on<P: utoipa::Path, T: 'static>(
        mut self,
        handler: impl Handler<T, Arc<Context>>,
    ) -> Route {
        for method in P::methods() {
            self.handlers = self.handlers.on(method.to_method_filter(), handler.clone());
        }
        self.operations.push(|it| it.add_path_operation(P::path(), P::methods(), P::operation()));
        self
    }
}

/// Routes, with their part of the OpenAPI document.
#[derive(Default)]
pub struct Routes(Vec<Route>);

impl Routes {
    /// None yet.
    pub fn new() -> Routes {
        Routes::default()
    }

    /// With one more.
    pub fn with(mut self, route: Route) -> Routes {
        self.0.push(route);
        self
    }

    /// With the handlers of each route so far passed through `wrap`.
    pub fn map(self, wrap: fn(Handlers) -> Handlers) -> Routes {
        Routes(self.0.into_iter().map(|it| Route { handlers: wrap(it.handlers), ..it }).collect())
    }

    /// With all of `others`.
    pub fn merge(mut self, others: Routes) -> Routes {
        self.0.extend(others.0);
        self
    }

    pub(super) fn describe(self) -> OpenApi {
        self.0
            .iter()
            .fold(OpenApiRouter::new(), |all, it| all.routes((it.describe)()))
            .into_openapi()
    }

    /// The handlers. `look` is shown each route's operations in passing.
    pub(super) fn serve(self, mut look: impl FnMut(&Paths)) -> Router<Arc<Context>> {
        self.0.into_iter().fold(Router::new(), |router, Route { handlers, operations, .. }| {
            let mut described = Paths::new();
            operations.iter().for_each(|add| add(&mut described));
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
        assert!(20 * served < whole, "{served} bytes against {whole}");
    }
}
