//! `quorumloop backup`, and the directory that it writes.
//!
//! That is no data directory, so it cannot be copied into place. Only `restore` reads it, which trips every loop.

use super::host_edits::select_texts_of;
use super::messages::Bytes;
use super::summary::describe_setting_changes;
use super::survey::{Survey, fetch_certificates};
use crate::configuration::plan::remove_applied_table;
use crate::configuration::stored::AppliedFile;
use crate::configuration::{list_examples, read_text};
use crate::management::CLIENT_THREAD_COUNT;
use crate::parallel::map_in_parallel;
use crate::{Configuration, NodeKind};
use anyhow::{Context, Result, bail, ensure};
use quorumloop_controller::{ArtifactHash, ProgramArtifact};
use quorumloop_engine::{CertificateOpener, Layout, Sites};
pub use quorumloop_node::ARTIFACT_DIRECTORY_NAME;
use quorumloop_node::{create_directory_durably, sync_parent_directory, write_atomically};
use quorumloop_wire::{Certificate, ClusterId, Keyring, LoopId, NodeId, QUORUM_SIZE, SecretKey, WEAK_QUORUM_SIZE};
use serde::{Deserialize, Serialize};
use std::collections::btree_map::{BTreeMap, Entry};
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, Instant};

const VERSION: u32 = 1;
const STATES_FILE_NAME: &str = "states.json";
const CONFIGURATION_FILE_NAME: &str = "quorumloop.toml";
/// Files beside the configuration that the nodes need, if they exist.
const OPTIONAL_FILE_NAMES: [&str; 1] = ["equipment.toml"];
/// Loops that have just started or changed have no saved checkpoint yet.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The file [`STATES_FILE_NAME`].
#[derive(Serialize, Deserialize)]
pub struct Backup {
    version: u32,
    #[serde(with = "hex")]
    pub(super) cluster_id: ClusterId,
    pub(super) layout: Layout,
    /// The newest certified checkpoint of each loop.
    pub(super) certificates: BTreeMap<LoopId, Bytes>,
    /// Those that the states name, and their dependencies.
    #[serde(default)]
    artifact_hashes: Vec<ArtifactHash>,
    /// The contents of `artifact_hashes`.
    #[serde(skip)]
    pub artifacts: BTreeMap<ArtifactHash, Vec<u8>>,
    /// The present names of the loops that are not masked, from the backup's `applied.toml`. `layout` has the bound names.
    #[serde(skip)]
    pub(super) loop_names: Sites,
    /// From the backup's `applied.toml`.
    #[serde(skip)]
    pub(super) generation: u32,
}

#[derive(Serialize)]
pub struct BackupSummary {
    pub directory: PathBuf,
    pub generation: u32,
    pub loop_count: usize,
    /// Loops of which fewer than 3 replicas have sent a checkpoint. Those can lack the latest changes.
    pub uncertain_loop_count: usize,
    /// The names of the files in `directory`.
    pub files: Vec<String>,
}

/// Refuses a file that lacks loops of the nodes, or has others.
fn check_generation(configuration: &Configuration, survey: &Survey) -> Result<()> {
    let path = configuration.path.display();
    ensure!(survey.has_report(), "no node of {path} answers, and none has its data directory on this host");
    let file = configuration.create_applied_file()?;
    // Until a deferred change is activated, `configuration` is the running generation, and the file has the next one.
    let newest_file = AppliedFile::parse_text(&read_text(&configuration.path)?)?;
    if let Some((name, rival)) = survey.find_rival(newest_file.as_ref(), &configuration.operator_public_key) {
        bail!(
            "{name} has generation {} from an `apply` that {path} lacks: use the file of that `apply`",
            rival.generation
        );
    }
    let initial_plan = (file.plan.generation == 0).then(|| survey.find_initial_plan().ok()).flatten();
    ensure!(
        initial_plan.is_none_or(|plan| plan.descriptors == file.plan.descriptors),
        "{path} has other loops or settings than the replicas: undo the edit, or run `quorumloop apply`"
    );
    Ok(())
}

/// Returns the configuration that the replicas run. The operator's file can have edits that await `apply`, or a key that the hosts
/// have revoked, and a restore would put those in force without a word.
fn select_running_file(configuration: &Configuration, survey: &Survey) -> Result<Configuration> {
    let Configuration { plan, text, path, .. } = configuration;
    survey.check_keys()?;
    let (texts, own_text) = (survey.download_replica_texts(), configuration.format_applied_text()?);
    let texts = select_texts_of(plan, &texts);
    let count_copies = |text: &str| texts.iter().filter(|&&other| other == text).count();
    let confirmed_text = texts.iter().copied().chain([&*own_text]).max_by_key(|text| count_copies(text));
    match confirmed_text.filter(|text| count_copies(text) >= WEAK_QUORUM_SIZE.min(texts.len())) {
        Some(text) if text == own_text => Ok(configuration.clone()),
        Some(text) if plan.generation == 0 => configuration.parse_revision(&(remove_applied_table(text)? + "\n")),
        Some(text) => configuration.parse_revision(text),
        None => {
            let differences = describe_setting_changes(&Vec::from_iter(texts.iter().map(|&it| it.into())), text)?;
            let is_same =
                |other: &&str| describe_setting_changes(&[other.to_string()], text).is_ok_and(|it| it.is_empty());
            ensure!(
                texts.iter().any(is_same),
                "no 2 replicas run the same file, and {} differs from each of theirs, so run `quorumloop apply`: {}",
                path.display(),
                list_examples(differences.into_iter())
            );
            Ok(configuration.clone())
        }
    }
}

/// Returns each loop's newest valid certificate, and the number of its replicas that have sent a valid one.
fn fetch_newest_certificates(
    configuration: &Configuration,
    survey: &Survey,
    operator_key: &SecretKey,
) -> Result<BTreeMap<LoopId, (Vec<u8>, usize)>> {
    let cluster = &*configuration.cluster;
    let replicas = Vec::from_iter(survey.views.iter().filter(|view| view.node.kind == NodeKind::Replica));
    let keys = replicas.iter().map(|view| (view.node.id, view.node.public_key));
    let keyring = &Keyring::new(cluster.id, NodeId::MAX, operator_key, keys)?;
    let results = fetch_certificates(&replicas, cluster.get_loop_id_end(), operator_key);
    let select_valid_certificates = |result: &Result<BTreeMap<LoopId, Vec<u8>>>| {
        let mut certificates = result.as_ref().map_err(|error| anyhow::anyhow!("{error:#}"))?.clone();
        let mut opener = CertificateOpener::default();
        certificates.retain(|&loop_id, _| cluster.get_sites().find_name(loop_id).is_some());
        certificates.retain(|&loop_id, bytes| opener.is_certified(cluster, keyring, loop_id, bytes));
        anyhow::Ok(certificates)
    };
    let (mut newest, mut errors) = (BTreeMap::<_, (Vec<u8>, usize)>::new(), Vec::new());
    let get_position = |bytes: &[u8]| Certificate::parse_checkpoint(bytes).ok().map(|checkpoint| checkpoint.id);
    for (view, result) in replicas.iter().zip(map_in_parallel(&results, CLIENT_THREAD_COUNT, select_valid_certificates))
    {
        let result =
            result.map_err(|error| errors.push(format!("{}: {}", view.node.name, format!("{error:#}").escape_debug())));
        for (loop_id, bytes) in result.unwrap_or_default() {
            let (newest_bytes, replica_count) = newest.entry(loop_id).or_default();
            *replica_count += 1;
            if get_position(&bytes) > get_position(newest_bytes) {
                *newest_bytes = bytes;
            }
        }
    }
    let missing_loops = cluster.get_loops().filter(|loop_id| !newest.contains_key(loop_id));
    let names = list_examples(missing_loops.map(|loop_id| cluster.get_loop_name(loop_id).to_string()));
    let causes = String::from_iter(errors.first().map(|error| format!(" ({error})")));
    ensure!(
        names.is_empty(),
        "no replica has saved a checkpoint of {names} under generation {}{causes}. Wait until `quorumloop status` shows those \
         loops running",
        cluster.generation
    );
    Ok(newest)
}

/// Returns the name and the contents of each file beside the states.
fn read_companion_files(configuration: &Configuration) -> Result<Vec<(String, Vec<u8>)>> {
    let optional_paths = OPTIONAL_FILE_NAMES.map(|name| configuration.get_directory().join(name));
    let paths = optional_paths.iter().filter(|path| path.exists()).chain(&configuration.controller_library);
    let read_file = |path: &PathBuf| {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        // The backup's configuration finds a library of a subdirectory only at the same path.
        let is_inside =
            |it: &&Path| it.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir));
        let relative_path = path.strip_prefix(configuration.get_directory()).ok().filter(is_inside);
        let name = relative_path.map(Path::as_os_str).or(path.file_name()).unwrap_or_default();
        Ok((name.to_string_lossy().into_owned(), bytes))
    };
    let texts = [
        (CONFIGURATION_FILE_NAME, configuration.text.clone()),
        (AppliedFile::FILE_NAME, configuration.create_applied_file()?.text),
    ];
    texts.into_iter().map(|(name, text)| Ok((name.into(), text.into_bytes()))).chain(paths.map(read_file)).collect()
}

/// Returns the artifact with this hash from one of these replicas.
pub type FetchArtifact = fn(&Configuration, &[NodeId], ArtifactHash) -> Result<Vec<u8>>;

/// Returns the file `hash` of the artifacts in `directory`, unless it is corrupt.
pub fn read_artifact_file(directory: &Path, hash: ArtifactHash) -> Result<Vec<u8>> {
    let path = directory.join(ARTIFACT_DIRECTORY_NAME).join(hash.to_string());
    let bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(ArtifactHash::compute(&bytes) == hash, "{} is damaged", path.display());
    Ok(bytes)
}

/// Returns what the states of `certificates` name, with the controllers of their programs and of those that a rollback returns to.
fn collect_artifacts(
    configuration: &Configuration,
    certificates: &BTreeMap<LoopId, Bytes>,
    fetch_artifact: FetchArtifact,
) -> Result<BTreeMap<ArtifactHash, Vec<u8>>> {
    let (cluster, mut artifacts) = (&configuration.cluster, BTreeMap::new());
    for (&loop_id, Bytes(certificate)) in certificates {
        let replicas = &cluster.find_shard(loop_id).context("a certificate is of no shard")?.replicas;
        let mut hashes =
            Vec::from_iter(cluster.program.get_command_state(Certificate::parse_state(certificate)?).list_artifacts());
        while let Some(hash) = hashes.pop() {
            let Entry::Vacant(entry) = artifacts.entry(hash) else { continue };
            let is_configured = hash == cluster.program.get_profile(loop_id).program_hash;
            let configured = is_configured.then(|| cluster.program.create_configured_artifact(loop_id).encode());
            let mut directories =
                replicas.iter().map(|&id| configuration.data_directory.join(&configuration.get_node(id).name));
            let local = configured.or_else(|| directories.find_map(|path| read_artifact_file(&path, hash).ok()));
            let bytes = (local.map_or_else(|| fetch_artifact(configuration, replicas, hash), Ok))
                .with_context(|| format!("cannot save what the state of {} names", cluster.get_loop_name(loop_id)))?;
            hashes.extend(
                ProgramArtifact::decode(entry.insert(bytes)).iter().flat_map(ProgramArtifact::list_controllers),
            );
        }
    }
    Ok(artifacts)
}

/// `directory` is a backup only once it has [`STATES_FILE_NAME`], which comes last. If it is a symbolic link, its target is.
fn write_directory(directory: &Path, files: &[(String, Vec<u8>)]) -> std::io::Result<()> {
    let directory = &directory.canonicalize().or_else(|_| std::path::absolute(directory))?;
    // An existing directory can be a mount point, which no rename replaces.
    let is_existing = directory.exists();
    let parent = directory.parent().filter(|_| !is_existing).unwrap_or(directory);
    create_directory_durably(parent)?;
    let temporary = tempfile::Builder::new().prefix(".incomplete-backup").tempdir_in(parent)?;
    for (path, bytes) in files.iter().map(|(name, bytes)| (temporary.path().join(name), bytes)) {
        path.parent().map_or(Ok(()), create_directory_durably).and_then(|()| write_atomically(&path, bytes))?;
    }
    if !is_existing {
        std::fs::rename(temporary.path(), directory)?;
        return sync_parent_directory(directory);
    }
    let mut names =
        temporary.path().read_dir()?.map(|entry| Ok(entry?.file_name())).collect::<std::io::Result<Vec<_>>>()?;
    names.sort_by_key(|name| name == STATES_FILE_NAME);
    for name in names {
        std::fs::rename(temporary.path().join(&name), directory.join(&name))?;
        sync_parent_directory(&directory.join(name))?;
    }
    Ok(())
}

/// Writes the loops' newest saved states and the configuration to the new `directory`. The nodes keep running.
pub fn create_backup(
    configuration: &Configuration,
    operator_key: &SecretKey,
    directory: &Path,
    fetch_artifact: FetchArtifact,
) -> Result<BackupSummary> {
    let is_free = !directory.exists() || directory.read_dir().is_ok_and(|mut entries| entries.next().is_none());
    ensure!(is_free, "{} exists and is not an empty directory: name a new one", directory.display());
    let survey = &Survey::new(
        &configuration.nodes,
        &configuration.cluster.id,
        configuration.operator_public_key,
        &configuration.data_directory,
    );
    check_generation(configuration, survey)?;
    let configuration = &Configuration {
        data_directory: configuration.data_directory.clone(),
        ..select_running_file(configuration, survey)?
    };
    let (cluster, mut files) = (&configuration.cluster, read_companion_files(configuration)?);
    let (deadline, is_running) = (Instant::now() + CHECKPOINT_TIMEOUT, survey.views.iter().any(|view| view.is_running));
    let newest = loop {
        match fetch_newest_certificates(configuration, survey, operator_key) {
            Err(_) if is_running && Instant::now() < deadline => std::thread::sleep(RETRY_INTERVAL),
            result => break result?,
        }
    };
    let (loop_count, uncertain_loop_count) =
        (newest.len(), newest.values().filter(|(_, replica_count)| *replica_count < QUORUM_SIZE).count());
    let certificates = newest.into_iter().map(|(loop_id, (bytes, _))| (loop_id, Bytes(bytes))).collect();
    let artifacts = collect_artifacts(configuration, &certificates, fetch_artifact)?;
    let backup = Backup {
        version: VERSION,
        cluster_id: cluster.id,
        layout: cluster.get_layout(),
        certificates,
        artifact_hashes: artifacts.keys().copied().collect(),
        artifacts,
        loop_names: cluster.get_sites().clone(),
        generation: cluster.generation,
    };
    files.push((STATES_FILE_NAME.into(), serde_json::to_vec(&backup)?));
    files
        .extend(backup.artifacts.into_iter().map(|(hash, bytes)| (format!("{ARTIFACT_DIRECTORY_NAME}/{hash}"), bytes)));
    write_directory(directory, &files).with_context(|| format!("cannot write {}", directory.display()))?;
    let files = files.into_iter().map(|(name, _)| name).collect();
    Ok(BackupSummary {
        directory: directory.into(),
        generation: cluster.generation,
        loop_count,
        uncertain_loop_count,
        files,
    })
}

impl Backup {
    /// Checks each state and each artifact against its digest.
    pub fn read_from_directory(directory: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }
        let path = directory.join(STATES_FILE_NAME);
        let text = read_text(&path).context("expected a directory that `quorumloop backup` has written")?;
        let applied_path = AppliedFile::get_path(directory);
        let applied = AppliedFile::parse_text(&read_text(&applied_path)?)
            .and_then(|file| file.context("it has no table `applied`"));
        let plan = applied.with_context(|| applied_path.display().to_string())?.plan;
        let parse_text = || {
            let Header { version } = serde_json::from_str(&text).context("it is damaged")?;
            ensure!(version == VERSION, "its format version is {version}, and this program reads version {VERSION}");
            let backup: Self = serde_json::from_str(&text).context("it is damaged")?;
            let backup = Self { loop_names: plan.list_sites(), generation: plan.generation, ..backup };
            ensure!(backup.layout.period_ns > 0, "it is damaged: period_ns is {}", backup.layout.period_ns);
            for (loop_id, name) in backup.loop_names.get_names() {
                let certificate = backup.find_certificate(loop_id);
                let is_valid = certificate.is_some_and(|it| backup.layout.is_certificate_of(loop_id, &it));
                ensure!(is_valid, "the state of {name} is damaged");
            }
            Ok(backup)
        };
        let backup = parse_text().with_context(|| path.display().to_string())?;
        let artifacts = backup.artifact_hashes.iter().map(|&hash| Ok((hash, read_artifact_file(directory, hash)?)));
        Ok(Self { artifacts: artifacts.collect::<Result<_>>()?, ..backup })
    }

    pub(super) fn find_certificate(&self, loop_id: LoopId) -> Option<Certificate<'_>> {
        Certificate::parse(&self.certificates.get(&loop_id)?.0).ok()
    }
}
