//! The words of the forms, in each language of the app.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The language of a form's own words.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Language {
    /// English.
    #[default]
    En,
    /// Spanish.
    Es,
}

/// `{0}` and `{1}` are filled in by [`fill`].
pub(super) struct Words {
    pub code: &'static str,
    pub titles: [&'static str; 2],
    pub incident: &'static str,
    pub period: &'static str,
    pub from_to: &'static str,
    pub zone: &'static str,
    pub net: &'static str,
    pub operator: &'static str,
    pub name: &'static str,
    pub position: &'static str,
    pub agency: &'static str,
    pub resources: &'static str,
    pub prepared_by: &'static str,
    pub prepared_at: &'static str,
    pub signature: &'static str,
    pub columns: [&'static str; 12],
    pub activities: &'static str,
    pub legend: &'static str,
    pub nothing: &'static str,
    pub unknown: &'static str,
    pub everyone: &'static str,
    pub now: &'static str,
    pub urgent: &'static str,
    pub to_be_acknowledged: &'static str,
    pub order_for_everyone: &'static str,
    pub mentions: &'static str,
    pub reply_to: &'static str,
    pub awaited: &'static str,
    pub ahead: &'static str,
    pub after_removal: &'static str,
    pub left_out: &'static str,
    pub not_sent: &'static str,
    pub returned: &'static str,
    pub file: &'static str,
    pub unknown_part: &'static str,
    pub arrived_later: &'static str,
    pub arrived_sooner: &'static str,
    pub founded: &'static str,
    pub added: &'static str,
    pub removed: &'static str,
    pub left: &'static str,
    pub removal_undone: &'static str,
    pub overturned: &'static str,
    pub joined: &'static str,
    pub lost: &'static str,
    pub replaced: &'static str,
    pub reinstated: &'static str,
    pub unreadable: &'static str,
    pub twins: &'static str,
}

const EN: Words = Words {
    code: "en",
    titles: ["Communications Log (ICS 309)", "Activity Log (ICS 214)"],
    incident: "Incident name",
    period: "Operational period",
    from_to: "{0} to {1}",
    zone: "Time zone",
    net: "Radio net",
    operator: "Radio operator",
    name: "Name",
    position: "ICS position",
    agency: "Home agency",
    resources: "Resources assigned",
    prepared_by: "Prepared by",
    prepared_at: "Date and time prepared",
    signature: "Signature",
    columns: [
        "No.",
        "Sent",
        "Arrived",
        "Group",
        "From",
        "To",
        "Message ID",
        "Message",
        "Latitude",
        "Longitude",
        "Acknowledged",
        "Notes",
    ],
    activities: "Notable activities",
    legend: "Sent is by the sender's clock. All other times are when this station learnt of it, by its own clock. \
             Only an order's sender is told who else has acknowledged it.",
    nothing: "Nothing is logged for this period.",
    unknown: "unknown",
    everyone: "Everyone",
    now: "now",
    urgent: "urgent",
    to_be_acknowledged: "to be acknowledged",
    order_for_everyone: "an order for everyone",
    mentions: "mentions {0}",
    reply_to: "reply to {0}",
    awaited: "no answer yet from {0}",
    ahead: "an earlier message is missing",
    after_removal: "perhaps sent after the sender's removal",
    left_out: "not sent to all members",
    not_sent: "not sent",
    returned: "came back after a lost disk",
    file: "with the file {0}",
    unknown_part: "has something that this version can't show",
    arrived_later: "arrived {0}, so it was delayed or a clock is wrong",
    arrived_sooner: "arrived {0}, so a clock is wrong",
    founded: "{0} started the group",
    added: "{1} added {0}",
    removed: "{1} removed {0}",
    left: "{0} left",
    removal_undone: "The removal of {0} did not count",
    overturned: "The invitation of {0} did not count",
    joined: "This station is in the group",
    lost: "The device of {0} was reported lost",
    replaced: "{1} confirmed a new device of {0}",
    reinstated: "{0} came back, after a lost device had removed them",
    unreadable: "{0} sent a message that can't be opened",
    twins: "{0} told members different things",
};

const ES: Words = Words {
    code: "es",
    titles: ["Registro de comunicaciones (ICS 309)", "Registro de actividades (ICS 214)"],
    incident: "Nombre del incidente",
    period: "Periodo operativo",
    from_to: "{0} a {1}",
    zone: "Zona horaria",
    net: "Red de radio",
    operator: "Operador de radio",
    name: "Nombre",
    position: "Cargo en el SCI",
    agency: "Institución",
    resources: "Recursos asignados",
    prepared_by: "Preparado por",
    prepared_at: "Fecha y hora de preparación",
    signature: "Firma",
    columns: [
        "N.º",
        "Enviado",
        "Recibido",
        "Grupo",
        "De",
        "Para",
        "ID del mensaje",
        "Mensaje",
        "Latitud",
        "Longitud",
        "Confirmado",
        "Notas",
    ],
    activities: "Actividades destacadas",
    legend: "Enviado va según el reloj del remitente. Las demás horas son las de llegada a esta estación, según su reloj. \
             Solo quien da una orden sabe quién más la ha confirmado.",
    nothing: "No hay nada registrado en este periodo.",
    unknown: "se desconoce",
    everyone: "Todos",
    now: "ahora",
    urgent: "urgente",
    to_be_acknowledged: "por confirmar",
    order_for_everyone: "orden para todos",
    mentions: "menciona a {0}",
    reply_to: "respuesta a {0}",
    awaited: "aún sin respuesta de {0}",
    ahead: "falta un mensaje anterior",
    after_removal: "quizá enviado después de que quitaran al remitente",
    left_out: "no se envió a todos los miembros",
    not_sent: "no enviado",
    returned: "recuperado tras perder el disco",
    file: "con el archivo {0}",
    unknown_part: "tiene algo que esta versión no puede mostrar",
    arrived_later: "llegó el {0}: se retrasó, o un reloj va mal",
    arrived_sooner: "llegó el {0}: un reloj va mal",
    founded: "{0} creó el grupo",
    added: "{1} añadió a {0}",
    removed: "{1} quitó a {0}",
    left: "{0} salió",
    removal_undone: "La baja de {0} quedó sin efecto",
    overturned: "La invitación de {0} quedó sin efecto",
    joined: "Esta estación está en el grupo",
    lost: "El dispositivo de {0} se dio por perdido",
    replaced: "{1} confirmó un dispositivo nuevo de {0}",
    reinstated: "{0} volvió, después de que un dispositivo perdido le quitara",
    unreadable: "{0} envió un mensaje que no se puede abrir",
    twins: "{0} dijo cosas distintas a distintos miembros",
};

impl Language {
    pub(super) fn words(self) -> &'static Words {
        match self {
            Language::En => &EN,
            Language::Es => &ES,
        }
    }
}

/// Fills in a sentence, in one pass, since a name may have braces too.
pub(super) fn fill(sentence: &str, parts: &[&str]) -> String {
    let mut pieces = sentence.split(['{', '}']);
    let mut filled = pieces.next().unwrap_or_default().to_owned();
    while let Some((number, rest)) = pieces.next().zip(pieces.next()) {
        filled.extend([parts[usize::from(number == "1")], rest]);
    }
    filled
}
