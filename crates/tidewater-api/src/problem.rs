//! The one shape of every error, and extractors that answer in it.

use axum::{
    extract::{
        FromRequest, FromRequestParts, Request,
        rejection::{JsonRejection, PathRejection, QueryRejection},
    },
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewater_core::api::Error;

use super::strict::Object;
use crate::handle::CallError;

/// What a handler returns.
pub type Reply<T> = Result<Json<T>, Problem>;

/// Why a request was not carried out.
#[derive(Debug, Serialize, Deserialize, utoipa::ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Problem {
    /// The HTTP status.
    #[serde(skip)]
    pub status: StatusCode,
    /// A stable code in snake case, for programs.
    pub error: String,
    /// What to do about it, for people.
    pub message: String,
}

impl Problem {
    /// A problem with this status, code and advice.
    pub fn new(status: StatusCode, error: &str, message: impl ToString) -> Problem {
        Problem { status, error: error.to_owned(), message: message.to_string() }
    }

    pub(super) fn malformed(status: StatusCode, error: &str, detail: &str) -> Problem {
        Problem::new(status, error, format!("{detail}; /v1/openapi.json says what is expected"))
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let hint = match self.status {
            StatusCode::UNAUTHORIZED => Some((header::WWW_AUTHENTICATE, "Bearer")),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                Some((header::RETRY_AFTER, "1"))
            }
            _ => None,
        };
        let hint = hint.map(|(name, value)| [(name, HeaderValue::from_static(value))]);
        (self.status, hint, Json(self)).into_response()
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Problem {
        let (status, code) = match error {
            Error::BadCard => (StatusCode::BAD_REQUEST, "bad_card"),
            Error::BadKeep => (StatusCode::BAD_REQUEST, "bad_keep"),
            Error::BadName => (StatusCode::BAD_REQUEST, "bad_name"),
            Error::BadPosition => (StatusCode::BAD_REQUEST, "bad_position"),
            Error::BadMentions => (StatusCode::BAD_REQUEST, "bad_mentions"),
            Error::BadCertificate => (StatusCode::BAD_REQUEST, "bad_certificate"),
            Error::BadNotice => (StatusCode::BAD_REQUEST, "bad_notice"),
            Error::BadOrder => (StatusCode::BAD_REQUEST, "bad_order"),
            Error::NotAnOfficer => (StatusCode::FORBIDDEN, "not_an_officer"),
            Error::OtherOrganisation => (StatusCode::CONFLICT, "other_organisation"),
            Error::NotYourCertificate => (StatusCode::BAD_REQUEST, "not_your_certificate"),
            Error::Revoked => (StatusCode::CONFLICT, "revoked"),
            Error::ReportedLost => (StatusCode::CONFLICT, "reported_lost"),
            Error::NotTheFounder => (StatusCode::FORBIDDEN, "not_the_founder"),
            Error::AdminsLost => (StatusCode::FORBIDDEN, "admins_lost"),
            Error::RemovedForCause => (StatusCode::CONFLICT, "removed_for_cause"),
            Error::WouldLoseOffice => (StatusCode::CONFLICT, "would_lose_office"),
            Error::NotLost => (StatusCode::CONFLICT, "not_lost"),
            Error::ConfirmInstead => (StatusCode::CONFLICT, "confirm_instead"),
            Error::TooManyNotices => (StatusCode::CONFLICT, "too_many_notices"),
            Error::NothingToConfirm => (StatusCode::NOT_FOUND, "nothing_to_confirm"),
            Error::NoWarrant => (StatusCode::FORBIDDEN, "no_warrant"),
            Error::NotAnAdmin => (StatusCode::FORBIDDEN, "not_an_admin"),
            Error::NotYoursToChoose => (StatusCode::FORBIDDEN, "not_yours_to_choose"),
            Error::NothingToClaim => (StatusCode::CONFLICT, "nothing_to_claim"),
            Error::NotUnsent => (StatusCode::CONFLICT, "not_unsent"),
            Error::OriginalUnsent => (StatusCode::CONFLICT, "original_unsent"),
            Error::Superseded => (StatusCode::CONFLICT, "superseded"),
            Error::BadRevision => (StatusCode::BAD_REQUEST, "bad_revision"),
            Error::NotAsked => (StatusCode::NOT_FOUND, "not_asked"),
            Error::BadRetryKey => (StatusCode::BAD_REQUEST, "bad_retry_key"),
            Error::UnknownGroup => (StatusCode::NOT_FOUND, "unknown_group"),
            Error::UnknownMessage => (StatusCode::NOT_FOUND, "unknown_message"),
            Error::UnknownPerson => (StatusCode::NOT_FOUND, "unknown_person"),
            Error::NoQuestion => (StatusCode::NOT_FOUND, "no_question"),
            Error::NotAMember => (StatusCode::CONFLICT, "not_a_member"),
            Error::StillAMember => (StatusCode::CONFLICT, "still_a_member"),
            Error::GroupFull => (StatusCode::CONFLICT, "group_full"),
            Error::LedgerFull => (StatusCode::CONFLICT, "ledger_full"),
            Error::UnknownCursor => (StatusCode::CONFLICT, "unknown_cursor"),
            Error::MessageTooLong(_) | Error::ExtensionsTooLong(_) => {
                (StatusCode::PAYLOAD_TOO_LARGE, "message_too_long")
            }
            Error::FileTooLong | Error::PreviewTooLong(_) => {
                (StatusCode::PAYLOAD_TOO_LARGE, "file_too_long")
            }
            Error::BadFileName => (StatusCode::BAD_REQUEST, "bad_file_name"),
            Error::FilesFull => (StatusCode::CONFLICT, "files_full"),
            Error::UnknownFile => (StatusCode::NOT_FOUND, "unknown_file"),
            Error::FileNotHere => (StatusCode::CONFLICT, "file_not_here"),
            Error::FileUnreadable => (StatusCode::CONFLICT, "file_unreadable"),
            Error::BadPin => (StatusCode::BAD_REQUEST, "bad_pin"),
            Error::BadHandover => (StatusCode::CONFLICT, "bad_handover"),
            Error::HandoverTooLong => (StatusCode::PAYLOAD_TOO_LARGE, "handover_too_long"),
            Error::NotHandedOver => (StatusCode::NOT_FOUND, "not_handed_over"),
            Error::NotCaughtUp => (StatusCode::CONFLICT, "not_caught_up"),
            Error::BadSharing => (StatusCode::BAD_REQUEST, "bad_hours"),
            Error::BadMarker => (StatusCode::BAD_REQUEST, "bad_marker"),
            Error::MapFull => (StatusCode::CONFLICT, "map_full"),
            Error::TakenOff => (StatusCode::CONFLICT, "taken_off"),
            Error::NoOpenSos => (StatusCode::NOT_FOUND, "no_open_sos"),
            Error::NotMail => (StatusCode::BAD_REQUEST, "not_mail"),
            Error::OtherMailVersion => (StatusCode::BAD_REQUEST, "other_mail_version"),
            Error::OwnCarrier => (StatusCode::BAD_REQUEST, "own_carrier"),
            Error::TooManyCarriers => (StatusCode::CONFLICT, "too_many_carriers"),
            Error::Busy => (StatusCode::TOO_MANY_REQUESTS, "busy"),
            Error::DiskFull => (StatusCode::SERVICE_UNAVAILABLE, "disk_full"),
        };
        Problem::new(status, code, error)
    }
}

impl From<CallError> for Problem {
    fn from(error: CallError) -> Problem {
        let code = match error {
            CallError::Refused(refusal) => return refusal.into(),
            CallError::Disk(_) | CallError::Reopened => "disk_failing",
            CallError::Stopping => "stopping",
        };
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, code, error)
    }
}

impl From<JsonRejection> for Problem {
    fn from(rejection: JsonRejection) -> Problem {
        Problem::malformed(rejection.status(), "bad_body", &rejection.body_text())
    }
}

impl From<PathRejection> for Problem {
    fn from(rejection: PathRejection) -> Problem {
        Problem::malformed(rejection.status(), "bad_path", &rejection.body_text())
    }
}

impl From<QueryRejection> for Problem {
    fn from(rejection: QueryRejection) -> Problem {
        Problem::malformed(rejection.status(), "bad_query", &rejection.body_text())
    }
}

/// A JSON body, in either direction. A bad one is a [`Problem`].
pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Json<T>, Problem> {
        let axum::Json(Object(body)) = axum::Json::from_request(request, state).await?;
        Ok(Json(body))
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

/// A path's parameters. Bad ones are a [`Problem`].
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(Problem))]
pub struct Path<T>(pub T);

/// A query's parameters. Bad ones are a [`Problem`].
#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(Problem))]
pub struct Query<T>(pub T);
