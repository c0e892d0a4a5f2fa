//! Key files, and the text form of public keys.

use anyhow::{Context, Result, ensure};
use quorumloop_node::draw_random_bytes;
use quorumloop_wire::{PublicKey, SecretKey, VerifyingKey};
use serde::{Deserialize, Deserializer, de};
use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

/// The name of the key that signs operator commands. No node may have it.
pub const OPERATOR_NAME: &str = "operator";
/// Names the format and its version.
const KEY_PREFIX: &str = "quorumloop-key-1 ";

/// Where `init` puts the key of `name`, given the directory of the configuration file.
pub fn get_key_path(directory: &Path, name: &str) -> PathBuf {
    directory.join("keys").join(format!("{name}.key"))
}

/// Creates a key from the kernel's random source.
pub fn draw_secret_key() -> Result<SecretKey> {
    Ok(SecretKey(draw_random_bytes()?))
}

/// Creates a file that only its owner can read. An existing file is an error.
pub fn write_key_file(path: &Path, key: &SecretKey) -> Result<()> {
    let write_file = || {
        DirBuilder::new().recursive(true).mode(0o700).create(path.parent().unwrap_or(Path::new("")))?;
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{KEY_PREFIX}{}", hex::encode(key.0))?;
        file.sync_all()
    };
    write_file().with_context(|| format!("cannot create the key file {}", path.display()))
}

/// Reads the secret key of `name`, and checks that it belongs to `public_key`.
pub fn read_key_file(path: &Path, name: &str, public_key: &PublicKey) -> Result<SecretKey> {
    let key = read_secret_key(path)?;
    ensure!(
        key.derive_public_key() == *public_key,
        "{} is not the key of {name}: it does not match the public key in the configuration",
        path.display()
    );
    Ok(key)
}

/// Reads a secret key, whoever it belongs to.
pub fn read_secret_key(path: &Path) -> Result<SecretKey> {
    let shown_path = path.display();
    let bytes = std::fs::read(path).with_context(|| format!("cannot read the key file {shown_path}"))?;
    let mut key = SecretKey([0; 32]);
    let line = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).trim_ascii();
    ensure!(
        line.strip_prefix(KEY_PREFIX.as_bytes()).is_some_and(|digits| hex::decode_to_slice(digits, &mut key.0).is_ok()),
        "{shown_path} is not a key file: expected {KEY_PREFIX:?} and 64 hexadecimal digits"
    );
    let mode = std::fs::metadata(path)?.permissions().mode() & 0o777;
    ensure!(mode & 0o007 == 0, "{shown_path} has mode {mode:o}, which exposes it to all users: run chmod 600 on it");
    Ok(key)
}

/// Returns the hexadecimal form that a configuration file holds.
pub fn format_public_key(key: &PublicKey) -> String {
    hex::encode([key.signing, key.exchange].as_flattened())
}

/// Parses the form of [`format_public_key`].
pub fn parse_public_key(text: &str) -> Result<PublicKey> {
    let mut parts = [[0; 32]; 2];
    let is_decoded = hex::decode_to_slice(text, parts.as_flattened_mut()).is_ok();
    ensure!(is_decoded, "the public key has {} characters, expected 128 hexadecimal digits", text.chars().count());
    let key = PublicKey { signing: parts[0], exchange: parts[1] };
    ensure!(VerifyingKey::new(0, &key).is_ok(), "the public key is not a valid Ed25519 key");
    Ok(key)
}

pub(crate) fn deserialize_public_key<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PublicKey, D::Error> {
    parse_public_key(&String::deserialize(deserializer)?).map_err(de::Error::custom)
}
