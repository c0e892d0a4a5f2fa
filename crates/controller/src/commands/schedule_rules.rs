//! How a step loads, supplies and removes a loop's schedule, and the one that it keeps.

use super::{CommandState, Continuation, Effect, KeptSchedule, Refusal, RowWindow, ScheduleState, SignerId};
use crate::{ArtifactHash, LoopTime};

impl CommandState {
    pub(super) fn load_schedule(
        &mut self,
        (id, signer): (u64, SignerId),
        hash: ArtifactHash,
        continuation: Continuation,
    ) -> Result<(), Refusal> {
        let (mut window, kept) = self.remove_schedule().map_or_else(Default::default, |present| match continuation {
            Continuation::Nothing => (present.window, None),
            Continuation::Kept => (present.window, present.kept),
            Continuation::Present => (
                RowWindow { kept_until: Some(i64::MAX), ..present.window },
                Some(KeptSchedule { hash: present.hash, signer: present.signer }),
            ),
        });
        window.kept_until = kept.and(window.kept_until);
        self.schedule = Some(ScheduleState { hash, id, signer, window, has_own_rows: false, kept });
        for entry in self.started.iter_mut().chain(&mut self.pending) {
            entry.precedes_schedule = entry.get_end() == i64::MAX;
        }
        let has_room = self.started.len().max(1) + self.pending.len() <= self.get_entry_limit();
        has_room.then_some(()).ok_or(Refusal::TooManyEntries)
    }

    /// Takes `window` from the frame `id`, unless that was created for another schedule or another time.
    pub(super) fn store_rows(
        &mut self,
        id: u64,
        window: &RowWindow,
        time: &LoopTime,
        period: i64,
    ) -> Result<(), Refusal> {
        let is_present = (window.times[0]..window.times[2]).contains(&time.get_interval().earliest);
        let is_addressed = |it: &&mut ScheduleState| it.id == id && it.kept.is_some() == window.kept_until.is_some();
        let schedule = self.schedule.as_mut().filter(is_addressed).filter(|_| is_present);
        let schedule = schedule.ok_or(Refusal::OutdatedBase)?;
        (schedule.window, schedule.has_own_rows) = (window.clone(), true);
        self.note_effect(id, Effect::InEffect(period));
        Ok(())
    }

    pub(super) fn remove_schedule(&mut self) -> Option<ScheduleState> {
        self.schedule.take().inspect(|schedule| self.note_effect(schedule.id, Effect::Removed))
    }

    /// Forgets the kept schedule once the first row of the present one has started.
    pub(super) fn drop_ended_schedule(&mut self, time: &LoopTime) {
        if let Some(schedule) = self.schedule.as_mut().filter(|schedule| schedule.has_own_rows)
            && schedule.window.kept_until.is_some_and(|end| end <= time.get_interval().earliest)
        {
            (schedule.kept, schedule.window.kept_until) = (None, None);
        }
    }

    /// Removes the rows of the revoked keys. If only the kept schedule remains, it continues with all its rows, under `id`.
    pub(super) fn revoke_schedules(&mut self, id: u64, time: &LoopTime, is_revoked: impl Fn(SignerId) -> bool) {
        self.drop_ended_schedule(time);
        let Some(schedule) = &self.schedule else { return };
        let (mut window, kept_until) = (RowWindow::default(), schedule.window.kept_until.unwrap_or(0));
        let (hash, id, signer, first_time) = match (is_revoked(schedule.signer), schedule.kept) {
            (true, Some(kept)) if !is_revoked(kept.signer) => {
                let first_time = schedule.window.get_start();
                window = schedule.window.cut_at(kept_until);
                self.remove_schedule();
                (kept.hash, id, kept.signer, first_time)
            }
            (true, _) => return drop(self.remove_schedule()),
            (false, Some(kept)) if is_revoked(kept.signer) => (schedule.hash, schedule.id, schedule.signer, kept_until),
            (false, _) => return,
        };
        // Until the next frame, the state does not show whether a starting command precedes the first row.
        self.pending.iter_mut().for_each(|entry| entry.precedes_schedule &= entry.start <= Some(first_time));
        self.schedule = Some(ScheduleState { hash, id, signer, window, has_own_rows: false, kept: None });
    }
}

impl RowWindow {
    /// Returns a window that gives the same values before `end`, and none from then on.
    fn cut_at(&self, end: i64) -> Self {
        Self { times: self.times.map(|time| time.min(end)), values: self.values.clone(), kept_until: None }
    }
}
