//! The calls to a token, any of which may block for ever.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    env, fs,
    path::{Path, PathBuf},
};

use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error as Pkcs11Error, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
    slot::Slot,
    types::AuthPin,
};
use tallyrun_client::locks::Mutex;
use tallyrun_protocol::{PublicKey, Signature};

use crate::{Error, Pin, Uri};

/// A module is loaded once for the whole process, and stays for whoever else uses it.
static MODULES: Mutex<BTreeMap<PathBuf, Pkcs11>> = Mutex::new(BTreeMap::new());

pub(crate) struct Device {
    uri: Uri,
    module: PathBuf,
    /// A token may have a keypad, or need no login.
    pin: Option<AuthPin>,
    /// A token locks itself after a few wrong PINs, so one that it has refused is not tried again.
    pin_was_refused: bool,
    /// A session, with the private key in it.
    open: Option<(Session, ObjectHandle)>,
}

impl Device {
    /// It does not touch the token yet.
    pub(crate) fn new(mut uri: Uri) -> Result<Self, Error> {
        let module = uri.module.take().or(env::var_os("TALLYRUN_PKCS11_MODULE").map(PathBuf::from));
        let no_module =
            "name the token's library, in the URI's `module-path` or in TALLYRUN_PKCS11_MODULE";
        let module = module.ok_or_else(|| Error::Setup(no_module.into()))?;
        let pin = match uri.pin.take() {
            Some(Pin::Value(pin)) => Some(pin),
            Some(Pin::File(path)) => {
                let unreadable = |error| Error::Setup(format!("cannot read `pin-source`: {error}"));
                fs::read_to_string(path).map_err(unreadable)?.lines().next().map(String::from)
            }
            None => env::var("TALLYRUN_PKCS11_PIN").ok(),
        };
        let pin = pin.filter(|pin| !pin.is_empty()).map(|pin| AuthPin::new(pin.into()));
        Ok(Self { uri, module, pin, pin_was_refused: false, open: None })
    }

    pub(crate) fn public(&mut self) -> Result<PublicKey, Error> {
        let (session, private) = self.log_in()?;
        let public = self.find(&session, ObjectClass::PUBLIC_KEY)?;
        let public = match &session.get_attributes(public, &[AttributeType::EcPoint])?[..] {
            // Some tokens wrap the point in a DER octet string, and some do not.
            [Attribute::EcPoint(point)] => match point[..] {
                [4, 32, ref wrapped @ ..] if wrapped.len() == 32 => wrapped.try_into().ok(),
                _ => point[..].try_into().ok(),
            },
            _ => None,
        };
        let public = PublicKey(public.ok_or_else(not_ed25519)?);
        self.open = Some((session, private));
        Ok(public)
    }

    pub(crate) fn sign(&mut self, message: &[u8]) -> Result<Signature, Error> {
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let sign = |(session, private): &(Session, ObjectHandle)| {
            let signature = session.sign(&mechanism, *private, message)?;
            signature.try_into().map(Signature).map_err(|_| not_ed25519())
        };
        if let Some(Ok(signature)) = self.open.as_ref().map(sign) {
            return Ok(signature);
        }
        // The device may have restarted, or ended a session that was idle.
        self.open = None;
        let fresh = self.log_in()?;
        sign(self.open.insert(fresh))
    }

    fn log_in(&mut self) -> Result<(Session, ObjectHandle), Error> {
        let refused = || {
            Error::Setup("the PIN is incorrect, and a token locks after a few wrong ones".into())
        };
        if self.pin_was_refused {
            return Err(refused());
        }
        let module = load(&self.module)?;
        let slot = self.slot(&module)?;
        let token = module.get_token_info(slot)?;
        let session = module.open_ro_session(slot)?;
        if self.pin.is_some() || token.protected_authentication_path() {
            let login = session.login(UserType::User, self.pin.as_ref());
            if matches!(login, Err(Pkcs11Error::Pkcs11(RvError::PinIncorrect, _))) {
                self.pin_was_refused = true;
                return Err(refused());
            }
            unless_already(RvError::UserAlreadyLoggedIn, login)?;
        } else if token.login_required() {
            let remedy =
                "give the token's PIN, in the URI's `pin-source` or in TALLYRUN_PKCS11_PIN";
            return Err(Error::Setup(remedy.into()));
        }
        let private = self.find(&session, ObjectClass::PRIVATE_KEY)?;
        Ok((session, private))
    }

    /// Never a guess among several, which could spend another token's tries on this one's PIN.
    fn slot(&self, module: &Pkcs11) -> Result<Slot, Error> {
        let Uri { token, manufacturer, model, serial, slot: id, .. } = &self.uri;
        let mut slots = module.get_slots_with_token()?;
        slots.retain(|&slot| {
            let Ok(info) = module.get_token_info(slot) else { return false };
            let attributes = [
                (token, info.label()),
                (manufacturer, info.manufacturer_id()),
                (model, info.model()),
                (serial, info.serial_number()),
            ];
            let fits = |(wanted, found): &(&Option<String>, &str)| {
                wanted.as_ref().is_none_or(|wanted| wanted == found)
            };
            info.token_initialized()
                && id.is_none_or(|id| id == slot.id())
                && attributes.iter().all(fits)
        });
        // The slots of a cluster of devices share one label.
        match slots[..] {
            [first, ..] if slots.len() == 1 || token.is_some() => Ok(first),
            [] => Err(Error::Setup(format!("there is no token{}", named(token)))),
            _ => Err(Error::Setup("there are several tokens; name one with `token=`".into())),
        }
    }

    fn find(&self, session: &Session, class: ObjectClass) -> Result<ObjectHandle, Error> {
        let Uri { token, object, id, .. } = &self.uri;
        let mut template = vec![Attribute::Class(class), Attribute::KeyType(KeyType::EC_EDWARDS)];
        template.extend(object.as_ref().map(|label| Attribute::Label(label.as_bytes().into())));
        template.extend(id.clone().map(Attribute::Id));
        match session.find_objects(&template)?[..] {
            [only] => Ok(only),
            ref found => Err(Error::Setup(format!(
                "the token{} has {} Edwards keys of the class {class}{}, not one",
                named(token),
                found.len(),
                named(object),
            ))),
        }
    }
}

fn named(label: &Option<String>) -> String {
    label.as_ref().map_or(" that the URI describes".into(), |label| format!(" named `{label}`"))
}

fn not_ed25519() -> Error {
    Error::Setup("the token's key is not an Ed25519 key".into())
}

/// It initialises the module each time. A forked process must do so anew, and another part of this one may have finalised it.
fn load(path: &Path) -> Result<Pkcs11, Error> {
    let mut modules = MODULES.lock();
    let module = match modules.entry(path.into()) {
        Entry::Occupied(known) => known.into_mut(),
        Entry::Vacant(place) => place.insert(Pkcs11::new(path)?),
    };
    let started = module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK));
    unless_already(RvError::CryptokiAlreadyInitialized, started)?;
    Ok(module.clone())
}

/// Another part of the process may have taken the same step.
fn unless_already(done: RvError, result: Result<(), Pkcs11Error>) -> Result<(), Pkcs11Error> {
    match result {
        Err(Pkcs11Error::Pkcs11(error, _)) if error == done => Ok(()),
        other => other,
    }
}
