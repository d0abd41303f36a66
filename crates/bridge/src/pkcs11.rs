//! An Ed25519 key in a PKCS#11 token. The JDK's own PKCS#11 provider has no EdDSA.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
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
    types::AuthPin,
};
use parking_lot::Mutex;
use serde::Deserialize;
use tallyrun_protocol::PublicKey;

use crate::error::{Error, Kind};

/// A call to a token cannot be cancelled, so threads must not pile up behind one that hangs.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// A module is initialised once for the whole process, and stays loaded for whoever else uses it.
static MODULES: Mutex<BTreeMap<PathBuf, Pkcs11>> = Mutex::new(BTreeMap::new());

/// Where a key is. The token and the key are named by their labels.
#[derive(Deserialize)]
pub(crate) struct Location {
    module: PathBuf,
    token: String,
    key: String,
    pin: String,
    /// A token locks itself after a few wrong PINs, so one that it has refused is not tried again.
    #[serde(skip)]
    pin_was_refused: AtomicBool,
}

pub(crate) struct TokenKey {
    location: Location,
    pub public: PublicKey,
    /// None after a failure, so that the next signature finds a device that has restarted.
    open: Mutex<Option<(Session, ObjectHandle)>>,
}

impl TokenKey {
    pub(crate) fn open(location: Location) -> Result<Self, Error> {
        let (session, private) = location.log_in()?;
        let public = location.find(&session, ObjectClass::PUBLIC_KEY)?;
        let public = match &session.get_attributes(public, &[AttributeType::EcPoint])?[..] {
            // Some tokens wrap the point in a DER octet string, and some do not.
            [Attribute::EcPoint(point)] => match point[..] {
                [4, 32, ref wrapped @ ..] if wrapped.len() == 32 => wrapped.try_into().ok(),
                _ => point[..].try_into().ok(),
            },
            _ => None,
        };
        let not_ed25519 =
            || Kind::Signer.because(format!("`{}` is not an Ed25519 key", location.key));
        let public = PublicKey(public.ok_or_else(not_ed25519)?);
        Ok(Self { location, public, open: Mutex::new(Some((session, private))) })
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        let is_stuck = || Kind::Signer.because("the token has not answered an earlier call");
        let mut open = self.open.try_lock_for(LONGEST_WAIT).ok_or_else(is_stuck)?;
        let (session, private) = open.take().map_or_else(|| self.location.log_in(), Ok)?;
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let signature = session.sign(&mechanism, private, message)?;
        *open = Some((session, private));
        Ok(signature)
    }
}

impl Location {
    /// A session, with the private key in it.
    fn log_in(&self) -> Result<(Session, ObjectHandle), Error> {
        if self.pin_was_refused.load(Relaxed) {
            return Err(
                Kind::Signer.because("the token has refused the PIN; open the signer again")
            );
        }
        let module = load(&self.module)?;
        let is_ours =
            |&slot: &_| module.get_token_info(slot).is_ok_and(|it| it.label() == self.token);
        let slot = module.get_slots_with_token()?.into_iter().find(is_ours);
        let slot = slot
            .ok_or_else(|| Kind::Signer.because(format!("there is no token `{}`", self.token)))?;
        let session = module.open_ro_session(slot)?;
        let login = session.login(UserType::User, Some(&AuthPin::new(self.pin.as_str().into())));
        let is_refused = matches!(login, Err(Pkcs11Error::Pkcs11(RvError::PinIncorrect, _)));
        self.pin_was_refused.store(is_refused, Relaxed);
        unless_already(RvError::UserAlreadyLoggedIn, login)?;
        let private = self.find(&session, ObjectClass::PRIVATE_KEY)?;
        Ok((session, private))
    }

    fn find(&self, session: &Session, class: ObjectClass) -> Result<ObjectHandle, Error> {
        let Self { token, key, .. } = self;
        let template = [
            Attribute::Class(class),
            Attribute::KeyType(KeyType::EC_EDWARDS),
            Attribute::Label(key.as_bytes().into()),
        ];
        match session.find_objects(&template)?[..] {
            [only] => Ok(only),
            ref found => Err(Kind::Signer.because(format!(
                "the token `{token}` has {} Edwards keys of the class {class} named `{key}`, not one",
                found.len()
            ))),
        }
    }
}

fn load(path: &Path) -> Result<Pkcs11, Error> {
    match MODULES.lock().entry(path.into()) {
        Entry::Occupied(known) => Ok(known.get().clone()),
        Entry::Vacant(place) => {
            let module = Pkcs11::new(path)?;
            let started = module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK));
            unless_already(RvError::CryptokiAlreadyInitialized, started)?;
            Ok(place.insert(module).clone())
        }
    }
}

/// Another part of the process may have taken the same step.
fn unless_already(done: RvError, result: Result<(), Pkcs11Error>) -> Result<(), Pkcs11Error> {
    match result {
        Err(Pkcs11Error::Pkcs11(error, _)) if error == done => Ok(()),
        other => other,
    }
}
