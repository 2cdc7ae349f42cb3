//! Routes for the station's log, and for the marks that make an ICS 214 of it.

use std::collections::{BTreeMap, BTreeSet};

use axum::{
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};
use tidewater_core::{GroupId, MessageId, api::Group};
use utoipa::{IntoParams, ToSchema};

use super::{
    Api, Json, Path, Problem, Query, Reply, Routes,
    groups::{self, Done},
};
use crate::{
    logbook::{self, Form, Heading, Language, Log, People, Table, time},
    names::{isolated, one_line},
};

/// More does not fit a box of the form.
const MOST_HEADING_CHARS: usize = 200;

pub(super) fn routes() -> Routes {
    Routes::new().with(route!(log)).with(route!(is_marked, mark, unmark))
}

/// How a log is written.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    /// A `Log`, for programs.
    #[default]
    Json,
    /// For a spreadsheet.
    Csv,
    /// A page to print.
    Html,
}

/// Which log is wanted.
#[derive(Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Request {
    /// The period's start: `2027-01-08 06:00`, `2027-01-08`, `06:00`, a time with its offset, or `12h`
    /// for so long ago. The default is 12 hours before its end.
    pub from: Option<String>,
    /// Its end, likewise. A date includes that day. The default is now.
    pub to: Option<String>,
    /// A time zone, such as `America/Chicago`. The default is the node's.
    pub zone: Option<String>,
    /// IDs with commas between them. The default is every group but requests.
    pub groups: Option<String>,
    /// Groups to leave out, likewise. A URL has room for about 1,500 IDs.
    pub without: Option<String>,
    /// Which log.
    #[serde(default)]
    #[param(inline)]
    pub form: Form,
    /// How it is written.
    #[serde(default)]
    #[param(inline)]
    pub format: Format,
    /// The language of the form's own words.
    #[serde(default)]
    #[param(inline)]
    pub language: Language,
    /// For the heading, as are the rest. Each has at most 200 characters.
    pub incident: Option<String>,
    /// The default is the names of the groups.
    pub net: Option<String>,
    /// The default is the user's name.
    pub operator: Option<String>,
    /// The default is the operator.
    pub prepared_by: Option<String>,
    /// On an ICS 214. The default is the user's role in their organisation.
    pub position: Option<String>,
    /// On an ICS 214. The default is that organisation.
    pub agency: Option<String>,
}

/// What was sent or arrived in a period, with acknowledgements, joins and removals. It is unencrypted.
#[utoipa::path(get, path = "/v1/log", tag = "log", params(Request),
    responses((status = OK, content((Log = "application/json"), (String = "text/csv"), (String = "text/html")))))]
async fn log(api: Api, Query(request): Query<Request>) -> Result<Response, Problem> {
    let &Request { form, format, language, .. } = &request;
    let clock = time::Clock::new(request.zone.as_deref(), jiff::Timestamp::now())?;
    let period = clock.period(request.from.as_deref(), request.to.as_deref())?;
    let all = api.node.read(groups::all).await?;
    let people = People::of_each(&api, &chosen(&request, &all)?, &all).await?;
    let log = Log {
        form,
        heading: heading(&api, request, &people).await?,
        from_unix_s: period.start,
        to_unix_s: period.end,
        zone: clock.zone().map(str::to_owned),
        prepared_at_unix_s: clock.unix_s(),
        language,
        lines: logbook::log(&api, &people, (form, language), (&clock, period)).await?,
    };
    Ok(api.aside(move || write(log, &clock, format)).await?)
}

fn write(log: Log, clock: &time::Clock, format: Format) -> Response {
    let table = Table { log: &log, clock };
    let (kind, body) = match format {
        Format::Json => return Json(log).into_response(),
        Format::Csv => ("text/csv; charset=utf-8", logbook::csv::write(&table)),
        Format::Html => ("text/html; charset=utf-8", logbook::page::write(&table)),
    };
    ([(header::CONTENT_TYPE, kind)], body).into_response()
}

fn chosen(request: &Request, all: &[Group]) -> Result<Vec<GroupId>, Problem> {
    let read = |name, list: &Option<String>| {
        let ids = list.as_ref().map(|it| it.split(',').map(str::parse).collect()).transpose();
        ids.map_err(|error| bad_query(&format!("{name}: {error}, with commas between IDs")))
    };
    let accepted = || all.iter().filter(|it| !it.is_request).map(|it| it.id).collect();
    let mut groups: Vec<GroupId> = read("groups", &request.groups)?.unwrap_or_else(accepted);
    let without = BTreeSet::from_iter(read("without", &request.without)?.unwrap_or_default());
    groups.retain(|it| !without.contains(it));
    Ok(groups)
}

async fn heading(
    api: &Api,
    request: Request,
    people: &BTreeMap<GroupId, People>,
) -> Result<Heading, Problem> {
    let (name, organisation) =
        api.node.read(|node, _| Ok((node.name().map(str::to_owned), node.organisation()))).await?;
    let or = |given: Option<String>, default: Option<String>| match given {
        Some(given) if given.chars().count() > MOST_HEADING_CHARS => {
            Err(bad_query(&format!("a box of the heading takes {MOST_HEADING_CHARS} characters")))
        }
        given => Ok(one_line(&given.or(default).unwrap_or_default())),
    };
    let mut groups = Vec::from_iter(people.values().map(|it| isolated(&it.group)));
    groups.sort();
    let operator = or(request.operator, name)?;
    let role = organisation.as_ref().and_then(|it| Some(it.verified.as_ref()?.role.clone()));
    Ok(Heading {
        incident: or(request.incident, None)?,
        net: or(request.net, Some(groups.join(", ")))?,
        position: or(request.position, role)?,
        agency: or(request.agency, organisation.map(|it| it.name))?,
        prepared_by: or(request.prepared_by, Some(operator.clone()))?,
        operator,
    })
}

fn bad_query(detail: &str) -> Problem {
    Problem::malformed(StatusCode::BAD_REQUEST, "bad_query", detail)
}

impl From<time::Error> for Problem {
    fn from(error: time::Error) -> Problem {
        let code = if matches!(error, time::Error::Zone(_)) { "bad_zone" } else { "bad_period" };
        Problem::new(StatusCode::BAD_REQUEST, code, error)
    }
}

/// Whether an entry is in the user's ICS 214.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Mark {
    /// Whether.
    pub is_marked: bool,
}

/// Whether the user has marked a message, or another line of the log.
#[utoipa::path(get, path = "/v1/log/marks/{id}", tag = "log",
    params(("id" = MessageId, Path)), responses((status = OK, body = Mark)))]
async fn is_marked(api: Api, Path(id): Path<MessageId>) -> Reply<Mark> {
    let group = group_of(&api, id).await?;
    let is_marked = api.node.read(move |node, _| Ok(node.marked(group).contains(&id))).await?;
    Ok(Json(Mark { is_marked }))
}

/// Marks it for their ICS 214. No one else is told.
#[utoipa::path(put, path = "/v1/log/marks/{id}", tag = "log",
    params(("id" = MessageId, Path)), responses((status = OK, body = Done)))]
async fn mark(api: Api, Path(id): Path<MessageId>) -> Reply<Done> {
    set_mark(&api, id, true).await
}

/// Takes that mark off.
#[utoipa::path(delete, path = "/v1/log/marks/{id}", tag = "log",
    params(("id" = MessageId, Path)), responses((status = OK, body = Done)))]
async fn unmark(api: Api, Path(id): Path<MessageId>) -> Reply<Done> {
    set_mark(&api, id, false).await
}

async fn set_mark(api: &Api, id: MessageId, is_marked: bool) -> Reply<Done> {
    let group = group_of(api, id).await?;
    api.node.command(move |node, _| node.mark(group, id, is_marked)).await?;
    Ok(Json(Done {}))
}

async fn group_of(api: &Api, id: MessageId) -> Result<GroupId, Problem> {
    let advice = "this node's log has no entry with this ID; check it, or it may have expired";
    let unknown = || Problem::new(StatusCode::NOT_FOUND, "unknown_message", advice);
    Ok(logbook::entry(api, id).await?.ok_or_else(unknown)?.group)
}
