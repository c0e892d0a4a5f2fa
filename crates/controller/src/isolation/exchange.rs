//! The memory that a step process shares with its caller: a [`Control`] block, then one slot per step.
//!
//! A slot is a [`SlotHeader`], the setpoints, the state, the frames, any parameters and room for a panic's message. The caller derives
//! every offset from its own steps, so nothing that a step writes can make it access other memory.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicI64, AtomicU8, AtomicUsize};

use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::{COMMAND_SOURCE, STATE_SIZE_MAX, Step, StepContext, StepError};

/// Holds 64 steps of the reference inverter, and at least one of any controller.
const MAPPING_SIZE: usize = 8 * STATE_SIZE_MAX;
const SLOT_ALIGNMENT: usize = 64;
const MESSAGE_SIZE_MAX: usize = 256;

#[repr(C, align(64))]
pub struct Control {
    /// The caller lowers it to end a batch after a suspended step.
    pub step_count: AtomicUsize,
    /// The step that is running; `step_count` once all have finished.
    pub step_index: AtomicUsize,
    /// The process pauses after running for at least this long.
    pub pause_delay_min: AtomicI64,
    /// A timer that expires up to this late is left running, and serves the following batches too.
    pub pause_delay_max: AtomicI64,
    /// A [`Function`](super::Function).
    pub function: AtomicU8,
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct SlotHeader {
    period: i64,
    previous_period: i64,
    period_ns: i64,
    duration: i64,
    loop_id: u32,
    is_state_lost: u32,
    setpoint_count: u32,
    state_size: u32,
    frame_sizes: [u32; COMMAND_SOURCE + 1],
    /// 0 unless the step panicked.
    message_size: u32,
    /// 0, or 1 more than the index of the first setpoint that is not finite.
    non_finite_position: u32,
    non_finite_value: f32,
    /// 0 unless the step has a [`Step::profile`].
    parameter_size: u64,
}

/// The process derives the profile from these bytes.
fn get_parameter_bytes<'a>(step: &'a Step) -> &'a [u8] {
    step.profile.as_ref().map_or(&[], |profile| profile.parameter_set.get_values().as_bytes())
}

/// A frame that is longer than a state is invalid anyway.
fn get_frames<'a>(step: &Step<'a>) -> [&'a [u8]; COMMAND_SOURCE + 1] {
    step.frames.map(|frame| if frame.len() > STATE_SIZE_MAX { &[] } else { frame })
}

pub fn get_slot_size(step: &Step) -> usize {
    let data_size =
        size_of_val(step.setpoints) + step.state.len() + get_frames(step).map(<[u8]>::len).iter().sum::<usize>();
    (size_of::<SlotHeader>() + data_size + get_parameter_bytes(step).len() + MESSAGE_SIZE_MAX)
        .next_multiple_of(SLOT_ALIGNMENT)
}

/// Writes the arguments of as many of `steps` as fit, and returns their number.
pub fn write_arguments(mut slots: &mut [u8], steps: &[Step]) -> usize {
    for (index, step) in steps.iter().enumerate() {
        let Some(mut slot) = slots.split_off_mut(..get_slot_size(step)) else { return index };
        let (StepContext { loop_id, period, previous_period, period_ns, is_state_lost }, frames) =
            (step.context, get_frames(step));
        let header = SlotHeader {
            period,
            previous_period,
            period_ns,
            loop_id,
            is_state_lost: is_state_lost.into(),
            setpoint_count: step.setpoints.len() as u32,
            state_size: step.state.len() as u32,
            frame_sizes: frames.map(|frame| frame.len() as u32),
            parameter_size: get_parameter_bytes(step).len() as u64,
            ..SlotHeader::default()
        };
        let parts = [header.as_bytes(), step.setpoints.as_bytes(), step.state]
            .into_iter()
            .chain(frames)
            .chain([get_parameter_bytes(step)]);
        for part in parts.filter(|part| !part.is_empty()) {
            take_bytes(&mut slot, part.len()).copy_from_slice(part);
        }
    }
    steps.len()
}

fn take_bytes<'a>(bytes: &mut &'a mut [u8], size: usize) -> &'a mut [u8] {
    bytes.split_off_mut(..size).expect("the slot's size includes each part")
}

/// Passes the first slot of `slots` to `execute` as a step and its parameters, stores its result, and returns the slot's size.
pub fn execute_slot(slots: &mut [u8], execute: impl FnOnce(&mut Step, &[u8])) -> usize {
    let (header, data) = SlotHeader::mut_from_prefix(slots).expect("a slot is aligned");
    let SlotHeader { period, previous_period, period_ns, loop_id, is_state_lost, .. } = *header;
    let context = StepContext { loop_id, period, previous_period, period_ns, is_state_lost: is_state_lost != 0 };
    let (setpoints, mut data) =
        <[f32]>::mut_from_prefix_with_elems(data, header.setpoint_count as usize).expect("a slot is aligned");
    let state = take_bytes(&mut data, header.state_size as usize);
    let frames = header.frame_sizes.map(|size| &*take_bytes(&mut data, size as usize));
    let mut step = Step::new(context, frames, state, setpoints);
    execute(&mut step, take_bytes(&mut data, header.parameter_size as usize));
    header.duration = step.duration.unwrap_or(0);
    match &step.result {
        Ok(()) => {}
        Err(StepError::NonFiniteSetpoint { index, value }) => {
            (header.non_finite_position, header.non_finite_value) = (*index as u32 + 1, *value)
        }
        // It starts with the location, so it is not empty.
        Err(error) => {
            let message = if let StepError::Panic { message } = error { message } else { &error.to_string() };
            let size = message.floor_char_boundary(MESSAGE_SIZE_MAX);
            data[..size].copy_from_slice(&message.as_bytes()[..size]);
            header.message_size = size.max(1) as u32;
        }
    }
    get_slot_size(&step)
}

/// Copies the results of `steps` from the first of `slots`.
pub fn read_results(mut slots: &[u8], steps: &mut [Step]) {
    for step in steps {
        let slot = slots.split_off(..get_slot_size(step)).expect("the step was written to this slot");
        let (header, data) = SlotHeader::read_from_prefix(slot).expect("a slot starts with a header");
        let (setpoints, data) = data.split_at(size_of_val(step.setpoints));
        let (state, data) = data.split_at(step.state.len());
        step.setpoints.as_mut_bytes().copy_from_slice(setpoints);
        step.state.copy_from_slice(state);
        step.duration = Some(header.duration.max(0));
        step.result = match (header.message_size as usize, header.non_finite_position as usize) {
            (0, 0) => Ok(()),
            (0, position) => Err(StepError::NonFiniteSetpoint { index: position - 1, value: header.non_finite_value }),
            (size, _) => {
                let offset = get_frames(step).map(<[u8]>::len).iter().sum::<usize>() + get_parameter_bytes(step).len();
                let message = &data[offset..][..size.min(MESSAGE_SIZE_MAX)];
                Err(StepError::Panic { message: String::from_utf8_lossy(message).into_owned() })
            }
        };
    }
}

pub struct Exchange(NonNull<Control>);

// SAFETY: the mapping belongs to this value, and to no thread.
unsafe impl Send for Exchange {}

impl Exchange {
    pub fn create_file() -> io::Result<OwnedFd> {
        let file = memfd_create("quorumloop-steps", MemfdFlags::CLOEXEC)?;
        ftruncate(&file, MAPPING_SIZE as u64)?;
        Ok(file)
    }

    /// `file` comes from [`Self::create_file`].
    pub fn map_file(file: BorrowedFd) -> io::Result<Self> {
        let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::POPULATE);
        // SAFETY: the kernel chooses the address, so the mapping overlaps nothing.
        let address = unsafe { mmap(std::ptr::null_mut(), MAPPING_SIZE, protection, flags, file, 0) }?;
        Ok(Self(NonNull::new(address.cast()).expect("a mapping is not at address 0")))
    }

    pub fn get_control(&self) -> &Control {
        // SAFETY: the mapping is aligned and large enough, and any bytes are valid atomics.
        unsafe { self.0.as_ref() }
    }

    /// # Safety
    /// The other process must not access the slots while the result is in use.
    pub unsafe fn get_slots(&mut self) -> &mut [u8] {
        // SAFETY: the range is the rest of the mapping, and the caller ensures exclusive access.
        unsafe { std::slice::from_raw_parts_mut(self.0.add(1).cast().as_ptr(), MAPPING_SIZE - size_of::<Control>()) }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        // SAFETY: nothing borrows the mapping any more.
        _ = unsafe { munmap(self.0.as_ptr().cast(), MAPPING_SIZE) };
    }
}
