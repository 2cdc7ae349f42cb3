//! Routes for mail: carrying it, using a carrier, and writing and loading a file.

use axum::{body::Body, response::IntoResponse};
use futures_util::{StreamExt, stream};
use tidewater_core::{
    Loading, Node, Now, PersonId, Stick,
    api::{Error, Loaded, Mail},
};

use super::{
    Api, Json, Path, Problem, Reply, Routes,
    files::{Binary, INERT},
    handle::CallError,
    people::{Card, Switch},
};

pub(super) fn routes() -> Routes {
    Routes::new()
        .with(route!(mail))
        .with(route!(carry_mail))
        .with(route!(use_carrier))
        .with(route!(forget_carrier))
        .with(route!(visit_carriers))
        .with(route!(write_mail))
        .with(route!(load_mail))
}

/// What this node carries for others, and with whom it leaves its own mail.
#[utoipa::path(get, path = "/v1/mail", tag = "mail", responses((status = OK, body = Mail)))]
async fn mail(api: Api) -> Reply<Mail> {
    Ok(Json(api.node.read(|node, now| Ok(node.mail(now))).await?))
}

/// Makes this node a box or a courier. To end that drops all that it carries.
#[utoipa::path(put, path = "/v1/mail/bag", tag = "mail", request_body = Switch,
    responses((status = OK, body = Mail)))]
async fn carry_mail(api: Api, Json(Switch { enabled }): Json<Switch>) -> Reply<Mail> {
    let mail = change(&api, move |node, now| node.set_carrying(now, enabled)).await?;
    api.host.remember_carrying(enabled);
    Ok(mail)
}

/// Leaves and fetches mail with the owner of this card. A colleague who carries mail is used unasked.
#[utoipa::path(post, path = "/v1/mail/carriers", tag = "mail", request_body = Card,
    responses((status = OK, body = Mail)))]
async fn use_carrier(api: Api, Json(Card { card }): Json<Card>) -> Reply<Mail> {
    change(&api, move |node, now| node.use_carrier(now, &card).map(drop)).await
}

/// Ends that. A colleague is used again when they next offer, unless they are blocked.
#[utoipa::path(delete, path = "/v1/mail/carriers/{person}", tag = "mail",
    params(("person" = PersonId, Path)), responses((status = OK, body = Mail)))]
async fn forget_carrier(api: Api, Path(person): Path<PersonId>) -> Reply<Mail> {
    change(&api, move |node, _| {
        node.forget_carrier(person);
        Ok(())
    })
    .await
}

/// Visits every carrier now, for all groups. It is over once none is `visiting`.
#[utoipa::path(post, path = "/v1/mail/visits", tag = "mail", responses((status = OK, body = Mail)))]
async fn visit_carriers(api: Api) -> Reply<Mail> {
    change(&api, |node, now| {
        node.visit_carriers(now);
        Ok(())
    })
    .await
}

async fn change(
    api: &Api,
    act: impl FnOnce(&mut Node, Now) -> Result<(), Error> + Send + 'static,
) -> Reply<Mail> {
    Ok(Json(api.node.command(|node, now| act(node, now).map(|()| node.mail(now))).await?))
}

/// A file with what the other members of this node's groups may lack, and all that it carries.
#[utoipa::path(post, path = "/v1/mail/write", tag = "mail",
    responses((status = OK, body = Binary, content_type = "application/octet-stream")))]
async fn write_mail(api: Api) -> Result<impl IntoResponse, Problem> {
    let next = async |(api, mut stick): (Api, Stick)| {
        let write = move |node: &mut Node, now| Ok((node.write_mail(now, &mut stick), stick));
        let (bytes, stick) = api.node.command(write).await?;
        Ok::<_, CallError>(bytes.map(|bytes| (bytes, (api, stick))))
    };
    // A node that can't write at all says why, before the answer has begun.
    let mut pieces = Box::pin(stream::try_unfold((api, Stick::default()), next));
    let first = pieces.next().await.transpose()?;
    Ok((INERT, Body::from_stream(stream::iter(first.map(Ok)).chain(pieces))))
}

/// Takes in such a file, of any length. A box or a courier also carries on all that is in it.
#[utoipa::path(post, path = "/v1/mail/load", tag = "mail",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = OK, body = Loaded)))]
async fn load_mail(api: Api, body: Body) -> Reply<Loaded> {
    let (mut pieces, mut loading) = (body.into_data_stream(), Loading::default());
    while let Some(Ok(piece)) = pieces.next().await {
        let outcome = load_piece(&api, loading, &piece).await;
        if outcome.is_err() {
            // A client that is cut off while it sends would never see why.
            while let Some(Ok(_)) = pieces.next().await {}
        }
        loading = outcome?;
    }
    Ok(Json(api.node.command(move |_, _| loading.finish()).await?))
}

async fn load_piece(api: &Api, mut loading: Loading, piece: &[u8]) -> Result<Loading, Problem> {
    loading.push(piece)?;
    loop {
        let load = move |node: &mut Node, now| Ok((node.load_mail(now, &mut loading), loading));
        let wait;
        (wait, loading) = api.node.inquire(load).await?;
        match wait {
            None => return Ok(loading),
            Some(wait) if wait.is_zero() => {}
            Some(wait) => api.host.sleep(wait).await,
        }
    }
}
