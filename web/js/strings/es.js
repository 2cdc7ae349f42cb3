// Spanish. `en.js` has the same keys in the same order.

const number = new Intl.NumberFormat("es").format;
const count = (n, one, many = `${one}s`) => `${number(n)} ${n === 1 ? one : many}`;

export default {
  languageName: "Español",

  // Words that many screens use.
  add: "Añadir",
  cancel: "Cancelar",
  close: "Cerrar",
  remove: "Quitar",
  reply: "Responder",
  search: "Buscar",
  searchAll: "Buscar en todos los grupos",
  urgent: "Urgente",
  you: "Tú",
  youAsSubject: (name) => `${name} (tú)`,
  youAsObject: (name) => `${name} (tú)`,
  nameIsMine: (name) => `${name} (tú)`,
  others: (n) => `${number(n)} más`,
  justNow: "ahora mismo",
  secondsAgo: (n) => `hace ${n} s`,
  minutesAgo: (n) => `hace ${n} min`,
  hoursAgo: (n) => `hace ${n} h`,
  daysAgo: (n) => `hace ${n} días`,
  unknownTime: "hora desconocida",

  // Before there is anything to read.
  welcome: "Te damos la bienvenida a Tidewater",
  welcomeNote: "Chat de grupo cifrado que no necesita internet, servidor ni cuenta.",
  yourName: "Tu nombre o indicativo",
  nameExample: "Ambulancia 2",
  start: "Empezar",
  needsLink: "Esta página necesita su enlace",
  needsLinkNote:
    "Abre el enlace que Tidewater mostró al arrancar. Termina en «#token=…», y eso impide que otros programas lean tus mensajes.",
  writtenForAnother:
    "Se escribió cuando esta página estaba conectada a otro equipo, que pudo enviarlo o no.",
  leftBehind:
    "Lo que escribiste abajo solo está en esta página, que lo enviará solo si Tidewater vuelve aquí tal como estaba. Cópialo antes de abrir el nuevo enlace y cierra esta página.",
  notPaired: "Este teléfono no está vinculado",
  notPairedNote: "Ejecuta «tidewater pair» en tu equipo Tidewater y escanea su segundo código.",
  pairNote:
    "Una vez vinculado, quien pueda desbloquear este teléfono podrá leer y escribir en tu nombre.",
  notAPairingCode: "Ese no es el segundo código de este equipo Tidewater.",
  pair: "Vincular este teléfono",
  noGroups: "Aún no hay grupos",
  awaitsConfirmation: "Tus grupos están en camino",
  awaitsConfirmationNote:
    "Este dispositivo sustituye al que perdiste. Cada grupo llega cuando uno de sus miembros lo confirma, así que pídeles que abran la aplicación.",
  noGroupsNote:
    "Para entrar en un grupo, muestra tu tarjeta a uno de sus miembros. O crea el tuyo.",
  showMyCard: "Mostrar mi tarjeta",
  startGroup: "Crear un grupo",
  chooseGroup: "Elige un grupo para leerlo.",
  conversationsHere: "Aquí estarán tus conversaciones.",
  stopped: "Tidewater se ha detenido en este equipo. Reconectando…",
  outOfReach: "Tu equipo Tidewater está fuera de alcance. No entra ni sale nada. Reconectando…",
  outOfReachNote:
    "Tus mensajes están en ese equipo. Comprueba que esté encendido y que este teléfono esté en su wifi.",
  unsentHere: (count) => `Mensajes tuyos que aún no se han enviado: ${count}`,
  connecting: "Conectando…",
  notConnected: "Sin conexión",
  own: {
    otherTab: "Tidewater está abierto en otra pestaña",
    otherTabNote: "Funciona en una sola pestaña a la vez.",
    closeOtherTab: "Si no pasa nada, la otra pestaña está dormida. Ciérrala.",
    useHere: "Usarlo aquí",
    failed: "Tidewater no puede arrancar en este teléfono",
    failedNote:
      "Necesita espacio libre, una ventana que no sea privada y, en un iPhone, iOS 17 o posterior. Lo sigue intentando. No borres los datos de este sitio: ahí están tus claves.",
    gate: {
      away: "No hay ningún buzón de campamento al alcance, así que lo que escribas espera en este teléfono. Conéctate al wifi de un campamento.",
      full: "El buzón de este campamento no admite más teléfonos, así que lo que escribas espera aquí. Reintentando…",
    },
    eviction: "El navegador puede borrar los datos de Tidewater.",
    evictionAdvice: {
      why: "Tus claves y mensajes están en este navegador, que no se ha comprometido a conservarlos. Puede borrarlos si falta espacio, o tras una semana sin uso.",
      install:
        "En Android, elige «Instalar» o «Añadir a pantalla de inicio» en el menú del navegador, y permite las notificaciones. En un iPhone, usa solo la aplicación de la pantalla de inicio. Tiene su propio almacenamiento, así que inscríbete ahí.",
      lost: "Haz una copia de seguridad, en Mi tarjeta. Sin ella, un teléfono borrado cuenta como perdido: avisa a un responsable.",
    },
  },

  // The list of groups.
  groups: "Grupos",
  allGroups: "Todos los grupos",
  myCard: "Mi tarjeta",
  newGroup: "Nuevo grupo",
  unread: (urgent, forMe) =>
    `sin leer${urgent ? `, ${count(urgent, "urgente")}` : ""}${forMe ? `, ${forMe} para ti` : ""}`,
  draft: (text) => `Borrador: ${text}`,
  notAMember: "No eres miembro",

  // A stranger's group.
  requests: "Solicitudes de desconocidos",
  request: "Solicitud",
  requestFrom: (name) => `Invitación de ${name}`,
  requestNote: (name) =>
    `${name} no está en ninguno de tus grupos, y cualquiera puede ponerse cualquier nombre. Hasta que aceptes, nada de este grupo se muestra ni suena.`,
  requestAgainNote:
    "Ya has estado en este grupo. Si rechazas, se borran los mensajes de él que aún tengas.",
  lookalikeInviter: "No es la persona que conoces con ese nombre. Es otra persona, u otro equipo.",
  lookalikeGroup: "No es el grupo que ya tienes con ese nombre.",
  accept: "Aceptar",
  decline: "Rechazar",
  block: "Bloquear",
  blockInvitations: "Bloquear sus invitaciones",
  blockTitle: (name) => `¿Bloquear a ${name}?`,
  blockNote: "Sus invitaciones se rechazan, ahora y en adelante. Puedes deshacerlo en Mi tarjeta.",
  blocked: (n) => `Bloqueos: ${count(n, "persona")}`,
  blockedTitle: "Bloqueos",
  nobodyBlocked: "No hay nadie bloqueado.",
  unblock: "Desbloquear",

  // What is pinned above every screen.
  urgentTitle: "URGENTE",
  orderTitle: "ORDEN",
  urgentIn: (group) => `Urgente en ${group}`,
  orderIn: (group) => `Orden en ${group}`,
  urgentOrderIn: (group) => `Orden urgente en ${group}`,
  seen: "Visto",
  readAll: "Leer todo",
  morePinned: (n) => `y ${number(n)} más`,
  waitingForYou: "Pendiente de ti",
  earlierCount: (n) =>
    `Mensajes urgentes y órdenes anteriores a la recuperación de este equipo: ${number(n)}.`,
  lookOver: "Revisarlos",
  earlierTitle: "De antes",
  earlierNote:
    "Se escribieron antes de que este equipo perdiera sus datos o sustituyera a uno perdido. Puede que ya los atendieras o que nunca los vieras, y quizá ya no valgan.",
  nothingWaits: "No tienes nada pendiente.",

  // Orders, and where a message has got to.
  order: "Orden",
  acknowledge: "Enterado",
  brief: {
    title: "Resumen",
    pinned: "Fijado como resumen",
    takenDown: "Resumen retirado",
    none: "No hay nada fijado. Un resumen queda sobre la conversación, y lo recibe quien se une.",
    rivals: (count) => `Resumen, en ${count} versiones`,
    rivalsNote: "Se fijaron sin saber unos de otros. Un resumen nuevo los sustituye a todos.",
    pinnedBy: (name, time) => `Lo fijó: ${name}, ${time}`,
    passedOnBy: (name, time) => `Lo transmitió: ${name}, ${time}`,
    write: "Escribir un resumen",
    change: "Cambiar",
    takeDownNote: "Se quita para todos, y quienes se unan ya no lo recibirán.",
    takeDown: "Retirar",
    label: "Lo que todos deben saber",
    pin: "Fijar",
    expires: (time) => `En este grupo el resumen se borra tras ${time}, como cualquier mensaje.`,
    erased: "El resumen se ha borrado",
    erasedNote: "Se acabó su plazo.",
    joinersRead: "Quien se una más tarde también lo leerá.",
  },
  handover: {
    title: "Mensajes anteriores",
    share: "Compartir mensajes anteriores",
    shareWith: (name) => `Compartir con ${name}`,
    nothing: "Ninguno",
    verb: "Compartir",
    plan: (count) =>
      count > 0
        ? `Mensajes por compartir: ${count}. Se avisa al grupo.`
        : "No les falta ningún mensaje de esas horas.",
    unopened: "Algunos que compartieron contigo aún no han llegado a este dispositivo y se omiten.",
    barred: (names) =>
      `No se comparte nada con ${names}: se le quitó por desconfianza o su equipo se perdió.`,
    remainder: (count, names) =>
      `Mensajes que llegaron después y no se enviaron a ${names}: ${count}.`,
    again: "Compartirlos también",
    forLostDevice:
      "Eran para tu equipo perdido. Se abrirán cuando esté al alcance quien los compartió u otra persona que los recibió. Si ya se fueron, pide a un miembro que los comparta de nuevo.",
    enclosed: "Solo quien lo comparte responde por su archivo",
    misdated: (count) => `Se omiten, porque los relojes no coinciden en su hora: ${count}.`,
    told: (count, since, names) =>
      `Compartió ${count === 1 ? "1 mensaje" : `${count} mensajes`} (desde ${since}) con ${names}.`,
    read: "Leerlos",
    incomplete: (name) =>
      `Los compartió ${name}, y pueden estar incompletos. El último va primero.`,
    checking: "Comprobando quién los escribió…",
    refused: (count) => `Se omiten por falsos: ${count}.`,
    earlier: "Mostrar los anteriores",
    outdated: "Corregido o retirado después",
    noMember: "Ya no es miembro",
  },
  health: {
    title: "Estado de la red",
    inReach: (count, all) => `${count} de ${all} al alcance`,
    asOf: (age) => `Respuesta más antigua: ${age}.`,
    asking: (count) => `Por consultar: ${count}.`,
    allWell: "Nadie necesita atención.",
    attention: "Necesitan atención",
    noSite: "Sin sitio conocido",
    concerns: {
      other_wire: "Versión incompatible",
      two_devices: "En dos equipos",
      silent: "No responde",
      never_seen: "Nunca visto",
      low_disk: "Poco espacio",
      wrong_clock: "Hora incorrecta",
      other_release: "Otra versión",
      silent_phone: "Teléfono sin respuesta",
    },
    advice: {
      other_wire:
        "No pasa ningún mensaje hasta que se actualice el más antiguo de los dos equipos.",
      two_devices: "Pide que apaguen uno. Si solo tienen uno, avisa de que se ha perdido.",
      silent: "Su equipo está apagado, en reposo o aislado. Si es todo un sitio, revisa su enlace.",
      never_seen:
        "No responde, y no hay señal de su equipo desde que se le añadió. Es probable que nunca haya arrancado, o nunca al alcance.",
      low_disk: "Los mensajes se detienen cuando el disco se llena. Pide que liberen espacio.",
      wrong_clock:
        "Difiere de la mayoría. Sus mensajes muestran esa hora, así que pide que la ajusten.",
      other_release: "Difiere de la mayoría. Los mensajes siguen pasando.",
      silent_phone: "Un teléfono solo responde con la aplicación abierta; puede estar guardado.",
    },
    direct: "directo",
    relayed: "a través de otro equipo",
    clockAgrees: "Reloj en hora",
    clockAhead: (time) => `Reloj adelantado ${time}`,
    clockBehind: (time) => `Reloj atrasado ${time}`,
    spare: (size) => `${size} libres`,
    diskUnknown: "disco sin datos",
    awaitsFounder: (group, name) =>
      `${group} aún no ha llegado. Enciende el equipo de ${name} al alcance.`,
    awaitsMember: (group) => `${group} aún no ha llegado. Un miembro tiene que añadirte.`,
    note: "Solo se consulta a los equipos mientras esto está abierto. Cada equipo declara su sitio, reloj, disco y versión.",
  },
  map: {
    title: "Mapa",
    drawing: "Un dibujo de lo que hay en las listas de abajo",
    zoomIn: "Acercar",
    zoomOut: "Alejar",
    noTiles: "Este equipo no tiene mapa sin conexión, así que esto es una cuadrícula.",
    loadTiles: "Cargar un mapa sin conexión",
    notTiles: "Eso no es un archivo PMTiles completo. Pide uno a tu técnico.",
    notDrawn: "La aplicación no puede dibujar ese mapa. Acepta imágenes, o vectores de Protomaps.",
    onlyClose: "El mapa sin conexión solo se ve al acercar.",
    notLoaded: "No se pudo cargar el dibujo. Recarga la página cuando esté conectada.",
    badTiles: "No se puede leer el mapa sin conexión de este equipo.",
    members: "Miembros",
    markers: "Marcas",
    marker: "Marca",
    mark: "Marcar el centro",
    label: "Etiqueta",
    symbol: "Qué hay allí",
    put: "Poner en el mapa",
    takeOff: "Quitar del mapa",
    takenOff: "Quitado del mapa",
    show: "Ver en el mapa",
    showAll: "Mostrar todo en el mapa",
    hide: "Quitarme del mapa",
    shareInstead: "Aparecer en el mapa del grupo",
    typedWaits: "La posición que escribiste aún no se ha enviado. Saldrá sola.",
    notSentYet: "aún sin enviar",
    ownPlace: (place, metres) =>
      `Este dispositivo está en ${place}, con un margen de ${number(metres)} m.`,
    showMessage: "Ver su mensaje",
    share: "Compartir dónde estoy",
    howLong: "Durante cuánto tiempo",
    shareNote:
      "Este grupo ve dónde estás mientras la aplicación esté abierta en tu pantalla. Solo se guarda tu última posición, un día como mucho.",
    noLocation: "Este equipo no sabe dónde está. Dale permiso, o escribe tu posición.",
    type: "Escribir mi posición",
    typedNote: "Se avisa a los grupos con los que la compartes.",
    stop: "Dejar de compartir",
    sharingUntil: (time) => `Este grupo ve dónde estás (hasta: ${time})`,
    notSeenUntil: (time) => `Compartes (hasta: ${time}), pero ahora nadie recibe tu posición`,
    symbols: { place: "Lugar", hazard: "Peligro", casualty: "Víctima", supply: "Suministros" },
  },
  forward: {
    verb: "Reenviar",
    title: "Reenviar a",
    mark: "Reenviado",
    note: "La copia va a tu nombre, y no dice quién la escribió ni dónde.",
    outlasts: "No se borra cuando se borra este mensaje.",
  },
  changes: {
    correction: "Corrección",
    withdrawal: "Retirada",
    cancellation: "Orden anulada",
    unable: "No puedo",
    able: "Enterado, después de todo",
  },
  fates: {
    corrected: "Corregido después",
    withdrawn: "Retirado",
    cancelled: "Anulada",
    doubted: "Puede haberse corregido",
    rivalled: "Una de varias correcciones",
    unknown: "Quizá ya no valga",
  },
  fateNotes: {
    corrected: "Ya no es válido.",
    withdrawn: "Ya no es válido.",
    doubted: "Eso vino de un dispositivo que fue expulsado. Pregunta a su dueño.",
    rivalled: "Su remitente aún debe decir cuál vale, con una corrección más.",
    unknown:
      "Pudo cambiar mientras no estabas en el grupo, o por alguien sin derecho a ello: pregunta a un miembro.",
  },
  correct: "Corregir",
  withdraw: "Retirar",
  cancelOrder: "Anular la orden",
  correctedText: "Lo que debe decir",
  correctedPosition: "Su posición",
  noSuchPosition: "Eso no es una posición. Escríbela como estaba, o déjala vacía.",
  sendCorrection: "Enviar corrección",
  sendUnable: "Responder: no puedo",
  reasonIfAny: "Motivo (opcional)",
  unableNote: "Todo el grupo lee esto. Aún puedes dar el enterado más tarde.",
  originalStays: "El original sigue en la conversación y el registro de todos, con una marca.",
  cancellationAsks: "Quienes debían dar el enterado deben darlo también a esto.",
  replacesAll: "Esto sustituye a todas estas versiones:",
  newReaders: (names) => `El original no se envió a ${names}. Esto sí.`,
  showCurrent: "Ver la versión vigente",
  showReplaced: "Ver lo que sustituye",
  replacedMissing: "Lo que sustituye no está en este dispositivo",
  youAreUnable: "Has respondido: no puedo",
  unableCount: (n) => `${number(n)} no ${n === 1 ? "puede" : "pueden"}`,
  youAcknowledged: "Has dado el enterado",
  acknowledgeNote: (name) => `Solo ${name} recibe tu enterado, en cuanto esté al alcance.`,
  tally: (n, of) => `${number(n)} de ${number(of)} enterados`,
  whoAcknowledged: "¿Quién ha dado el enterado?",
  stopFollowing: "Desfijar esta orden",
  reached: (n, of) => `Ha llegado a ${number(n)} de ${number(of)}`,
  asking: "Se pregunta a los demás mientras esto esté abierto.",
  roll: {
    deleted: "Lo borró con el grupo, y no puede verlo",
    withoutFile: "Tiene el mensaje, pero quizá no su archivo",
    missing: "Puede que no lo tenga",
    awaited: "Lo tiene, aún sin enterado",
    acknowledged: "Ha dado el enterado",
    unable: "No puede",
    reached: "Está en su equipo",
    leftOut: "Entró tarde para leerlo",
    gone: "Ya no es miembro, y no ha dado el enterado",
    doubted: "Dio el enterado desde un equipo ya perdido o no fiable: pregúntele",
  },
  waitingMark: (why) => `En espera: ${why}`,
  onlyHere: "Solo está en este equipo.",
  waiting: {
    listening: {
      short: "falta oír a otro miembro",
      long: "Este equipo acaba de arrancar y tiene que oír a otro miembro antes de enviar, por si han quitado a alguien.",
    },
    joining: {
      short: "aún sin claves",
      long: "Este equipo espera las claves del grupo, de un miembro al alcance.",
    },
    rekeying: {
      short: "cambiando claves",
      long: "Se están cambiando las claves, para que quien fue quitado no pueda leer lo que envíes.",
    },
    question: {
      short: "falta tu respuesta",
      long: "Tus mensajes esperan hasta que respondas a la pregunta que hay sobre la conversación.",
    },
  },
  notSent: "No enviado",
  notSentNote:
    "Tú o su único destinatario dejaron de ser miembros mientras esperaba, o esperaba en una copia de seguridad. Solo saldrá si lo envías de nuevo.",
  handedBack: (text, more) =>
    `Este mensaje tuyo no se envió: «${text}»${more > 0 ? ` (y ${number(more)} más)` : ""}`,
  sendNow: "Enviarlo ahora",
  discard: "Descartarlo",
  unconfirmed: "Enviado, aún sin confirmar",
  unconfirmedAlone: "Sin confirmar: aquí no hay nadie más",
  unconfirmedNote:
    "Ningún equipo lo ha confirmado aún. Saldrá en cuanto haya un miembro al alcance.",
  reachedSoFar: (names) => `Por ahora ha llegado a ${names}`,
  reachedOne: (name) => `Ha llegado a ${name}`,
  notSavedNote: "Se considera guardado cuando lo tienen otros dos equipos.",
  saved: "Guardado. ¿Quién lo tiene?",
  savedAndReached: "Guardado. Ha llegado a todos",
  savedNote:
    "Guardado quiere decir que lo han almacenado este equipo y otros dos. No quiere decir que todos lo tengan o lo hayan leído.",

  // Who is in reach.
  reachTitle: "Quién está al alcance",
  onlyYou: "Por ahora solo tú",
  inReachCount: (n, of) => `${number(n)} de ${number(of)} al alcance`,
  heardCount: (n, of, minutes) => `${number(n)} de ${number(of)} oídos en ${minutes} min`,
  asOf: (n, of, age) => `${number(n)} de ${number(of)} al alcance ${age}`,
  noneInReach: (of) => `Nadie al alcance, de ${count(of, "miembro")}`,
  presence: { out: "Fuera de alcance", unknown: "Sin noticias", in: "Al alcance" },
  reachNote:
    "Tu equipo comprueba quién está mientras miras. Quien esté fuera de alcance recibirá tus mensajes al volver.",
  heard: (age) => `Oído ${age}`,
  lastHeard: (age) => `No responde. Oído ${age}`,
  notHeard: "Sin oír desde que arrancó este equipo",

  // A conversation.
  messagesRegion: "Mensajes. Las flechas mueven, Intro abre uno.",
  sorting: "Ordenando los mensajes…",
  membersAndSettings: "Miembros y ajustes",
  backToConversation: "Volver a la conversación",
  notAMemberNote: "Ya no eres miembro. Para volver, pide a un miembro que te añada de nuevo.",
  partnerGone: (name) =>
    `${name} ya no está en esta conversación, así que nadie leería lo que escribas.`,
  messagesAway: "Estos mensajes se mostrarán cuando Tidewater vuelva a responder.",
  newDivider: "Nuevo",
  newCount: (n) => count(n, "nuevo"),
  lateCount: (n) => `${number(n)} con retraso`,
  forYouCount: (n) => `${number(n)} para ti`,
  latest: "Lo último",
  arrivedLate: "Llegó con retraso",
  to: (names) => `Para ${names}`,
  withCarrier: "Lo tiene un buzón o un mensajero",
  notSentToThem: (names) => `No enviado a ${names}`,
  answerWaits: (name) => `Aún no consta que tu respuesta haya llegado a ${name}`,
  notSentTo: (n) => `No enviado a ${count(n, "miembro")}`,
  gap: (name) => `Falta un mensaje anterior de ${name}.`,
  afterRemoval: (name) =>
    `Quizá enviado por otra persona, cuando ${name} ya no era miembro. Ábrelo para leerlo.`,
  fromFormerMember: "De un antiguo miembro",
  unknownPart: "Este mensaje tiene algo que esta versión de Tidewater no puede mostrar.",
  quoteMissing: "Responde a un mensaje que no está en este equipo.",

  // Notices in a conversation.
  standing: {
    member: "Eres miembro.",
    out: "Ya no eres miembro.",
    refused: "Tu invitación fue rechazada.",
    stranded: "No puedes ponerte al día con este grupo.",
    schism: "Este grupo se ha dividido en dos.",
  },
  started: (name) => `${name} creó el grupo.`,
  left: (name) => `${name} salió.`,
  went: (name) => `El grupo ya no incluye a ${name}.`,
  added: (name, names) => `${name} añadió a ${names}.`,
  removed: (name, names) => `${name} quitó a ${names}.`,
  invitationCancelled: (name) => `Se anuló la invitación de ${name}.`,
  named: (name) => `El grupo se llama «${name}».`,
  renamed: (member, name) => `${member} cambió el nombre del grupo a «${name}».`,
  keepTitle: "Cuánto se guardan los mensajes",
  keepVerb: "Aplicar a todos",
  forGood: "Para siempre",
  keepNote:
    "Se aplica a los mensajes nuevos, en los dispositivos de todos los miembros. Quien esté fuera más tiempo no los recibirá nunca. Un dispositivo apagado o suspendido puede guardarlos más tiempo. Las exportaciones y las capturas de pantalla no se borran.",
  erasedAfter: (time) => `Los mensajes nuevos se borran tras ${time}`,
  changedKeep: (name) => `${name} cambió cuánto se guardan los mensajes.`,
  erasedFromNowOn: (time) => `Desde ahora, los mensajes nuevos se borran tras ${time}.`,
  keptFromNowOn: "Desde ahora, los mensajes nuevos se guardan para siempre.",
  expiredUnsaved: (n) =>
    `Mensajes tuyos que se borraron sin confirmar: ${number(n)}. Puede que nadie los haya leído.`,
  twinsUnquoted: (name) => `${name} dijo cosas distintas a los miembros en un mismo mensaje.`,
  fullIn: (time) => `El almacenamiento de este dispositivo se llenará en aproximadamente ${time}.`,
  fullToday: "El almacenamiento de este dispositivo se llenará en menos de un día.",
  faults: {
    readOnly:
      "Este equipo no tiene espacio. Puedes leer lo que ya llegó, pero no se envía ni se recibe nada hasta que liberes espacio.",
    tooManyGroups:
      "Este equipo tiene demasiados grupos que nunca has abierto, así que no llegan los nuevos. Abre o elimina algunos.",
    stoppedGroup:
      "Un grupo está detenido en este equipo por un fallo de Tidewater, así que no recibes sus mensajes. Avisa a tu técnico.",
    twoDevices:
      "Tu identidad está en uso también en otro equipo, así que a cada uno le faltan mensajes. Apaga uno. Si no tienes otro, da este equipo por perdido.",
    theirTwoDevices: (names) => `En dos equipos a la vez: ${names}. Pide que apaguen uno.`,
    older: (names) =>
      `Con una versión anterior de Tidewater: ${names}. Los mensajes entre ustedes esperan hasta que actualicen.`,
    newer: (names) =>
      `Con una versión más nueva de Tidewater: ${names}. Los mensajes entre ustedes esperan hasta que se actualice este equipo.`,
    clockAhead: (time) =>
      `El reloj de este equipo va cerca de ${time} por delante del de otros miembros. Pide que lo revisen: los mensajes muestran la hora de quien los envía.`,
    clockBehind: (time) =>
      `El reloj de este equipo va cerca de ${time} por detrás del de otros miembros. Pide que lo revisen: los mensajes muestran la hora de quien los envía.`,
  },
  whatToDo: "Qué hacer",
  whenFull:
    "Entonces no enviará ni recibirá mensajes hasta que vuelva a haber espacio. No se borra nada.",
  diskAdvice: {
    free: "Borra otros archivos de este dispositivo, o pide más almacenamiento a tu técnico.",
    left: "Elimina los grupos de los que ya saliste.",
    keep: "En un grupo con mucha actividad, abre «Miembros y ajustes» y elige cuánto se guardan los mensajes. El grupo deja de crecer cuando pasa ese tiempo.",
  },
  damaged: "Los datos de este dispositivo se dañaron, y ha vuelto a empezar vacío.",
  damagedLately: "Los datos de este dispositivo se dañaron, y ha perdido sus últimos cambios.",
  damageAdvice: {
    back: "Tus grupos y sus mensajes volverán cuando haya otros miembros al alcance.",
    repeat: "Tus mensajes y las bajas que diste se han perdido si no llegaron a nadie. Repítelos.",
    check: "Pide a tu técnico que revise el almacenamiento de este dispositivo.",
  },
  understood: "Entendido",
  directNote: "Solo lo pueden leer las dos personas que están aquí.",
  twins: (name, one, other) =>
    `${name} dijo cosas distintas a los miembros: unos vieron «${one}», y otros ${other ? `«${other}»` : "nada"}.`,
  removalUndone: (name) => `La baja de ${name} no contó.`,
  removalFell: (name, other) =>
    `${name} había quitado a ${other}, pero también quedó fuera, así que no contó. Averigua por qué y repítelo si hace falta.`,
  removalMissed: (name, other) =>
    `${name} quitó a ${other}, pero ya había vuelto a entrar por otro lado y sigue aquí. Averigua por qué y repítelo si hace falta.`,
  unreadable: (name) =>
    `${name} envió un mensaje que no se puede abrir. Su equipo falla o ha sido manipulado.`,

  // What became of a change that the user made.
  change: {
    join: (name) => `Tu invitación a ${name}`,
    remove: (name) => `La baja de ${name}`,
    leave: "Tu salida",
    refresh: "Tu renovación de claves",
  },
  refusal: {
    starter_lost_seat: "te quitó alguien que no la había visto",
    group_full: "otros llenaron antes el grupo",
    already_done: "ya estaba hecha",
    superseded: "después se pidió lo contrario desde este dispositivo",
    not_an_admin: "ahora solo pueden hacerlo quienes administran",
    removed_for_cause: "otro miembro había quitado a esa persona por no ser de confianza",
  },
  changeRefused: (what, why) => `${what} fue rechazada, porque ${why}.`,
  changeOutlived: (what) => `${what} no tiene efecto, porque salió o se le dio de baja.`,
  changePending: (what, again) => `${what} se está aplicando${again ? " de nuevo" : ""}.`,
  changeUnsettled: (what) => `${what} aún no ha llegado a ningún otro miembro.`,
  changeApplied: (what, again) => `${what} ${again ? "se aplicó de nuevo" : "está aplicada"}.`,
  changesUnderWay: (n) => `${number(n)} de tus cambios en el grupo siguen en curso.`,

  // Banners above a conversation.
  shortage: {
    disk: "Este equipo casi no tiene espacio, así que no envía ni recibe mensajes. Libera espacio y llegará lo que falte.",
    ledger:
      "Este grupo ha tenido más cambios seguidos de los que admite, así que no se puede añadir a nadie. Quita a quien lo esté saturando.",
    requests: "Sus mensajes llegarán cuando hayas aceptado este grupo.",
  },
  joinRefused:
    "En este grupo solo añaden los administradores, y quien te invitó no lo es. No leerás nada nuevo hasta que un administrador te añada.",
  stranded:
    "Parece que este grupo ha seguido adelante, y nadie al alcance tiene los cambios que te perdiste. Enciende el equipo de alguien que fuera miembro entonces. O pide en persona la tarjeta de un miembro de confianza y añádela aquí.",
  schism:
    "Este grupo se ha dividido en dos: cada parte quitó a la otra, y ninguna lee los mensajes nuevos de la otra. Acuerda en persona qué parte continúa. Los demás salen del grupo, y esa parte vuelve a añadirlos.",
  parted: (name) =>
    `${name} está con la otra parte del grupo, y aún puede leer lo que se escribe aquí.`,
  flooding: (name) =>
    `${name} envía mucho más de lo que podría una persona, y se le está frenando. Pídele que pare, o quítalo.`,
  unheard: (names) =>
    `Tus mensajes esperan una respuesta de ${names}. Puede que la red esté saturada.`,
  inDoubt:
    "Este equipo ha perdido datos, o se ha restaurado de una copia. Antes de enviar, pregunta a cada miembro qué se ha perdido.",
  unheardInDoubt: (names) =>
    `Este equipo ha perdido datos, así que tus mensajes esperan una respuesta de ${names}. Quizá sepan que se quitó a alguien, o tengan un mensaje, y este equipo lo haya olvidado. Si sigues sin esperar, esa persona o alguien que entró después podría leer lo que envíes. Revisa antes los miembros.`,
  phoneStartedAlone:
    "Ningún miembro ha respondido desde que se abrió la app en este teléfono, así que tus mensajes esperan. Quizá hayan quitado a alguien entretanto.",
  startedAlone:
    "Ningún miembro ha respondido desde que arrancó este equipo, así que tus mensajes esperan. Saldrán solos en cuanto alguno responda, así que sigue solo para enviarlos por correo. Si se restauró de una copia, quizá haya olvidado que se quitó a alguien. Revisa antes los miembros.",
  readers: (names) => `Lo que envíes lo puede leer: ${names}.`,
  answerHeld: "Tu respuesta a una orden no ha salido de este dispositivo.",
  answerHeldIn: (group) => `Tu respuesta a una orden en ${group} no ha salido de este dispositivo.`,
  openToGoOn: "Ábrelo para seguir",
  doubles: {
    earlier: "Los mensajes de cuando no había alcance están aparte.",
    read: "Leerlos",
    goesOn: "Estos son de cuando no había alcance entre ustedes.",
    goOn: "Seguir la conversación",
  },
  passOver: "Seguir sin esperar",
  passOverEverywhere: "Seguir en todos los grupos",
  twoFaced: (name) =>
    `${name} ha dicho cosas distintas a los miembros en un mismo mensaje, y eso exige un equipo manipulado. No te fíes de nada que envíe.`,
  question: (name) =>
    `Tú u otro miembro quitó a ${name}, que sigue en este grupo. Tus mensajes esperan hasta que decidas.`,
  suspect: (name) =>
    `${name} entró por un dispositivo perdido, quizá después de perderse. Tus mensajes esperan hasta que decidas.`,
  suspects: (names) =>
    `${names} entraron por un dispositivo perdido, quizá después de perderse. Tus mensajes esperan hasta que decidas.`,
  lostGuests: "Entraron por un dispositivo perdido",
  lostGuestsNote: (names) =>
    `En espera para entrar: ${names}. Se perdió un dispositivo, y no se sabe si sus invitaciones son de antes o de quien lo robó. Tu respuesta vale para todos.`,
  askOwner: "Pregunta a quien perdió el dispositivo a quién invitó.",
  chooseSuspectsNote: "Marca a quienes pueden quedarse. A los demás se les quita.",
  removeAgain: "Quitar de nuevo",
  letStay: "Que se quede",
  questions: (names) =>
    `Tú u otros miembros quitaron a ${names}, que siguen en este grupo. Tus mensajes esperan hasta que decidas.`,
  chooseStaying: "¿Quién se queda?",
  chooseStayingNote: "Marca a quienes pueden quedarse. A los demás se les quita de nuevo.",
  chooseStayingNoAdmin:
    "Marca a quienes pueden quedarse. Pide a un administrador que quite a los demás.",
  stillIn: "Quitados, y siguen aquí",
  keepChosen: (stay, go) => `Dejar a ${number(stay)}${go > 0 ? ` y quitar a ${number(go)}` : ""}`,
  waitingNote: (names) =>
    `En espera para entrar: ${names}. Mientras tanto se quitó a quien hizo la invitación. Tu respuesta vale para todos.`,
  letIn: (n) =>
    n === 0
      ? "Dejar fuera a todos"
      : n === 1
        ? "Dejar entrar"
        : `Dejar entrar a ${number(n)} personas`,
  chooseWaiting: "¿Quién entra?",
  chooseWaitingNote: "Desmarca a quien no conozcas. Queda fuera, y se le puede añadir más tarde.",
  chooseWaitingNoAdmin:
    "Si no conoces a alguien, pide antes a quien administra el grupo que lo quite.",
  chooseSinglyNote:
    "A quienes no llevan marca se les había quitado, o entraron de forma dudosa. Márcalos solo si no tienes dudas.",
  doubtedNote: (names) =>
    `¿Conoces a ${names}? Se quitó mientras tanto a quien les abrió el paso. Tus mensajes esperan hasta que respondas.`,
  otherSide: {
    preview: "Hay cambios de la otra parte por responder",
    note: (names) =>
      `Hay cambios en este grupo hechos por ${names} tras su salida, quizá fuera de alcance. Aquí todavía no cuentan.`,
    look: "Ver los cambios",
    refuse: "Rechazarlos",
    takeTitle: "¿Aceptar estos cambios?",
    take: "Aceptar los cambios",
    takeNote: (names) => `Acéptalos solo si confías en ${names}. Tu respuesta vale para todos.`,
    shutTitle: "¿Rechazar estos cambios?",
    shutOut: "Rechazar para siempre",
    shutNote: (names) => `Con esto todo el grupo deja de confiar en ${names}.`,
    removes: (names) => `Se quitó a ${names}.`,
    adds: (names) => `Se añadió a ${names}.`,
    keeps: (time) => `Se eligió borrar los mensajes después de ${time}.`,
  },
  waitingList: "En espera",
  myInviterIsLost: (name) =>
    `El equipo de ${name}, que te dejó entrar, se dio por perdido. Pide a otro miembro que te confirme o te añada de nuevo.`,
  ownReplacement: (name) =>
    `Asignaste un equipo nuevo a ${name}. No hay otro miembro que lo confirme, así que entra sin los mensajes anteriores.`,
  inviteAgain: "Invitar de nuevo",
  leaveOut: "Dejar fuera",
  alone: "Aún no hay nadie más.",
  catchingUp: (n) => `Poniéndose al día. Pendientes: ${number(n)}.`,

  // Writing.
  message: "Mensaje",
  urgentMessage: "Mensaje urgente",
  sos: {
    hold: "Mantén pulsado 2 segundos para pedir ayuda",
    keepHolding: "Sigue pulsando para pedir ayuda",
    ask: "¿Pedir ayuda?",
    askNote:
      "Les suena a todos en todos tus grupos, y sigue en sus pantallas hasta que alguien lo cierre. Después va tu posición, y quien entre más tarde recibe ambos.",
    holdNote: "Para enviarlo sin preguntas, mantén pulsado SOS 2 segundos.",
    send: "Enviar SOS",
    sending: "Enviando tu SOS…",
    notSent: "Tu SOS no se ha enviado",
    trying: "Esta página sigue intentándolo. Usa una radio si puedes.",
    stopTrying: "Dejar de intentarlo",
    yours: "Tu SOS",
    lapsed: "Puede que nadie oiga tu SOS",
    lapsedNote: "No se envió, o ya no estás en sus grupos. Usa una radio si puedes.",
    again: "Enviar otra vez",
    from: (name) => `SOS de ${name}`,
    all: "Llamadas de auxilio",
    more: (n) => `${number(n)} SOS más`,
    noPosition: "Aún sin posición",
    noFix: "Este dispositivo no te localiza. Toca para escribir dónde estás.",
    held: "No ha salido de este dispositivo. Toca para ver por qué.",
    responseHeld: "Tu respuesta no ha salido de este dispositivo. Toca para ver por qué.",
    heldIn: (group) => `Aún no se ha enviado a ${group}`,
    reachedNobody: "Aún no ha llegado a nadie.",
    withCarrier: "Aún no ha llegado a nadie. Lo tiene un buzón o un mensajero.",
    reached: (names) => `Ha llegado a ${names}. Aún sin respuesta.`,
    nobodyResponds: "Aún no acude nadie.",
    responding: (names) => `En camino: ${names}`,
    unconfirmed: "Ningún miembro lo ha confirmado. Puede que se haya cerrado.",
    sentTo: (time, groups) => `Enviado (${time}, según el reloj de quien llama) a ${groups}.`,
    passedOn: (name) => `Lo tienes por ${name}, y no por quien llama.`,
    respond: "Voy en camino",
    write: "Escribir al grupo",
    safe: "Estoy a salvo",
    close: "Cerrar SOS",
    closeQuestion: "¿Cerrar este SOS?",
    closeNote: (name) =>
      `Termina para todos, y para siempre. Hazlo solo si ${name} ya no necesita ayuda.`,
    closeOwnNote: "Termina para todos, y tu posición deja de enviarse.",
    isClosed: "Se ha cerrado.",
    steps: {
      raise: "SOS: necesito ayuda",
      locate: "SOS: mi posición",
      respond: "SOS: voy en camino",
      close: "SOS cerrado",
      close_elsewhere: "SOS cerrado en otro grupo",
      copy: "SOS transmitido: su destinatario necesita ayuda",
      copy_closed: "SOS transmitido: está cerrado",
    },
  },
  allWarnings: "Todos los avisos",
  menu: "Ayuda y herramientas",
  help: {
    title: "Cómo funciona",
    tips: {
      sos: {
        what: "Pedir ayuda",
        how: "Mantén pulsado SOS 2 segundos. Deja la aplicación abierta, y mira a quién ha llegado.",
      },
      write: {
        what: "Escribir",
        how: "Toca un grupo, escribe y envía. Escribe @ para nombrar a alguien.",
      },
      urgent: { what: "Que les suene a todos", how: "Toca Urgente antes de enviar." },
      order: { what: "Responder a una orden", how: "Toca Enterado, o No puedo y di por qué." },
      files: {
        what: "Enviar una foto o tu voz",
        how: "Toca el clip, o mantén pulsado el micrófono.",
      },
      mistake: { what: "Arreglar un error", how: "Toca tu mensaje, y corrígelo o retíralo." },
      saved: {
        what: "¿Ha llegado?",
        how: "«Guardado» significa que lo tienen tres dispositivos, y no que alguien lo haya leído. Tócalo para ver quién lo tiene.",
      },
      reach: {
        what: "¿Sin cobertura?",
        how: "Sigue escribiendo. Sale cuando vuelvas cerca de un buzón o de un colega, y recibes lo que te perdiste.",
      },
      ring: {
        what: "¿Sonará?",
        how: "Un teléfono bloqueado puede no sonar. Mira Mi tarjeta, y lleva una radio.",
      },
      lost: {
        what: "¿Has perdido el teléfono?",
        how: "Avisa enseguida a un responsable, y di cuándo lo tuviste por última vez.",
      },
    },
  },
  backup: {
    make: "Hacer una copia de seguridad",
    note: "Con este archivo y su frase de paso puedes volver a ser tú en otro teléfono, o si este se borra. Tus grupos y mensajes vuelven entonces desde los miembros.",
    passphrase: "Frase de paso",
    again: "La misma otra vez",
    differ: "Las dos frases no coinciden.",
    save: "Guardar la copia",
    made: "Tu copia está hecha",
    madeNote: (name) =>
      `Está entre tus descargas, como ${name}. Sácala de este teléfono, y guarda aparte su frase de paso. Sin ella nadie puede abrirla.`,
    noPapers: "No conoce a ninguno de tus colegas. Haz otra cuando estés en tus grupos.",
    restore: "Restaurar una copia",
    restoreNote:
      "Hazlo solo si tu teléfono anterior se ha roto o borrado. Si lo has perdido o te lo han robado, avisa a un responsable, porque quien lo tenga seguiría siendo tú.",
    choose: "Elegir la copia",
    restoreVerb: "Restaurar",
  },
  alarmKinds: {
    sos: "Llamada de auxilio",
    urgent: "Mensaje urgente",
    order: "Orden",
    private: "Mensaje privado",
    mention: "Te han mencionado",
  },
  send: "Enviar",
  mention: "Mencionar a alguien",
  replyingTo: (name) => `Respondiendo a ${name}`,
  everyoneReads: "Todo el grupo puede leerlo.",
  everyoneMustAcknowledge: "Se pide el enterado a todos",
  mustAcknowledge: (names) => `Se pide el enterado a ${names}`,
  mentionsNobody: (typed) => `${typed} no menciona a nadie. Revisa el nombre.`,
  askEveryone: "Pedirlo a todos",
  askMentioned: "Solo a los citados",
  leaveThisOut: "Quitar esto",
  tooLong: (n) => `Sobran ${number(n)} bytes. Envíalo en varias partes.`,
  onlyOnPage: "Solo en esta página. Se enviará cuando esté abierta y conectada.",
  onlyOnOpenPage:
    "Solo en esta página, y se pierde si la recargas o la cierras. Se enviará cuando la página se conecte.",
  parcelsWait: (n) =>
    `Mensajes sin enviar y borradores que esperan aquí: ${number(n)}. Abre el enlace nuevo y seguirán desde allí.`,
  parcelsLost: (n) =>
    `Mensajes sin enviar y borradores perdidos, porque este equipo tiene una clave de acceso nueva: ${number(n)}.`,
  pageEnded: "La página se cerró antes de guardarlo. Escríbelo o adjúntalo de nuevo.",
  nthFile: (n, all) => `Archivo ${n} de ${all}`,
  wasNoMember: "En ese momento estabas fuera del grupo. Ya puedes enviarlo de nuevo.",
  waitsForTap: "Sin enviar: abre para seguir",
  unsentCount: (n) => (n === 1 ? "Sin enviar" : `${number(n)} sin enviar`),
  tryAgain: "Tidewater ha vuelto, y puede que no lo haya recibido. Inténtalo de nuevo.",
  groupNotBack: "Este equipo ha perdido su grupo. Se enviará cuando vuelva y lo aceptes.",
  edit: "Editar",

  // One message.
  from: (name) => `De ${name}`,
  yourMessage: "Tu mensaje",
  afterRemovalNote:
    "Quien lo envió ya no es miembro, y ningún miembro confirma que el mensaje sea anterior. Si perdió el equipo, pudo escribirlo otra persona.",
  written: "Escrito",
  bySendersClock: (time) => `${time}, según su reloj`,
  notSentToAll: "No enviado a todos",
  notSentToAllNote: (n) =>
    `Hay ${count(n, "miembro")} sin acceso a él. Quizá entraron después, o quizá se les excluyó a propósito.`,
  gapTitle: "Falta un mensaje anterior",
  gapNote:
    "Nadie al alcance lo tiene, y puede cambiar el sentido de este. Si llega, aparecerá encima.",
  outOfOrder: "Fuera de orden",
  outOfOrderNote:
    "Llegó después de otros posteriores, porque el equipo que lo envió se restauró de una copia.",
  arrivedLateNote: "Ya habías leído más allá cuando llegó.",
  showAnswered: "Ver a qué responde",

  // Positions.
  sharePosition: "Compartir mi posición",
  sharePositionNote: "Solo va con tu próximo mensaje, y no te pone en el mapa.",
  attach: "Adjuntar",
  yourPosition: "Tu posición",
  positionFrom: (age) => `Posición de ${age}`,
  positionFromEarlier: "Posición de un momento anterior",
  setMyPosition: "Indicar mi posición",
  whereAreYou: "¿Dónde estás?",
  whereAreYouNote:
    "Sirve para calcular distancias y rumbos desde el norte geográfico, y no se envía.",
  set: "Fijar",
  useGps: "Usar mi GPS",
  locating: "Buscando la posición…",
  accuracy: (metres) => `Precisión de unos ${number(metres)} m.`,
  noFix: "No hay señal de GPS. Escribe la posición de un mapa o de otro GPS.",
  whereYouWere: (age) => `Aquí estabas ${age}.`,
  readAs: (place) => `Se lee como ${place}.`,
  fromLastPosition: (way) => `Desde tu última posición: ${way}.`,
  positionField: "Coordenadas o cuadrícula",
  badPosition: (examples) => `Eso no es una posición. Escríbela así: ${examples}.`,
  showPositionsAs: "Mostrar las posiciones en",
  notation: { degrees: "Grados", minutes: "Minutos", grid: "USNG/MGRS" },
  compass: ["N", "NE", "E", "SE", "S", "SO", "O", "NO"],
  within: (metres) => `A menos de ${metres} m`,
  howFar: "¿A qué distancia está?",
  wayFromYou: (way, age) => `${way} de donde estabas ${age}`,

  // Search.
  inAllGroups: "En todos los grupos",
  wordsToFind: "Palabras o un nombre",
  only: {
    for_me: "Para mí",
    orders: "Órdenes",
    urgent: "Urgentes",
    late: "Con retraso",
    positions: "Posiciones",
  },
  found: (n, more) => (more ? `Los últimos ${count(n, "mensaje")}` : count(n, "mensaje")),
  searching: "Buscando en mensajes anteriores…",
  showOlder: "Ver anteriores",

  // People.
  filterPeople: "Buscar a una persona",
  nobodyFits: "Nadie se llama así.",
  showAll: (n) => `Ver los ${number(n)}`,
  group: "Grupo",
  memberList: "Miembros",
  lastKnownMembers: "Miembros, según lo último que supiste",
  formerMembers: "Antiguos miembros",
  founder: "Creó el grupo",
  cameBack: "Volvió con permiso de un responsable",
  addedBy: (name) => `Invitación de ${name}`,
  seat: {
    removed: "Dado de baja o salió",
    overturned: "Invitación anulada",
    waiting: "Espera para entrar",
  },
  writeTo: (name) => `Escribir a ${name}`,
  writePrivately: "Escribir en privado",
  direct: "Privado",
  lookalikePerson:
    "Otra persona tiene un nombre parecido. Las letras tras # las distinguen, solo en este equipo.",
  safetyNumber: "Número de seguridad",
  safetyNumberNote: (name) =>
    `Cualquiera puede ponerse cualquier nombre. Si ${name} ve este mismo número para ti, en persona o por radio, es quien dice ser.`,
  removeFromGroup: "Quitar de este grupo",
  removeTitle: (name) => `¿Quitar a ${name}?`,
  removeWhy: "¿Por qué?",
  causes: {
    ordinary: "Ya no necesita este grupo",
    distrust: "No me fío, u otra persona puede tener su equipo",
  },
  removeNote:
    "No podrá leer nada de lo que envíes desde ahora. Lo mismo vale para cada miembro, desde que le llegue la baja.",
  inviteAgainTitle: (name) => `¿Invitar de nuevo a ${name}?`,
  inviteAgainNote: "Así vuelve a entrar el mismo equipo. Si se perdió, añade su tarjeta nueva.",
  invite: "Invitar",
  deviceIsLost: "Ha perdido su equipo",
  lostTitle: (name) => `¿Se ha perdido el equipo de ${name}?`,
  lostVerb: (n) => `Quitar de ${count(n, "grupo")}`,
  lostNote: "Se le quita de todos los grupos que tienen en común:",
  lostHint:
    "Quien tenga el equipo aún puede leer sus mensajes antiguos. Avisa también a alguien de cada uno de sus otros grupos.",

  // The organisation, and who it vouches for.
  joinOrganisation: "Unirse a una organización",
  joinNote:
    "Muestra tu tarjeta a uno de sus responsables, y dale a este equipo el código que genere. Un equipo se une para siempre, y sus responsables pueden excluirlo.",
  join: "Unirse",
  enrolment: "El código del responsable",
  newCertificate: "Usar un código nuevo de un responsable",
  organisationKey: "Su clave empieza por",
  theOrganisation: "la organización",
  officer: "responsable",
  verified: "Verificado",
  verifiedBy: (organisation, role) => `Verificado por ${organisation}${role && `: ${role}`}.`,
  youAreVerified: (role) => `Tu nombre está verificado${role && `: ${role}`}.`,
  verifiedNoMore:
    "Quien verificó tu nombre ha perdido su equipo. Pide a otro responsable que lo haga de nuevo.",
  notVerified: "Sin verificar",
  notVerifiedNote: "Tu organización no ha verificado este nombre.",
  foreignGroup:
    "Este grupo es de una organización a la que no perteneces. Sus responsables influyen en quién está en él.",
  colleagues: "Personas",
  enrolSomeone: "Inscribir a alguien",
  enrolReplacement: "Inscribir un equipo de reemplazo",
  theirCard: "La tarjeta de su equipo",
  theirName: "Su nombre",
  theirRole: "Su función",
  enrolHint: "Todos confiarán en este nombre por tu palabra. Hazlo en persona.",
  enrol: "Inscribir",
  enrolmentAsCode: "Su inscripción como código QR",
  enrolmentNote:
    "En su equipo: Mi tarjeta, y luego Unirse a una organización. No contiene ningún secreto.",
  replacementNote:
    "Ahora un miembro de cada uno de sus grupos tiene que confirmar el equipo nuevo.",

  // Lost devices.
  reportLost: "Avisar de un equipo perdido",
  whoseDevice: "¿De quién es?",
  revokeNote:
    "Sale de todos los grupos, también de aquellos en los que no estás, y no recibe más mensajes, ni viejos ni nuevos. No podrás deshacerlo.",
  lastHadIt: "¿Cuándo lo tuvo por última vez?",
  lostAges: [
    "Hace 10 minutos o menos",
    "Hace una hora o menos",
    "Hace 6 horas o menos",
    "Hace un día o menos",
    "Hace 3 días o menos",
    "Hace 2 semanas o menos",
  ],
  revokeHint:
    "También se quita a quien haya añadido desde entonces. En caso de duda, elige más tiempo.",
  revoke: "Excluirlo",
  lostDevices: "Equipos perdidos",
  lostDevice: "Equipo perdido",
  lostDeviceNote:
    "Este equipo se ha dado por perdido. Otra persona puede haber escrito sus últimos mensajes.",
  shutOutTitle: "Este equipo está excluido",
  shutOutNote:
    "No muestra mensajes, y un SOS suyo no llega a nadie. Si necesitas ayuda, usa una radio.",
  thisDeviceIsLost:
    "Este equipo se ha dado por perdido, y ya nadie se comunica con él. Llévalo a un responsable.",
  tellAnOfficer:
    "Avisa también a un responsable, que puede excluirlo de los demás grupos y de los mensajes viejos.",
  reportedBy: (officer) => `Aviso de ${officer}`,
  replacementNamed: "Tiene reemplazo",
  lostSince: (time, officer) => `Perdido desde: ${time}, según ${officer}.`,
  lostEarlier: "Se perdió antes",
  reportedLost: (name, officer) =>
    `El equipo de ${name} se ha perdido, según ${officer}. Queda excluido, con quienes haya añadido desde entonces.`,
  someoneWaits: "Alguien espera para entrar",
  changed: {
    preview: "Un equipo perdido cambió los ajustes de este grupo",
    by: (name) => `El equipo perdido de ${name} cambió este grupo. Pregúntale si fue cosa suya.`,
    keep: (time) => `Antes, los mensajes se borraban tras ${time}.`,
    admins: (names) => `Antes administraban: ${names}.`,
    open: "Antes nadie administraba.",
    leave: "Dejarlo así",
    putBack: "Restablecer",
  },
  wronged: (names) => `Un equipo perdido quitó a ${names}.`,
  askToBeBroughtBack:
    "Pide a un miembro que te readmita. Si no queda ninguno, pide permiso a un responsable para hacerlo tú.",
  choose: "Elegir",
  chooseReturns: "¿Quién vuelve?",
  returnsNote: "Deja fuera a quien su dueño sí quiso quitar.",
  putOut: "Quitados por el equipo perdido",
  bringBack: (n) => (n === 0 ? "Dejar a todos fuera" : `Readmitir a ${count(n, "persona")}`),
  allowSomeone: "Permitir que alguien recupere sus grupos",
  allowNote: (name) =>
    `Donde el equipo de ${name} quitó a todos, esta persona podrá volver y readmitir a los demás.`,
  allowTitle: (name) => `¿Permitir que ${name} recupere sus grupos?`,
  allow: "Permitir",
  reinstated: (name, officer) => `${name} volvió, con permiso de ${officer}.`,
  replacement: (name, officer) =>
    `${name} tiene un equipo nuevo, según ${officer}. Compruébalo antes con esa persona: recibirá sus mensajes viejos de este grupo.`,
  confirm: "Confirmar",
  notThem: "No es suyo",
  undo: "Deshacer",
  replacementDeclined: (name) => `Has rechazado el nuevo equipo de ${name}.`,
  offerAgain: "Reconsiderar su nuevo equipo",
  replacedHere: (member) => `${member} confirmó este equipo en lugar del que perdiste.`,
  replacementGap:
    "En este equipo falta lo que se enviara aquí entre el aviso de la pérdida y su confirmación. Pregunta si hay órdenes más recientes.",
  replaced: (member, name, officer) =>
    `${member} confirmó un equipo nuevo de ${name}, indicado por ${officer}. Recibe sus mensajes viejos, pero ninguno desde el aviso de la pérdida: repite las órdenes.`,

  // Adding people.
  addPeople: "Añadir personas",
  addCount: (n) => `Añadir a ${count(n, "persona")}`,
  pasteCards: "Pega sus tarjetas, una o varias",
  notACard: "Una tarjeta es un enlace que empieza por «tidewater:».",
  scan: "Escanear un código",
  stopScanning: "Dejar de escanear",
  noCamera: "No se puede usar la cámara. Permítela en los ajustes del navegador para esta página.",
  usePicture: "Usar una foto de un código",
  noCode: "No se lee ningún código en esta foto. Hazla más cerca, de frente y enfocada.",
  memberAlready: (name) => `${name} ya es miembro.`,
  memberMoved: (name) => `${name} ya es miembro, y ahora se le llamará en su dirección nueva.`,
  fromCards: "De tarjetas",
  nearby: "Cerca",
  fromYourGroups: "De tus grupos",
  addNote:
    "Pueden estar fuera de alcance ahora. Solo leerán lo que se envíe después de añadirlos, el resumen y lo que compartas.",

  // My card, and this device's settings.
  cardAsCode: "Tu tarjeta de contacto como código QR",
  cardAsLink: "Tu tarjeta de contacto como enlace",
  cardNote:
    "Un miembro te añade a un grupo con una foto de este código, o con el enlace. No contiene ningún secreto.",
  copyLink: "Copiar enlace",
  copied: "Copiado",
  saveCode: "Guardar código",
  discovery: "Buscar personas cerca",
  discoveryNote: "Cualquiera en esta red ve tu nombre y tu tarjeta.",
  alarms: "Cuándo sonará",
  lockedPhone: "Un teléfono bloqueado puede no sonar. No cuentes con ello.",
  lockedPhoneNote:
    "Las llamadas de auxilio, los mensajes urgentes y las órdenes suenan cada 10 segundos hasta que los toques. Los mensajes privados y las menciones suenan una vez. Eso funciona mientras esta aplicación está en pantalla, si ya la has tocado y hay volumen. Detrás de otra, o con la pantalla apagada, el teléfono pronto la suspende, y sin internet nada puede despertarla. No se pierde nada: estarán arriba cuando vuelvas.",
  stayAwake: "Mantener la pantalla encendida",
  stayAwakeNote:
    "Para que suene mientras esta aplicación esté abierta. Gasta más batería. En la pantalla de inicio de un iPhone necesita iOS 18.4.",
  notifications: {
    granted: "Hasta que se suspende, también muestra lo urgente sobre otras aplicaciones.",
    denied: "Este navegador no le permite mostrar lo urgente sobre otras aplicaciones.",
  },
  installNote:
    "Para ponerla en la pantalla de inicio, usa el menú del navegador o su botón Compartir.",
  allowNotifications: "Mostrar lo urgente sobre otras aplicaciones",
  changeMyName: "Cambiar mi nombre",
  changeName: "Cambiar",
  language: "Idioma",

  // A whole group.
  groupName: "Nombre del grupo",
  groupExample: "Sector norte",
  create: "Crear",
  rename: "Cambiar el nombre",
  renameTitle: "Cambiar el nombre para todos",
  admins: {
    label: "Administra el grupo",
    hint: "En este grupo solo quienes administran añaden, quitan y cambian el nombre y el resumen.",
    briefHint: "Solo quienes administran este grupo cambian el resumen.",
    are: (names) => `Ahora solo añaden y quitan quienes administran: ${names}.`,
    none: "Ahora cualquier miembro puede añadir y quitar.",
    noLonger: "Ya no administras este grupo.",
    bypassed: "No lo hizo un administrador. Uno debería comprobar que fue a propósito.",
    claimed: (name) => `${name} avisó de que ya no está nadie de quienes administran.`,
    myClaim:
      "Pasarás a administrar si en una hora no responde nadie de quienes administran. No apagues este equipo.",
    theirClaim: (name) =>
      `${name} pasará a administrar si en una hora no responde nadie de quienes administran.`,
    tell: (groups) => `En ${groups} solo puede quitar quien administra. Avísale cuanto antes.`,
    only: {
      title: "Que solo añadan y quiten quienes administran",
      verb: "Administrar yo",
      note: "Después podrás nombrar a más personas. Elige a varias: mientras ninguna esté al alcance, nadie podrá quitar un equipo perdido durante una hora.",
    },
    anyone: {
      title: "Que cualquiera pueda añadir y quitar",
      verb: "Permitir a cualquiera",
      note: "Nadie administrará el grupo. Quien lleve más tiempo en él podrá volver a elegir.",
    },
    claim: {
      title: "Avisar de que faltan quienes administran",
      verb: "Avisar al grupo",
      note: "Se avisa a todos. Si en una hora no responde el equipo de nadie que administre, pasarás a administrar tú también.",
    },
    make: {
      title: (name) => `¿Que ${name} administre el grupo?`,
      verb: "Dejar que administre",
      note: "Podrá añadir y quitar a cualquiera, también a ti.",
    },
    unmake: {
      title: (name) => `¿Que ${name} deje de administrar?`,
      verb: "Que ya no administre",
      note: "Sigue en el grupo, pero ya no podrá añadir ni quitar.",
    },
  },
  leaveGroup: "Salir del grupo",
  leaveTitle: (name) => `¿Salir de ${name}?`,
  onlyAdminLeaves:
    "Eres la única persona que administra. Cuando salgas, cualquier miembro podrá añadir y quitar. Para evitarlo, nombra antes a otra.",
  leaveNote:
    "Conservas los mensajes que hay y no recibes más. Para volver, un miembro tiene que añadirte de nuevo.",
  leave: "Salir",
  deleteGroup: "Borrar el grupo",
  deleteTitle: (name) => `¿Borrar ${name}?`,
  deleteNote:
    "Todos sus mensajes se borran de este equipo. Si alguien ausente aún puede necesitar esta copia, se conserva oculta hasta que los reciba. No se puede deshacer.",
  delete: "Borrar",
  log: {
    title: "Registro del turno",
    form: "Formulario",
    forms: { ics309: "Todos los mensajes (ICS 309)", ics214: "Los que he marcado (ICS 214)" },
    fields: {
      incident: "Incidente",
      from: "Desde",
      to: "Hasta",
      zone: "Zona horaria",
      net: "Red",
      operator: "Operador",
      prepared_by: "Preparado por",
      position: "Cargo en el SCI (ICS 214)",
      agency: "Institución (ICS 214)",
    },
    periodHint: "Deja ambos vacíos para las últimas 12 horas.",
    more: "Resto del encabezado",
    halfATime: "Indica la fecha y la hora, o ninguna de las dos.",
    noGroup: "Elige al menos un grupo.",
    choose: "Marcar entradas para el ICS 214",
    nothing: "No hay nada registrado en este periodo.",
    earlier: "Entradas anteriores",
    mark: "En mi registro de actividades (ICS 214)",
    saveSheet: "Guardar CSV",
    openPage: "Para imprimir",
  },
  exportTitle: "Exportar la conversación",
  exportNote: "El archivo no está cifrado. Quien lo consiga podrá leer todos los mensajes.",
  export: "Exportar",
  format: "Formato",
  formats: {
    text: "Texto, para personas",
    csv: "CSV, para hojas de cálculo",
    json: "Líneas JSON, para programas",
  },

  // Why the node said no, by its code. For any other, its own English words are shown.
  files: {
    attach: "Adjuntar una foto o un archivo",
    photo: "Foto",
    voiceNote: (length) => `Nota de voz, ${length}`,
    shrunk: "reducida, sin datos de lugar, hora ni cámara",
    asItIs: "tal cual, con los datos ocultos que tenga",
    useOriginal: "Usar la original",
    tooLarge: (name, size) => `${name} es demasiado grande: ${size}. El máximo es de 10,4 MB.`,
    tooMany: (most) => `Pueden ir como máximo ${most} archivos a la vez.`,
    unreadable: "No se puede leer ese archivo. Elígelo de nuevo.",
    talk: "Mantén pulsado para hablar",
    finish: "Terminar la nota de voz",
    recording: "Grabando",
    whileHeld: "Suelta para enviar. Desliza para cancelar.",
    cutShort:
      "Se perdió el micrófono, quizá por una llamada. La nota acaba ahí, y no se ha enviado.",
    storing: "Enviando…",
    noMicrophone:
      "No se puede usar el micrófono. Permítelo para esta página en los ajustes del navegador.",
    play: "Reproducir",
    wind: "Punto de la nota",
    pause: "Pausa",
    unplayable: "Este navegador no puede reproducirla. Abre el mensaje para descargarla.",
    fetch: "Traer",
    save: "Descargar",
    soFar: (part, all) => `${part} de ${all}`,
    sought: "Nadie al alcance lo tiene. Llegará cuando alguien lo tenga.",
    noRoom: "Este equipo no tiene espacio para él. Consulta a tu técnico.",
  },

  setup: {
    title: "Preparar este buzón",
    first: "El primer buzón",
    firstNote:
      "Dale tu lista de personas tal como la llevas: .xlsx, .ods o CSV. No se crea nada hasta el último paso.",
    chooseSheet: "Elegir la hoja de cálculo",
    further: "El buzón de otro campamento",
    furtherNote: "El primer buzón ha creado un archivo para este, cuyo nombre termina en .box.",
    chooseBoxFile: "Elegir el archivo de este buzón",
    joinNote:
      "Después, borra el archivo: dos buzones nunca deben usar el mismo. Este buzón recibe sus grupos cuando esté al alcance del primero.",
    tooLarge: "Ese archivo es demasiado grande. Guarda solo la lista de personas y elige esa.",
    codePage: "¿Qué letras usa?",
    codePages: () => ["Europa occidental", "Europa central", "Cirílico", "Turco", "Árabe"],
    step: (n, all) => `Paso ${n} de ${all}`,
    back: "Atrás",
    next: "Siguiente",
    columns: "¿Qué hay en cada columna?",
    columnsNote: "Son suposiciones. Cada equipo y cada campamento será un grupo.",
    heading: "Columna",
    samples: "Contiene",
    purpose: "Leerla como",
    column: (letter) => `Columna ${letter}`,
    unread: "No se usa",
    purposes: {
      name: "Nombre",
      last_name: "Apellidos",
      call_sign: "Indicativo",
      team: "Equipo",
      camp: "Campamento",
      lead: "Líder",
      role: "Función",
    },
    needsNames: "Indica qué columna tiene los nombres.",
    noTeams: "Ninguna columna se lee como Equipo. Si alguna tiene los equipos, elígelo para ella.",
    noCamps: "Ninguna columna se lee como Campamento, así que habrá un solo buzón.",
    noLeads:
      "Nadie está marcado como líder, así que solo los buzones estarán a cargo de los grupos.",
    whoLeads: "¿Qué palabras señalan a un líder?",
    leadsNote:
      "Solo los líderes de un grupo y los buzones pueden añadir o quitar personas, o cambiar su resumen.",
    sheet: "Hoja",
    headingRow: "Fila de los encabezados, o 0 si no hay",
    people: "Revisa personas y grupos",
    summary: (people, leads, groups) =>
      `Personas: ${people}. Líderes: ${leads}. Grupos: ${groups}.`,
    everyone: "Todos",
    command: "Líderes",
    withEveryone: "Un grupo para todos",
    withCommand: "Un grupo para los líderes",
    teamsByCamp: "Cada campamento tiene sus equipos",
    wrongRows: (n) => `Filas que hay que cambiar u omitir antes: ${n}`,
    openQuestions: (n) => `Preguntas que hay que responder antes: ${n}`,
    questions: "Preguntas",
    doubts: {
      as_above: (column) => `En ${column}, ¿una celda vacía significa lo mismo que la de arriba?`,
      zero: (column) => `En ${column}, ¿0 es el número de un equipo o campamento?`,
      team_titles: (titles) =>
        `¿Estos títulos indican el equipo de quienes están debajo? ${titles}`,
      camp_titles: (titles) =>
        `¿Estos títulos indican el campamento de quienes están debajo? ${titles}`,
      several_groups: (cell) => `¿${cell} es más de un equipo o campamento?`,
      one_group: (names) => `¿Son el mismo equipo o campamento? ${names}`,
      one_name: (names) => `¿Son el mismo nombre? ${names}`,
      one_person: (name) => `${name} figura en varios campamentos. ¿Es una sola persona?`,
    },
    answer: "Elegir",
    yes: "Sí",
    no: "No",
    rows: (numbers) => `Filas: ${numbers}`,
    toSettle: "Por resolver",
    row: (n) => `Fila ${n}`,
    sameNames: "Nombres en varias filas",
    leftOut: "Omitidas",
    everybody: "Personas",
    omissions: {
      hidden: "Oculta en la hoja de cálculo",
      struck_out: "Tachada",
      title: "Parece un título o una suma",
      nameless: "No tiene nombre",
      by_choice: "La has omitido",
    },
    lead: "Líder",
    repeats: (row) => `La misma persona que en la fila ${row}`,
    samePerson: "Es la misma persona",
    leavingOutLoses: (teams) =>
      `Esta persona tiene otra fila. Si omites esta, pierde lo que solo ella le da: ${teams}`,
    noGroup: "Sin grupo",
    change: (row) => `Cambiar la fila ${row}`,
    theirTeams: "Equipos, separados por comas",
    leaveOut: "Omitirla",
    takeIn: "Usar esto",
    organisation: "Tu organización",
    itsName: "Su nombre",
    thisCamp: "Este buzón es para",
    hasBox: (camp) => `${camp} también tendrá buzón`,
    boxOf: (camp) => (camp ? `Buzón ${camp}` : "Buzón"),
    passphrase: "Frase de contraseña",
    again: "Otra vez la misma",
    passphraseNote:
      "Unas palabras, que protegen los archivos del paso siguiente. Anótalas: nadie puede restablecerlas.",
    differ: "Las dos frases no coinciden.",
    make: "Crear la organización",
    making: "Creándola…",
    keys: "Guarda esto fuera del buzón",
    keysNote:
      "Guarda cada archivo y muévelo a una memoria USB, sin dejar copia en Descargas. Luego compruébalo allí. El buzón no guarda copia ni puede volver a crearlos.",
    key: "La clave de la organización",
    keyNote:
      "Hace falta para nombrar responsables o excluir un buzón robado. Guárdala bien, con una copia en otra memoria.",
    fileFor: (name) => `El archivo para ${name}`,
    fileNote: "Dáselo a ese buzón, en esta misma página.",
    save: "Guardar",
    check: "Comprobar el archivo guardado",
    checked: "Guardado y completo",
    otherFile: "No es ninguno de estos archivos, o está dañado. Guárdalo de nuevo.",
    finish: "Terminar",
    errors: {
      bad_workbook:
        "No se puede leer como hoja de cálculo. Quizá tenga contraseña. Guárdala de nuevo como .xlsx, .ods o CSV.",
      bad_code_page:
        "No es una hoja de cálculo, o es un CSV antiguo. En ese caso, indica qué letras usa y revisa los nombres.",
      no_box_file: "No es el archivo de un buzón, o está incompleto.",
      wrong_passphrase: "No es la frase que se eligió en el primer buzón.",
      other_files:
        "El buzón ha creado otros archivos después de estos. Vuelve atrás, crea la organización de nuevo y borra estos.",
    },
  },
  android: {
    willItRing: "¿Sonará?",
    mayNotRing: "Puede que este teléfono no suene. Ver por qué",
    needs: {
      notifications: "Notificaciones",
      battery: "Funcionar todo el tiempo",
      volume: "Volumen de la alarma",
      wifi: "Wi-Fi",
      position: "Posición",
      camera: "Cámara",
      microphone: "Micrófono",
    },
    isSet: "En orden",
    mend: {
      notifications: "Permítelas para ver quién llama",
      battery: "Permítelo, o el teléfono desconectará Tidewater en tu bolsillo",
      volume: "Súbelo y deja pasar las alarmas en No molestar",
      wifi: "Conéctate al de tu equipo y quédate en él aunque no tenga internet",
      position: "Permítela para decir dónde estás",
      camera: "Permítela para códigos y fotos",
      microphone: "Permítelo para notas de voz",
    },
    tryAlarm: "Probar la alarma",
    trial: {
      waiting: "Bloquea el teléfono ahora y déjalo. Debería sonar en poco más de un minuto.",
      rang: "Sonó a tiempo estando bloqueado. Si no oíste nada, revisa el volumen. Cierra esto para pararla.",
      unlocked: "Sonó, pero el teléfono no estaba bloqueado. Prueba otra vez y bloquéalo.",
      late: "No sonó a tiempo. En los ajustes de batería, deja que Tidewater funcione sin límites.",
    },
    experimental:
      "Esta aplicación es experimental. Antes de confiar en ella, deja el teléfono bloqueado una hora y pide que te envíen un mensaje urgente.",
    shareApp: "Pasar esta aplicación a otro teléfono",
  },
  desk: {
    title: "Mesa de inscripción",
    scanNote:
      "Escanea el segundo código del cartel del campamento, o de la pantalla del buzón. O empieza por tu cuenta, y pide a un miembro que te añada.",
    notItsCode: "Ese no es el segundo código del buzón de este equipo.",
    outOfReach: "El buzón no responde. Conéctate a su wifi e inténtalo de nuevo.",
    notKept:
      "Este navegador no ha guardado la aplicación. Instala el certificado del primer código, márcalo como de confianza y vuelve a cargar esta página. La ventana no debe ser privada.",
    areYou: (name) => `¿Eres ${name}?`,
    joins: (name) => `Este teléfono se une a ${name} para siempre.`,
    groups: (names) => `Grupos: ${names}`,
    left: (names) => `La mesa no puede añadir a estos, así que debe hacerlo un miembro: ${names}`,
    later: (names) => `Estos llegarán después. No tienes que hacer nada: ${names}`,
    onceConfirmed: (names) =>
      `Cada uno de estos llega cuando uno de sus miembros confirma este teléfono, así que pídeles que abran la aplicación: ${names}`,
    installFirst:
      "Primero toca Compartir y «Añadir a pantalla de inicio». Abre Tidewater desde allí y vuelve a escanear este código.",
    enrolMe: "Inscribir este teléfono",
    tryAgain: "Reintentar",
    done: "Inscripción hecha",
    compare: "El buzón debe mostrar lo mismo:",
    doesNotRing:
      "Ten Tidewater en tu pantalla de inicio. Solo recibe mensajes mientras está abierto: un teléfono bloqueado no suena.",
    forPhones: "Personas que solo tienen teléfono",
    note: "Esto es experimental. Un teléfono se inscribe una vez en una mesa, y luego funciona en todo campamento cuyo equipo tenga la puerta abierta.",
    deskNote:
      "Los teléfonos reciben la aplicación de este equipo, y por eso le confían sus claves. Si ya tenéis una mesa, carga antes su clave.",
    gate: "Puerta para teléfonos",
    gateNote: "Conecta los teléfonos de esta wifi y guarda su correo. No puede leer nada.",
    guests: (n) => `Teléfonos que la usan ahora: ${n}`,
    saveKey: "Guardar la clave para el equipo de un campamento",
    loadKey: "Cargar una clave de la mesa",
    saveJoins: "Guardar la lista para «tidewater group admit»",
    lastsUntil: (date) => `El certificado vale hasta el ${date}.`,
    certificate: "El certificado",
    renew: "Renovar",
    renewNote:
      "Después, da primero la clave nueva al equipo de cada campamento. Luego, que cada teléfono instale el certificado nuevo, quite el anterior y abra aquí la aplicación. Los teléfonos lo conservan todo.",
    enrolPhone: "Inscribir un teléfono",
    loadRoster: "Cargar el phones.csv del kit",
    byHand: "Introducir a alguien a mano",
    noGroupTicked:
      "No hay ningún grupo marcado. Sin grupos, no podrá hablar con nadie ni tendrá botón de SOS.",
    toEnrol: "Por inscribir",
    replaces: (name) => `Sustituye al equipo perdido de ${name}`,
    looksLike: (typed, known) =>
      `${typed} se parece a ${known}. Comprueba que es la misma persona.`,
    nameTaken:
      "Ya hay un equipo con este nombre. Si se ha perdido, avisa de ello y vuelve a elegir a esa persona. Para otra persona, elige otro nombre.",
    reportLost: "Dar ese equipo por perdido",
    hasSeveral: (name) => `${name} tiene más de un equipo.`,
    seeWhich: "Ver cuáles",
    severalNote:
      "Uno perdido sigue leyendo hasta que avises. Pide que abra Mi tarjeta en el que tiene en la mano, y compara el principio de su ID.",
    reportOne: (id) => `Dar ${id} por perdido`,
    allInUse: "Todos están en uso",
    isLost: (name) =>
      `El equipo de ${name} se ha perdido. Como sustituto, este teléfono recibe sus grupos y su historial, cuando un miembro de cada uno lo confirme.`,
    ranOut: "Han pasado los diez minutos, y ese código ya no sirve.",
    newCode: "Mostrar un código nuevo",
    onlyAGate:
      "Este equipo solo tiene la clave de un campamento, así que la mesa es otro. Renueva aquí solo si se han perdido todas las mesas.",
    fromCopy:
      "La clave de esta mesa viene de una copia. Si se ha renovado alguna mesa desde que se hizo, ya no vale, y esta mesa debe seguir cerrada.",
    notRenewed: "No se renovó ninguna",
    again: "Inscribir de todos modos",
    link: "Lo mismo como enlace",
    firstCode: "El primer código",
    firstNote:
      "Escanea esto con el teléfono e instala el certificado. En los ajustes del teléfono, su huella SHA-256 debe ser la de arriba. Si no lo es, quítalo.",
    isTheSame: "Es la misma",
    secondCode: "El segundo código",
    secondNote:
      "Escanea esto con el teléfono, y que nadie más lo vea. Sirve una vez, durante diez minutos. Si el navegador te avisa, no sigas.",
    phoneShows:
      "Inscripción hecha. Si su teléfono no muestra lo mismo, da este equipo por perdido:",
    next: "Inscribir al siguiente",
  },

  orders: {
    title: "Órdenes abiertas",
    none: "Ninguna orden espera tu respuesta, ni respuestas que tú supervises.",
    all: "Todas las órdenes abiertas",
    waitsForYou: "Espera tu respuesta",
    cancels: "Anula una orden",
    askedNow:
      "Se pregunta ahora al equipo de cada miembro. Quien esté fuera de alcance puede haber respondido ya al remitente.",
    callItOff: "Anularla",
    callOffNote:
      "Se avisa en tu nombre a sus destinatarios y a su remitente, y se les pide que lo confirmen.",
  },

  poster: {
    fullName: "Tu nombre y apellidos",
    ask: "Pedir unirme",
    showOfficer: "Enseña esto al responsable",
    keepOpen: "Deja esta página abierta. Tus grupos aparecerán cuando el responsable te apruebe.",
    changeName: "Cambiar el nombre",
    youAre: (name) => `Te has unido como ${name}. Si no eres tú, avisa al responsable.`,
    title: "El cartel para voluntarios",
    note: "Los voluntarios lo escanean y escriben su nombre. Nadie entra hasta que lo apruebes.",
    takeRequests: "Aceptar solicitudes",
    onRoster: (n) => `Personas en la lista: ${n}`,
    print: "Imprimir el cartel",
    closedGroups: (names) =>
      `Este buzón aún no puede añadir a estos: ${names}. Pide a un administrador que lo añada allí y lo haga administrador. Quien apruebes antes recibirá el grupo entonces.`,
    waiting: "En espera",
    nobodyWaits: "Nadie espera. Quien lo pida con el cartel aparecerá aquí.",
    someWait: (n) => `Esperan para unirse: ${n}.`,
    seeWho: "Ver quién",
    addMore: "Añadir personas a la lista",
    addMoreNote:
      "Quien no esté en ella puede pedirlo igualmente: introdúcelo a mano. Para muchos, haz un kit con «tidewater provision».",
    mayBe: (name) => `Puede ser ${name}`,
    notListed: "No se parece a ningún nombre de la lista",
    compare: "Asegúrate de quién es, y de que el teléfono que tiene en la mano muestra:",
    hasRival: "Otro teléfono lo pide con un nombre parecido. Solo las cifras los distinguen.",
    approveAs: (name) => `Aprobar como ${name}`,
    someoneElse: "Otra persona",
    roster: "La lista",
    back: "Volver",
    turnAway: "Rechazar",
    turnAllAway: "Rechazar a todos",
    approved: (name) => `Solicitud aprobada: ${name}.`,
    replaced: (name) =>
      `Solicitud aprobada: ${name}. Se pide a sus grupos que confirmen el teléfono nuevo, que entonces recibe su historial.`,
  },

  mail: {
    title: "Correo",
    note: "El correo llega a las personas con las que no hay enlace. Quien lo lleva no puede leerlo.",
    heldBack: (group) =>
      `${group} está en espera, así que no todo va en el correo. Ábrelo para ver por qué.`,
    filesLeftOut: (count) =>
      `Archivos demasiado grandes para el correo, que esperan a que haya conexión: ${count}.`,
    byFile: "En un archivo",
    write: "Crear un archivo",
    load: "Cargar un archivo",
    working: "En curso…",
    written: "Lleva el archivo al otro campamento, en una memoria USB o como sea, y cárgalo allí.",
    loaded: {
      taken: (n) =>
        `Cargado, con ${count(n, "mensaje o respuesta nuevos", "mensajes y respuestas nuevos")}.`,
      nothingNew: "No hay nada nuevo en este archivo.",
      notForYou: "Este correo no es para ti.",
      carried: "Este dispositivo lo lleva ahora para sus destinatarios.",
      filesLeftOut: (count) =>
        `Archivos que no llegaron con su mensaje: ${count}. Los de más de 262 KB necesitan conexión.`,
      incomplete: "Una parte no se pudo cargar: queda poco espacio, o falta correo anterior.",
      damaged:
        "Una parte de este archivo está dañada. Cópialo otra vez, o pide que lo creen de nuevo.",
      answer:
        "Crea un archivo para la vuelta. Le dice al otro campamento qué tienes y qué te falta.",
      empty: "Este archivo no contiene correo.",
    },
    byCarrier: "Por un buzón o un mensajero",
    carriersNote: "Si un colega cercano lleva correo, aparece aquí y se usa sin que hagas nada.",
    states: {
      visiting: "Intercambiando correo…",
      visited: "Al alcance.",
      out_of_reach: "Fuera de alcance.",
      closed: "No lleva correo.",
      full: "No tiene espacio.",
    },
    lastExchange: (ago) => `Último intercambio: ${ago}.`,
    exchange: "Intercambiar ahora",
    forget: "Olvidar",
    pasteCard: "Para usar a otra persona, pega su tarjeta",
    forOthers: "Para los demás",
    carry: "Llevar correo",
    carryNote:
      "Este dispositivo hace entonces de buzón o, si viajas entre campamentos, de mensajero.",
    carrying: (n, size) => `Lleva ${count(n, "paquete")}, ${size}.`,
    lastUsed: (ago) => `Último uso: ${ago}.`,
    stopCarrying: "Dejar de llevarlo y descartar todo este correo",
  },

  errors: {
    bad_pin: "Un resumen tiene como mucho unas 4000 letras. Acórtalo.",
    bad_handover:
      "No se compartió nada. Los mensajes anteriores van a 100 miembros a la vez como mucho, y a nadie que espere entrar o haya sido expulsado por desconfianza.",
    handover_too_long: "Esas horas tienen demasiados mensajes. Elige menos.",
    too_many_times_to_keep: "Esas horas tienen demasiados plazos distintos. Elige menos.",
    nothing_to_share: "No les falta ningún mensaje de esas horas.",
    not_caught_up:
      "No se compartió nada, porque tus mensajes aún esperan. Cuando salgan, abre a esa persona entre los miembros y comparte desde ahí.",
    not_forwarded: "Ese mensaje no se puede reenviar. Puede que se haya corregido o retirado.",
    file_not_here: "Su archivo aún no está en este equipo. Tráelo primero.",
    not_mail: "Este archivo no es de correo. Elige el que se creó en el otro campamento.",
    other_mail_version:
      "Este correo es de otra versión de Tidewater. Usa la misma en los dos campamentos.",
    own_carrier: "Esa es tu propia tarjeta. Usa la del buzón o la del mensajero.",
    too_many_carriers:
      "Este dispositivo ya usa todos los buzones y mensajeros que puede. Olvida uno antes.",
    no_answer: "Tidewater no responde en este equipo. Arráncalo e inténtalo de nuevo.",
    out_of_reach:
      "Tu equipo Tidewater está fuera de alcance. Conéctate a su wifi e inténtalo de nuevo.",
    bad_backup: "Este archivo no es una copia de seguridad, o está dañado.",
    bad_passphrase: "Esa frase de paso no sirve.",
    identity_in_use:
      "Este teléfono tiene sus propios grupos, que se perderían. Restaura en uno nuevo.",
    bad_desk_code: "Este código ha caducado o es de otro buzón. Pide uno nuevo al responsable.",
    desk_code_taken: "Otro teléfono ha usado este código. Avisa al responsable de inmediato.",
    phone_has_owner:
      "Este teléfono ya tiene otro nombre. Si es tuyo, los nombres deben coincidir. Si ha cambiado de manos, dalo por perdido y borra antes los datos de este sitio.",
    not_yours_to_call_off: "Solo pueden anularla su remitente, un administrador o su relevo.",
    no_poster: "Este buzón no acepta solicitudes ahora. Pregunta al responsable.",
    too_many_requests:
      "Hay demasiados teléfonos pidiendo entrar. Avisa al responsable e inténtalo de nuevo en diez minutos.",
    ticket_taken: "No se ha podido enviar. Pídelo de nuevo.",
    turned_away:
      "El responsable ha rechazado esta solicitud. Habla con él antes de volver a pedirlo.",
    unknown_request:
      "Ningún teléfono en espera muestra estas cifras. Que abra de nuevo la aplicación.",
    bad_gate_key: "Este archivo no es una clave de puerta. Guárdala de nuevo en la mesa.",
    other_gate_key: "Esta clave es de la mesa de otro equipo. Carga la de la vuestra.",
    desk_closed: "La mesa está cerrada. Actívala primero.",
    no_gate_key: "Carga primero una clave de la mesa.",
    bad_code: "Este código ya se usó o ha caducado. Ejecuta «tidewater pair» de nuevo.",
    bad_period:
      "El periodo debe terminar después de empezar, y ninguna de sus horas puede caer en el cambio de hora.",
    bad_zone: "Esa zona horaria no existe. Escribe un nombre como America/Bogota o UTC.",
    log_too_long:
      "Este registro sería demasiado largo. Elige un periodo más corto, o menos grupos.",
    bad_card:
      "Esta tarjeta de contacto no es válida. Pide que te la muestren de nuevo, y cópiala entera.",
    bad_certificate:
      "Este código está dañado o es falso. Pide otro a un responsable, y cópialo entero.",
    not_your_certificate:
      "Este código es para otro equipo. Muestra al responsable la tarjeta de este.",
    other_organisation: "Esto es de una organización que no es la tuya.",
    revoked: "Ese equipo se ha dado por perdido. Pide un reemplazo a un responsable.",
    admins_lost:
      "Quienes administran este grupo han perdido sus equipos. Confirma un reemplazo, o pide a quien lleva más tiempo aquí que elija administradores.",
    reported_lost: "Has dado ese equipo por perdido. Añade la tarjeta de su equipo nuevo.",
    removed_for_cause:
      "Se quitó a esa persona de uno de tus grupos por desconfianza. Puede que su equipo se haya perdido.",
    would_lose_office:
      "Dejaría de ser responsable. Solo la clave de la organización puede cambiar su nombre o función.",
    bad_order: "El reemplazo tiene que ser un equipo nuevo: ni el perdido, ni el tuyo.",
    nothing_to_confirm: "Otra persona ya se ha ocupado de esto.",
    reserved_name: "Ese nombre está reservado para las conversaciones privadas. Elige otro.",
    deserted: "La otra persona ya no está en esta conversación.",
    empty_message: "Ese mensaje está vacío.",
    files_full: "Este equipo no tiene espacio para más archivos tuyos. Consulta a tu técnico.",
    bad_file_name: "El nombre de ese archivo no sirve. Cámbialo.",
    unknown_file: "Este archivo ya no se conserva.",
    file_unreadable: "Este archivo no se puede abrir. Pide que te lo envíen de nuevo.",
    bad_name: "Ese nombre está vacío o es demasiado largo. Elige otro.",
    bad_mentions: "Un mensaje puede mencionar a 100 personas como máximo.",
    busy: "Aún hay demasiados envíos tuyos en camino. Espera un momento.",
    disk_failing:
      "El almacenamiento de este equipo falla, y puede que no veas los mensajes nuevos. Libera espacio, o avisa a tu técnico.",
    disk_full: "Este equipo casi no tiene espacio. Libera un poco.",
    group_full: "Un grupo admite 500 miembros como máximo. Quita a alguien, o crea otro grupo.",
    not_an_admin: "Solo pueden hacerlo quienes administran este grupo. Pídeselo.",
    confirm_instead:
      "Ese equipo sustituye a uno perdido. Confírmalo, para que reciba también el historial.",
    not_yours_to_choose: "Tiene que decidirlo alguien que lleve más tiempo en el grupo.",
    nothing_to_claim: "Ya puedes añadir y quitar.",
    not_a_member: "Ya no eres miembro de este grupo. Pide a un miembro que te añada de nuevo.",
    unknown_group: "Este grupo ya no está en este equipo.",
  },

  // The technical view, which alone may use the protocol's words.
  technical: {
    title: "Detalles técnicos",
    complete: "Este equipo tiene todos los mensajes que conoce.",
    readers: (n) =>
      `Lo que envíes ahora es legible para ${count(n, "miembro")}. La huella de la clave es`,
    epochs: "Épocas",
    epochsNote:
      "Cada cambio de miembros o de claves abre una época. Los cambios hechos por separado forman ramas. La más alta gana en todas partes, y lo que cambiaron las demás se aplica de nuevo sobre ella. Se conservan los mensajes de todas las ramas.",
    epochList: "Épocas, de mayor a menor",
    epoch: (height) => `Época ${height}`,
    by: (name) => `de ${name}`,
    winner: "Ganadora",
    here: "Estás aquí",
    lost: "Perdió",
    ahead: "Va por delante",
    changes: "Tus últimos cambios",
    refreshKeys: "Renovar las claves",
    refresh: "Renovar",
    refreshNote:
      "Sustituye tu clave en este grupo, sin que nadie tenga que hacer nada. Las claves también se renuevan solas, por lo general una vez al día.",
    refreshHint:
      "No deja fuera a un equipo perdido. Para eso, abre a su dueño en la lista de miembros.",
  },
};
